package httpapi

import (
	"io"
	"net/http"
)

type tcpSocket interface {
	io.Closer
	SetLinger(seconds int) error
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
