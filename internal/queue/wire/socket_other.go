//go:build !linux

package wire

import "net"

// WrapSocket returns connection. On Linux it makes reads and writes cheaper.
func WrapSocket(connection net.Conn) net.Conn { return connection }
