package rpc

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
)

// Every connection starts with an HTTP/1.1 request, which carries the credential and the path, and asks for upgradeProtocol.
const upgradeProtocol = "zorvane"

// upgradeResponse has a fixed length, so the client reads no byte of the upgraded connection with it.
const upgradeResponse = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + upgradeProtocol + "\r\n\r\n"

// appendUpgradeRequest appends the request line and the headers.
func (c *Client) appendUpgradeRequest(buffer []byte, method, path string, bodySize int) []byte {
	return fmt.Appendf(buffer, "%s %s HTTP/1.1\r\nHost: zorvane\r\nAuthorization: %s\r\nConnection: Upgrade\r\nUpgrade: %s\r\nContent-Length: %d\r\n\r\n",
		method, path, c.credentials.Authorization(), upgradeProtocol, bodySize)
}

// requireUpgrade returns a handler that refuses requests that do not ask for upgradeProtocol.
func requireUpgrade(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Upgrade") != upgradeProtocol {
			w.Header().Set("Upgrade", upgradeProtocol)
			http.Error(w, "this path serves only nodes of the same release", http.StatusUpgradeRequired)
			return
		}
		next(w, request)
	}
}

// serveUpgrade takes the connection of w from its server, and closes it when handler returns.
// REQUIRES: the request's body has been read.
func serveUpgrade(w http.ResponseWriter, handler func(net.Conn)) {
	// The client sends nothing more before the response, so the server's buffer is empty.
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
	case "415", "426":
		cause = "it runs another release, and all nodes of a cluster must run the same one"
	}
	return fmt.Errorf("the node answered %q: %s", statusLine, cause)
}
