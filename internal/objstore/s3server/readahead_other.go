//go:build !linux

package s3server

import "os"

func limitReadahead(*os.File, int64, int64) {}
