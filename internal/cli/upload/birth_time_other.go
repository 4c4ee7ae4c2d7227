//go:build !linux

package upload

import "os"

// getBirthTime returns 0, which means unknown.
func getBirthTime(*os.File) int64 { return 0 }
