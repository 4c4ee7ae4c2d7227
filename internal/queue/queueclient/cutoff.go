package queueclient

import (
	"net"
	"slices"
	"syscall"
)

// isCutOff reports whether no member of the partition can be reached.
func (r *route) isCutOff() bool {
	return !slices.ContainsFunc(r.endpoints[:], func(e *endpoint) bool { return !e.isCutOff() })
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
