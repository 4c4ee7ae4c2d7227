package s3server

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"sync"
)

// sendSize is the most of a body that one system call sends. TLS alone would make one for each record of 16 KiB, and the
// cost of a network path is mostly per packet, at both ends (journal/read-window.md).
const sendSize = 256 << 10

var (
	bodyBuffers   = sync.Pool{New: func() any { return new([sendSize]byte) }}
	recordBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}
)

// batchedBody writes its source in pieces of sendSize.
type batchedBody struct{ io.ReadCloser }

func (b batchedBody) WriteTo(output io.Writer) (int64, error) {
	buffer := bodyBuffers.Get().(*[sendSize]byte)
	defer bodyBuffers.Put(buffer)
	// The wrappers hide WriteTo and ReadFrom, which would use smaller buffers.
	return io.CopyBuffer(struct{ io.Writer }{output}, struct{ io.Reader }{b.ReadCloser}, buffer[:])
}

// batchingListener is a TLS listener whose connections send the records of one Write together.
type batchingListener struct {
	net.Listener
	config *tls.Config
}

func (l batchingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	records := &recordConn{Conn: conn}
	return batchingConn{tls.Server(records, l.config), records}, nil
}

type batchingConn struct {
	*tls.Conn
	records *recordConn
}

func (c batchingConn) Write(data []byte) (int, error) {
	if err := c.Handshake(); err != nil { // A handshake within a batch would wait for the reply to records that it has not sent.
		return 0, err
	}
	batch := recordBuffers.Get().(*bytes.Buffer)
	defer recordBuffers.Put(batch)
	batch.Reset()
	c.records.startBatch(batch)
	count, err := c.Conn.Write(data)
	if sendErr := c.records.sendBatch(); sendErr != nil {
		return 0, sendErr
	}
	return count, err
}

// recordConn is the connection below TLS.
type recordConn struct {
	net.Conn
	mutex sync.Mutex // guards batch, and is held during each write, which keeps the records in order
	// batch is nil except between startBatch and sendBatch.
	batch *bytes.Buffer
}

func (c *recordConn) Write(record []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.batch != nil {
		return c.batch.Write(record)
	}
	return c.Conn.Write(record)
}

func (c *recordConn) startBatch(batch *bytes.Buffer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.batch = batch
}

func (c *recordConn) sendBatch() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, err := c.batch.WriteTo(c.Conn)
	c.batch = nil
	return err
}
