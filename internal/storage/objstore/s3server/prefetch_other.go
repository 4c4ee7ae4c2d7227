//go:build !linux

package s3server

import "os"

func disableReadahead(*os.File) {}

func isCached(*os.File, int64, int64) bool { return true }

func prefetchRange(*os.File, int64, int64) {}
