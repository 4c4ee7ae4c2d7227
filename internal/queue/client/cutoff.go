package client

import (
	"net"
	"syscall"
)

// isCutOff reports whether most members of the partition cannot be reached, as from a zone that is cut off with one of them.
func (r *route) isCutOff() bool {
	cutOffCount := 0
	for _, e := range r.endpoints {
		if e.isCutOff() {
			cutOffCount++
		}
	}
	return cutOffCount > len(r.endpoints)/2
}

// isCutOff reports whether the last dial or connection failed, or the network loses what is sent. The kernel of a node that is
// only slow or paused still acknowledges its packets, so neither a stall of that node nor one of this process counts.
func (e *endpoint) isCutOff() bool {
	e.mutex.Lock()
	connection, failure := e.connection, e.failure
	e.mutex.Unlock()
	if connection == nil {
		return failure != nil
	}
	socket := connection.socket
	for {
		switch layer := socket.(type) {
		case syscall.Conn:
			return isRetransmitting(layer)
		case interface{ NetConn() net.Conn }:
			socket = layer.NetConn()
		default:
			return false
		}
	}
}
