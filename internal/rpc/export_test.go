package rpc

// SetMaxResponseSize replaces the limit of 1 GiB. Call it before the client's first call.
func (c *Client) SetMaxResponseSize(byteCount int64) { c.maxResponseSize = byteCount }
