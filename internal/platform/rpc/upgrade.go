package rpc

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
)

// Every connection starts with an HTTP/1.1 request, which carries the credential and the path, and asks for upgradeProtocol.
const upgradeProtocol = "zorvane"

// upgradeResponse has a fixed length, so the client reads no byte of the upgraded connection with it.
const upgradeResponse = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + upgradeProtocol + "\r\n\r\n"

// handleUpgrade registers handler for the upgrades of path. It takes the connection from its server, and closes it when handler returns.
func handleUpgrade(mux *http.ServeMux, path string, handler func(context.Context, net.Conn)) {
	mux.HandleFunc(path, func(w http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodGet || request.Header.Get("Upgrade") != upgradeProtocol {
			w.Header().Set("Upgrade", upgradeProtocol)
			http.Error(w, "this path serves only nodes of the same or an adjacent release", http.StatusUpgradeRequired)
			return
		}
		// The client sends nothing more before the response, so the server's buffer is empty.
		connection, _, err := http.NewResponseController(w).Hijack()
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		connection = WrapSocket(enableTLSBatching(connection))
		defer connection.Close()
		if _, err := io.WriteString(connection, upgradeResponse); err == nil {
			handler(request.Context(), connection)
		}
	})
}

// dialUpgrade returns an upgraded connection to key, with TLS if its URL has that scheme. ctx limits only the handshake.
func (c *Client) dialUpgrade(ctx context.Context, dialer *net.Dialer, key target) (net.Conn, error) {
	nodeURL, err := url.Parse(key.url)
	if err != nil {
		return nil, err
	}
	socket, err := dialer.DialContext(ctx, "tcp", nodeURL.Host)
	if err != nil {
		return nil, err
	}
	socket = c.traffic.wrapConnection(socket, nodeURL.Host)
	connection := socket
	if nodeURL.Scheme == "https" {
		connection = newTLSClient(socket, c.credentials.ClientTLSConfig())
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	stopInterrupt := context.AfterFunc(ctx, func() { _ = socket.Close() })
	_, err = fmt.Fprintf(connection, "GET %s HTTP/1.1\r\nHost: zorvane\r\nAuthorization: %s\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n",
		key.path, c.credentials.Authorization(), upgradeProtocol)
	if err == nil {
		err = readUpgradeResponse(connection)
	}
	if !stopInterrupt() {
		err = ctx.Err()
	}
	if err != nil {
		_ = socket.Close()
		return nil, err
	}
	return WrapSocket(connection), nil
}

// readUpgradeResponse requires upgradeResponse. Any other response of net/http is longer.
func readUpgradeResponse(reader io.Reader) error {
	response := make([]byte, len(upgradeResponse))
	if _, err := io.ReadFull(reader, response); err != nil || string(response) == upgradeResponse {
		return err
	}
	_, statusLine, _ := bufio.ScanLines(response, true)
	cause := "expected status 101"
	switch string(response[len("HTTP/1.1 "):len("HTTP/1.1 200")]) {
	case "401":
		cause = "it has another cluster secret"
	case "404":
		cause = "it is starting, or has another role or release"
	case "405", "415", "426":
		cause = "it runs another release, which is not adjacent to this one"
	}
	return fmt.Errorf("the node answered %q: %s", statusLine, cause)
}
