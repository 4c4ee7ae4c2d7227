package rpc

import "google.golang.org/grpc/connectivity"

// SetMaxResponseSize replaces the limit of 1 GiB. Call it before the client's first call.
func (c *Client) SetMaxResponseSize(byteCount int64) { c.maxResponseSize = byteCount }

// HasOnlyClosedConnections reports whether the peers' closes of all connections have arrived.
func (c *Client) HasOnlyClosedConnections() bool {
	c.connections.mutex.Lock()
	defer c.connections.mutex.Unlock()
	for _, connection := range c.connections.byTarget {
		if connection.GetState() == connectivity.Ready {
			return false
		}
	}
	return true
}
