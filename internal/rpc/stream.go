package rpc

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
)

const upgradeProtocol = "zorvane"

// upgradeResponse has a fixed length, so the client reads no byte of the stream with it.
const upgradeResponse = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + upgradeProtocol + "\r\n\r\n"

// HandleStream registers handler for the raw streams called name. The connection is closed when handler returns.
func HandleStream(mux *http.ServeMux, name string, handler func(net.Conn)) {
	mux.HandleFunc("GET /stream/"+name, func(w http.ResponseWriter, _ *http.Request) { serveUpgrade(w, handler) })
}

// serveUpgrade takes the connection of w from its server, and closes it when handler returns.
func serveUpgrade(w http.ResponseWriter, handler func(net.Conn)) {
	// The client sends nothing before the response, so the server's buffer is empty.
	connection, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	defer connection.Close()
	if _, err := io.WriteString(connection, upgradeResponse); err == nil {
		handler(connection)
	}
}

// DialStream opens the raw stream called name on the node at url. ctx limits only the handshake.
func (c *Client) DialStream(ctx context.Context, url, name string) (net.Conn, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/stream/"+name, nil)
	if err != nil {
		return nil, err
	}
	request.Header = http.Header{"Authorization": {c.credentials.Authorization()}, "Connection": {"Upgrade"}, "Upgrade": {upgradeProtocol}}
	connection, _, err := c.dialNode(ctx, request.URL)
	if err != nil {
		return nil, newUnreachableError(ctx, url, err)
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	stopInterrupt := interruptOnDone(ctx, connection)
	err = upgradeConnection(connection, request)
	if !stopInterrupt() {
		err = ctx.Err()
	}
	if err != nil {
		_ = connection.Close()
		return nil, newUnreachableError(request.Context(), url, err)
	}
	return connection, nil
}

func upgradeConnection(connection net.Conn, request *http.Request) error {
	if err := request.Write(connection); err != nil {
		return err
	}
	response := make([]byte, len(upgradeResponse))
	if _, err := io.ReadFull(connection, response); err != nil {
		return err
	}
	if string(response) != upgradeResponse {
		_, statusLine, _ := bufio.ScanLines(response, true)
		return fmt.Errorf("open stream %s: unexpected response %q", request.URL.Path, statusLine)
	}
	return nil
}
