//go:build !linux

package netpoll

import "net"

// Adopt returns socket, since only Linux has the poller.
func Adopt(socket *net.TCPConn) (Conn, error) { return socket, nil }
