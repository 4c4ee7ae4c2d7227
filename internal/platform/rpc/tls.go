package rpc

import (
	"crypto/tls"
	"net"
	"os"
	"slices"
	"sync"
)

const (
	// maxRecordSize is the most plaintext in one TLS record.
	maxRecordSize = 16 << 10
	// tlsBatchSize is the plaintext of one system call. Its buffer has room for the framing of the records.
	tlsBatchSize  = 128 << 10
	tlsBufferSize = tlsBatchSize + 4<<10
)

var tlsBuffers = sync.Pool{New: func() any { return new([tlsBufferSize]byte) }}

// tlsConnection transfers many TLS records in one system call. A tls.Conn writes each record by itself, and its Read returns
// at most one, which would cut a batch of appends into a Raft step each (journal/ingest-density.md).
//
// Invariants:
//  1. Write returns only after its bytes have been written to the socket, and Read never waits once it has a byte.
//  2. At most one Read and one Write run at a time.
type tlsConnection struct {
	*tls.Conn
	transport *tlsTransport
}

func newTLSClient(socket net.Conn, config *tls.Config) tlsConnection {
	transport := &tlsTransport{Conn: WrapSocket(socket)}
	return tlsConnection{tls.Client(transport, config), transport}
}

// NewTLSListener is tls.NewListener for a server of calls and streams.
func NewTLSListener(listener net.Listener, config *tls.Config) net.Listener {
	return tls.NewListener(transportListener{listener}, config)
}

type transportListener struct{ net.Listener }

func (l transportListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &tlsTransport{Conn: WrapSocket(socket)}, nil
}

// enableTLSBatching returns a tlsConnection for a connection of NewTLSListener, and any other unchanged.
func enableTLSBatching(connection net.Conn) net.Conn {
	if secured, isTLS := connection.(*tls.Conn); isTLS {
		if transport, canBatch := secured.NetConn().(*tlsTransport); canBatch {
			return tlsConnection{secured, transport}
		}
	}
	return connection
}

// Close omits TLS's closing alert, whose write blocks for 5 s if the peer has stopped reading. Every message carries its length,
// so the peer detects a truncated one without the alert.
func (c tlsConnection) Close() error { return c.transport.Close() }

func (c tlsConnection) Read(buffer []byte) (int, error) {
	c.transport.readsAhead, c.transport.isDraining = len(buffer) > maxRecordSize, false
	total, err := c.Conn.Read(buffer)
	c.transport.isDraining = true
	// The timeout that ends this loop leaves the connection usable. The next Read returns any other error again.
	for drainErr := err; drainErr == nil && total < len(buffer); {
		var count int
		count, drainErr = c.Conn.Read(buffer[total:])
		total += count
	}
	return total, err
}

func (c tlsConnection) Write(data []byte) (total int, err error) {
	if len(data) <= maxRecordSize {
		return c.Conn.Write(data)
	}
	if err := c.Handshake(); err != nil { // Inside a batch, it would wait for the reply to an unsent message.
		return 0, err
	}
	buffer := tlsBuffers.Get().(*[tlsBufferSize]byte)
	defer tlsBuffers.Put(buffer)
	for part := range slices.Chunk(data, tlsBatchSize) {
		c.transport.beginBatch(buffer[:0])
		_, err = c.Conn.Write(part)
		if flushErr := c.transport.flushBatch(); err == nil {
			err = flushErr
		}
		if err != nil {
			break
		}
		total += len(part)
	}
	return total, err
}

// tlsTransport is the socket below a tls.Conn. It buffers only when a tlsConnection enables buffering.
type tlsTransport struct {
	net.Conn

	// readsAhead reads the socket through inputBuffer. isDraining returns a timeout instead of reading the socket.
	readsAhead, isDraining bool
	// input is the unread part of inputBuffer, which is nil while there is none.
	input       []byte
	inputBuffer *[tlsBufferSize]byte

	// outputMutex guards output and the order of writes, since a tls.Conn may write an alert while it reads.
	outputMutex sync.Mutex
	// output is nil outside a batch.
	output []byte
}

// NetConn returns the wrapped connection, as a TLS connection does.
func (t *tlsTransport) NetConn() net.Conn { return t.Conn }

func (t *tlsTransport) Read(buffer []byte) (count int, err error) {
	switch {
	case len(t.input) > 0:
	case t.isDraining:
		return 0, os.ErrDeadlineExceeded
	case !t.readsAhead:
		return t.Conn.Read(buffer)
	default:
		t.inputBuffer = tlsBuffers.Get().(*[tlsBufferSize]byte)
		count, err = t.Conn.Read(t.inputBuffer[:]) // A socket returns either bytes or an error.
		t.input = t.inputBuffer[:count]
	}
	count = copy(buffer, t.input)
	if t.input = t.input[count:]; len(t.input) == 0 {
		tlsBuffers.Put(t.inputBuffer)
		t.input, t.inputBuffer = nil, nil
	}
	return count, err
}

func (t *tlsTransport) Write(data []byte) (int, error) {
	t.outputMutex.Lock()
	defer t.outputMutex.Unlock()
	if t.output == nil {
		return t.Conn.Write(data)
	}
	t.output = append(t.output, data...)
	return len(data), nil
}

func (t *tlsTransport) beginBatch(buffer []byte) {
	t.outputMutex.Lock()
	defer t.outputMutex.Unlock()
	t.output = buffer
}

// flushBatch closes the socket after an error, because the tls.Conn takes the lost records for sent.
func (t *tlsTransport) flushBatch() error {
	t.outputMutex.Lock()
	defer t.outputMutex.Unlock()
	_, err := t.Conn.Write(t.output)
	if t.output = nil; err != nil {
		_ = t.Close()
	}
	return err
}
