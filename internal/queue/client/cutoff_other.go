//go:build !linux

package client

import "syscall"

// isRetransmitting returns false, so a lost connection is noticed only after disconnectDelay.
func isRetransmitting(syscall.Conn) bool { return false }
