package rpc

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"sync"
	"syscall"
	"time"
)

// connection is an HTTP/1.1 connection that one call uses at a time.
type connection struct {
	net.Conn
	// socket is the TCP connection below TLS.
	socket    syscall.RawConn
	reader    *bufio.Reader
	idleSince time.Time
}

// isReusable reports whether the peer has neither closed the idle connection nor sent anything on it.
func (c *connection) isReusable() (isEmpty bool) {
	_ = c.socket.Read(func(descriptor uintptr) bool { // An error leaves isEmpty false.
		var buffer [1]byte
		_, err := syscall.Read(int(descriptor), buffer[:])
		isEmpty = errors.Is(err, syscall.EAGAIN)
		return true
	})
	return isEmpty && c.reader.Buffered() == 0
}

// interruptOnDone makes the reads and writes of stream fail once ctx ends. stop reports whether that has not happened.
func interruptOnDone(ctx context.Context, stream net.Conn) (stop func() bool) {
	return context.AfterFunc(ctx, func() { _ = stream.SetDeadline(time.Unix(1, 0)) })
}

// tlsConnection closes without TLS's closing alert, whose write blocks for 5 s if the peer has stopped reading. Every message
// carries its length, so the peer detects a truncated one without the alert.
type tlsConnection struct{ *tls.Conn }

func (c tlsConnection) Close() error { return c.NetConn().Close() }

// dialNode connects to the node at target and completes the TLS handshake, if its scheme has one.
func (c *Client) dialNode(ctx context.Context, target *url.URL) (net.Conn, syscall.RawConn, error) {
	stream, err := dial(ctx, "tcp", target.Host)
	if err != nil {
		return nil, nil, err
	}
	socket, err := stream.(*net.TCPConn).SyscallConn()
	if err == nil && target.Scheme == "https" {
		ctx, cancel := context.WithTimeout(ctx, dialTimeout)
		defer cancel()
		secured := tls.Client(stream, c.credentials.ClientTLSConfig())
		stream, err = tlsConnection{secured}, secured.HandshakeContext(ctx)
	}
	if err != nil {
		_ = stream.Close()
		return nil, nil, fmt.Errorf("connect to %s: %w", target.Host, err)
	}
	return stream, socket, nil
}

// connectionPool holds idle connections by the URL of their node.
//
// Invariant: each list is ordered by idleSince and is not empty, and a call of closeExpired is scheduled while any list exists.
type connectionPool struct {
	mutex       sync.Mutex // guards the fields below
	idle        map[string][]*connection
	isScheduled bool
}

// takeConnection returns the most recently used connection to nodeURL that is still open, or nil.
func (p *connectionPool) takeConnection(nodeURL string) *connection {
	for {
		p.mutex.Lock()
		list := p.idle[nodeURL]
		if len(list) == 0 {
			p.mutex.Unlock()
			return nil
		}
		newest := list[len(list)-1]
		p.setList(nodeURL, slices.Delete(list, len(list)-1, len(list)))
		p.mutex.Unlock()
		if newest.isReusable() {
			return newest
		}
		_ = newest.Close()
	}
}

func (p *connectionPool) setList(nodeURL string, list []*connection) {
	if p.idle[nodeURL] = list; len(list) == 0 {
		delete(p.idle, nodeURL)
	}
}

func (p *connectionPool) putConnection(nodeURL string, c *connection) {
	p.mutex.Lock()
	if p.idle == nil {
		p.idle = map[string][]*connection{}
	}
	isFull := len(p.idle[nodeURL]) >= maxIdleConnections
	if !isFull {
		c.idleSince, p.idle[nodeURL] = time.Now(), append(p.idle[nodeURL], c)
		p.scheduleExpiry()
	}
	p.mutex.Unlock()
	if isFull {
		_ = c.Close()
	}
}

// scheduleExpiry REQUIRES: p.mutex is held.
func (p *connectionPool) scheduleExpiry() {
	if !p.isScheduled && len(p.idle) > 0 {
		p.isScheduled = true
		time.AfterFunc(idleConnectionTimeout/2, p.closeExpired)
	}
}

func (p *connectionPool) closeExpired() {
	p.closeConnections(func(_ string, c *connection) bool { return time.Since(c.idleSince) >= idleConnectionTimeout })
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isScheduled = false
	p.scheduleExpiry()
}

// closeConnections closes the idle connections for which isSelected is true.
func (p *connectionPool) closeConnections(isSelected func(nodeURL string, c *connection) bool) {
	var selected []*connection
	p.mutex.Lock()
	for nodeURL, list := range p.idle {
		p.setList(nodeURL, slices.DeleteFunc(list, func(c *connection) bool {
			if !isSelected(nodeURL, c) {
				return false
			}
			selected = append(selected, c)
			return true
		}))
	}
	p.mutex.Unlock()
	for _, c := range selected {
		_ = c.Close()
	}
}
