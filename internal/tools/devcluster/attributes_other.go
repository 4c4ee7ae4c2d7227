//go:build !linux

package devcluster

import "syscall"

// newProcessAttributes leaves a node in the supervisor's process group, because only Linux has a parent-death signal.
func newProcessAttributes() *syscall.SysProcAttr { return nil }
