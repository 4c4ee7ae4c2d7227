package gateway

import (
	"errors"
	"net"
	"os"
	"sync/atomic"

	"github.com/zorvane/zorvane/internal/gateway/netpoll"
)

// timeoutListener accepts connections that close if a read times out between requests or in a header.
//
// If the header timeout cuts a line of a request's header, net/http parses the partial line and answers 400, on which
// agents drop their data. A network partition or a pause of this process is enough to cause that.
type timeoutListener struct{ net.Listener }

func (l timeoutListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if socket, isTCP := connection.(*net.TCPConn); isTCP {
		adopted, err := netpoll.Adopt(socket)
		if err != nil {
			return nil, err
		}
		return &timeoutConnection{Conn: adopted}, nil
	}
	return connection, err
}

type timeoutConnection struct {
	netpoll.Conn
	// isActive is true from the end of a request's header to the end of its reply.
	isActive atomic.Bool
}

func (c *timeoutConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if errors.Is(err, os.ErrDeadlineExceeded) && !c.isActive.Load() {
		_ = c.Close()
	}
	return count, err
}
