//go:build !linux

package rpc

import (
	"errors"
	"net"
	"syscall"
)

// WrapSocket returns connection. On Linux it makes reads and writes cheaper.
func WrapSocket(connection net.Conn) net.Conn { return connection }

// wouldReadBlock reports whether a non-blocking socket is open and has no input. It may consume a byte.
func wouldReadBlock(descriptor uintptr) bool {
	_, err := syscall.Read(int(descriptor), make([]byte, 1))
	return errors.Is(err, syscall.EAGAIN)
}
