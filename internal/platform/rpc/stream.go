package rpc

import (
	"context"
	"net"
	"net/http"
)

const streamPathPrefix = "/stream/"

// HandleStream registers handler for the raw streams called name. The connection is closed when handler returns.
func HandleStream(mux *http.ServeMux, name string, handler func(net.Conn)) {
	handleUpgrade(mux, streamPathPrefix+name, func(_ context.Context, connection net.Conn) { handler(connection) })
}

// DialStream opens the raw stream called name on the node at nodeURL. ctx limits only the handshake.
func (c *Client) DialStream(ctx context.Context, nodeURL, name string) (net.Conn, error) {
	connection, err := c.dialUpgrade(ctx, &defaultDialer, target{nodeURL, streamPathPrefix + name})
	if err != nil {
		return nil, newUnreachableError(ctx, nodeURL+streamPathPrefix+name, err)
	}
	return connection, nil
}
