//go:build !linux

package rpc

import (
	"net"
	"syscall"
)

// WrapSocket returns connection. On Linux it makes reads and writes cheaper.
func WrapSocket(connection net.Conn) net.Conn { return connection }

func setAcknowledgementTimeout(_, _ string, _ syscall.RawConn) error { return nil }
