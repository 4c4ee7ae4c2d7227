// Package freeport finds TCP ports that stay free while their server is stopped.
package freeport

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
)

const (
	// The default ephemeral ranges of Linux and macOS are above maxPort.
	minPort, maxPort = 12000, 32000
	maxDrawCount     = 200
)

// Pick returns a random port outside the ephemeral range if there is one, so that no outgoing connection takes it.
func Pick() (port int) {
	var firstEphemeral, lastEphemeral int
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	_, _ = fmt.Sscan(string(text), &firstEphemeral, &lastEphemeral)
	for range maxDrawCount {
		if port = minPort + rand.IntN(maxPort-minPort); port < firstEphemeral || port > lastEphemeral {
			break
		}
	}
	return port
}

// Reserve checks that the TCP port of address is free. It holds the UDP port of the same number until the result is closed,
// so that Reserve fails in other processes.
func Reserve(address string) (io.Closer, error) {
	reservation, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	if _, err := Probe(address); err != nil {
		_ = reservation.Close()
		return nil, err
	}
	return reservation, nil
}

// Probe returns the address that a TCP listener on address would have.
func Probe(address string) (*net.TCPAddr, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	return listener.Addr().(*net.TCPAddr), listener.Close()
}
