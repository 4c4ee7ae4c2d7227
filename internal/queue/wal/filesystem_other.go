//go:build !linux

package wal

import "os"

func preallocateFile(file *os.File, size int64) error { return file.Truncate(size) }

func reopenForDirectWrites(*os.File) *os.File { return nil }

func prefetchRange(*os.File, int64, int64) {}

func populateMemory([]byte) {}

func syncFileData(file *os.File) error { return file.Sync() }
