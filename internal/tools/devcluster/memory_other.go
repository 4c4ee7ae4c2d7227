//go:build !linux

package devcluster

// readMachineMemory returns 0, which means that the size is unknown.
func readMachineMemory() int64 { return 0 }
