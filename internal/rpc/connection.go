package rpc

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/url"
	"slices"
	"sync"
	"syscall"
	"time"
)

// connection serves one target, and one call at a time.
type connection struct {
	net.Conn
	// socket is the TCP connection below TLS.
	socket    syscall.RawConn
	reader    *bufio.Reader
	idleSince time.Time
	// isUpgraded is false until the response to the first call.
	isUpgraded bool
}

// isReusable reports whether the peer has neither closed the idle connection nor sent anything on it.
func (c *connection) isReusable() (isEmpty bool) {
	_ = c.socket.Read(func(descriptor uintptr) bool { // An error leaves isEmpty false.
		isEmpty = wouldReadBlock(descriptor)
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

// dialNode connects to the node at nodeURL and completes the TLS handshake, if its scheme has one.
func (c *Client) dialNode(ctx context.Context, nodeURL *url.URL) (net.Conn, syscall.RawConn, error) {
	stream, err := dial(ctx, "tcp", nodeURL.Host)
	if err != nil {
		return nil, nil, err
	}
	socket, err := stream.(*net.TCPConn).SyscallConn()
	if err == nil && nodeURL.Scheme == "https" {
		ctx, cancel := context.WithTimeout(ctx, dialTimeout)
		defer cancel()
		secured := tls.Client(stream, c.credentials.ClientTLSConfig())
		stream, err = tlsConnection{secured}, secured.HandshakeContext(ctx)
	}
	if err != nil {
		_ = stream.Close()
		return nil, nil, fmt.Errorf("connect to %s: %w", nodeURL.Host, err)
	}
	return stream, socket, nil
}

// target is a path on a node.
type target struct{ url, path string }

// connectionPool holds idle connections by target.
//
// Invariant: each list is ordered by idleSince and is not empty, and a call of closeExpired is scheduled while any list exists.
type connectionPool struct {
	mutex       sync.Mutex // guards the fields below
	idle        map[target][]*connection
	isScheduled bool
}

// takeConnection returns the most recently used connection to key that is still open, or nil.
func (p *connectionPool) takeConnection(key target) *connection {
	for {
		p.mutex.Lock()
		list := p.idle[key]
		if len(list) == 0 {
			p.mutex.Unlock()
			return nil
		}
		newest := list[len(list)-1]
		p.setListLocked(key, slices.Delete(list, len(list)-1, len(list)))
		p.mutex.Unlock()
		if newest.isReusable() {
			return newest
		}
		_ = newest.Close()
	}
}

func (p *connectionPool) setListLocked(key target, list []*connection) {
	if p.idle[key] = list; len(list) == 0 {
		delete(p.idle, key)
	}
}

func (p *connectionPool) putConnection(key target, c *connection) {
	p.mutex.Lock()
	if p.idle == nil {
		p.idle = map[target][]*connection{}
	}
	isFull := len(p.idle[key]) >= maxIdleConnections
	if !isFull {
		c.idleSince, p.idle[key] = time.Now(), append(p.idle[key], c)
		p.scheduleExpiryLocked()
	}
	p.mutex.Unlock()
	if isFull {
		_ = c.Close()
	}
}

func (p *connectionPool) scheduleExpiryLocked() {
	if !p.isScheduled && len(p.idle) > 0 {
		p.isScheduled = true
		time.AfterFunc(idleConnectionTimeout/2, p.closeExpired)
	}
}

func (p *connectionPool) closeExpired() {
	p.closeConnections(func(_ target, c *connection) bool { return time.Since(c.idleSince) >= idleConnectionTimeout })
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isScheduled = false
	p.scheduleExpiryLocked()
}

// closeConnections closes the idle connections for which isSelected is true.
func (p *connectionPool) closeConnections(isSelected func(key target, c *connection) bool) {
	var selected []*connection
	p.mutex.Lock()
	for key, list := range p.idle {
		p.setListLocked(key, slices.DeleteFunc(list, func(c *connection) bool {
			if !isSelected(key, c) {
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
