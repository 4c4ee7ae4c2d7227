// Package rpc carries authenticated calls between nodes: procedures with CBOR bodies over gRPC, and raw streams for the queue.
package rpc

import (
	"net"
	"net/http"
	"sync"
	"time"
)

const (
	dialTimeout           = 2 * time.Second
	idleConnectionTimeout = 60 * time.Second
)

var defaultDialer = net.Dialer{Timeout: dialTimeout}

// Client calls other nodes. It is safe for concurrent use.
type Client struct {
	credentials *Credentials
	connections connectionTable
	traffic     trafficMeter
	// transport serves only Do, which reads /readyz and /metrics.
	transport *http.Transport
	// maxResponseSize is maxMessageSize, except in tests.
	maxResponseSize int64
	// receiveBufferSizes maps the paths of Procedure.LimitReceiveBuffer to bytes.
	receiveBufferSizes sync.Map
}

// NewClient returns a client that authenticates with credentials.
func NewClient(credentials *Credentials) *Client {
	return &Client{credentials: credentials, maxResponseSize: maxMessageSize, connections: connectionTable{byTarget: map[target]*connection{}}, transport: &http.Transport{
		DialContext:         defaultDialer.DialContext,
		TLSClientConfig:     credentials.ClientTLSConfig(),
		TLSHandshakeTimeout: dialTimeout,
		IdleConnTimeout:     idleConnectionTimeout,
		DisableCompression:  true,
	}}
}

// Do sends a plain HTTP request to an internal listener, with the cluster's credential.
func (c *Client) Do(request *http.Request) (*http.Response, error) {
	request.Header.Set("Authorization", c.credentials.Authorization())
	return c.transport.RoundTrip(request)
}

// Close closes the connections, which fails running calls.
func (c *Client) Close() {
	c.transport.CloseIdleConnections()
	c.connections.mutex.Lock()
	defer c.connections.mutex.Unlock()
	c.connections.closeLocked(func(*connection) bool { return true })
}
