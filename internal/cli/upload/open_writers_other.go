//go:build !linux

package upload

import "os"

// isOpenForWriting finds no writer, because only Linux lists the descriptors of other processes in /proc.
func isOpenForWriting(*os.File) bool { return false }
