// Package netpoll serves accepted TCP connections from a poller that coalesces their events, as a network card coalesces interrupts.
// The runtime's poller wakes two threads for nearly every request, and each then runs with cold caches (journal/coalescing.md).
package netpoll

import "net"

// Conn is the part of a [net.TCPConn] that a server needs.
type Conn interface {
	net.Conn
	CloseWrite() error
	SetLinger(seconds int) error
}
