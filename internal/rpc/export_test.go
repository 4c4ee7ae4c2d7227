package rpc

import "slices"

// SetMaxResponseSize replaces the limit of 1 GiB. Call it before the client's first call.
func (c *Client) SetMaxResponseSize(byteCount int64) { c.maxResponseSize = byteCount }

// HasOnlyClosedConnections reports whether the peers' closes of all idle connections have arrived.
func (c *Client) HasOnlyClosedConnections() bool {
	c.connections.mutex.Lock()
	defer c.connections.mutex.Unlock()
	for _, list := range c.connections.idle {
		if slices.ContainsFunc(list, (*connection).isReusable) {
			return false
		}
	}
	return true
}
