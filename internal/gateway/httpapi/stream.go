package httpapi

import (
	"io"
	"net/http"
	"strings"
)

type tcpSocket interface {
	io.Closer
	SetLinger(seconds int) error
}

// HasHTTP10Hop reports whether the gateway, or a proxy that says so in Via, has received r over HTTP/1.0.
func HasHTTP10Hop(r *http.Request) bool {
	for hop := range strings.SplitSeq(strings.Join(r.Header.Values("Via"), ","), ",") {
		if strings.HasPrefix(strings.TrimPrefix(strings.TrimSpace(hop), "HTTP/"), "1.0 ") {
			return true
		}
	}
	return !r.ProtoAtLeast(1, 1)
}

// StreamReply calls writeBody, which writes a body of unknown length. If that fails, it aborts the handler so that the client sees a broken transfer.
func StreamReply(r *http.Request, writeBody func() error) {
	// An HTTP/1.0 body has no final chunk to omit: an orderly close is its regular end. Without a linger time, every close is a
	// reset, including the kernel's when the process dies.
	socket, isTCP := GetConnection(r).socket.(tcpSocket)
	needsReset := isTCP && !r.ProtoAtLeast(1, 1)
	if needsReset {
		_ = socket.SetLinger(0) // It fails only if the socket is closed.
		defer func() { _ = socket.SetLinger(-1) }()
	}
	if writeBody() == nil {
		return
	}
	if needsReset {
		_ = socket.Close() // The server would first send a TLS close_notify, which is an orderly close.
	}
	panic(http.ErrAbortHandler)
}
