// Package rpc carries authenticated calls between nodes: procedures
// with CBOR bodies, and raw streams for hot paths. Each call has a pooled
// connection to itself, because on HTTP/2 one unread body stalls other tenants' calls.
package rpc

import (
	"context"
	"net"
	"net/http"
	"time"
)

const (
	dialTimeout           = 2 * time.Second
	idleConnectionTimeout = 60 * time.Second
	maxIdleConnections    = 256 // per node and path
	connectionBufferSize  = 32 << 10
)

// Client calls other nodes. It is safe for concurrent use.
type Client struct {
	credentials *Credentials
	connections connectionPool
	// transport serves only Do, which reads /readyz and /metrics.
	transport *http.Transport
	// maxResponseSize is maxMessageSize, except in tests.
	maxResponseSize int64
}

// NewClient returns a client that authenticates with credentials.
func NewClient(credentials *Credentials) *Client {
	return &Client{credentials: credentials, maxResponseSize: maxMessageSize, transport: &http.Transport{
		DialContext:         dial,
		TLSClientConfig:     credentials.ClientTLSConfig(),
		TLSHandshakeTimeout: dialTimeout,
		IdleConnTimeout:     idleConnectionTimeout,
		DisableCompression:  true,
	}}
}

func dial(ctx context.Context, network, address string) (net.Conn, error) {
	dialer := net.Dialer{Timeout: dialTimeout}
	return dialer.DialContext(ctx, network, address)
}

// Do sends a plain HTTP request to an internal listener, with the cluster's credential.
func (c *Client) Do(request *http.Request) (*http.Response, error) {
	request.Header.Set("Authorization", c.credentials.Authorization())
	return c.transport.RoundTrip(request)
}

// Close closes the idle connections.
func (c *Client) Close() {
	c.transport.CloseIdleConnections()
	c.connections.closeConnections(func(target, *connection) bool { return true })
}
