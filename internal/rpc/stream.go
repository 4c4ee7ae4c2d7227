package rpc

import (
	"context"
	"net"
	"net/http"
	"net/url"
)

const streamPathPrefix = "/stream/"

// HandleStream registers handler for the raw streams called name. The connection is closed when handler returns.
func HandleStream(mux *http.ServeMux, name string, handler func(net.Conn)) {
	mux.Handle("GET "+streamPathPrefix+name, requireUpgrade(func(w http.ResponseWriter, _ *http.Request) { serveUpgrade(w, handler) }))
}

// DialStream opens the raw stream called name on the node at nodeURL. ctx limits only the handshake.
func (c *Client) DialStream(ctx context.Context, nodeURL, name string) (net.Conn, error) {
	parsed, err := url.Parse(nodeURL)
	if err != nil {
		return nil, err
	}
	path := streamPathPrefix + name
	connection, _, err := c.dialNode(ctx, parsed)
	if err != nil {
		return nil, newUnreachableError(ctx, nodeURL+path, err)
	}
	handshakeContext, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	stopInterrupt := interruptOnDone(handshakeContext, connection)
	if _, err = connection.Write(c.appendUpgradeRequest(nil, "GET", path, 0)); err == nil {
		err = readUpgradeResponse(connection)
	}
	if !stopInterrupt() {
		err = handshakeContext.Err()
	}
	if err != nil {
		_ = connection.Close()
		return nil, newUnreachableError(ctx, nodeURL+path, err)
	}
	return connection, nil
}
