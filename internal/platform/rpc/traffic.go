package rpc

import (
	"net"
	"sync"
	"sync/atomic"
)

// trafficMeter counts the bytes of a client's connections by the address that it dialed, in both directions and with the
// framing of TLS. Servers count nothing, so the sum over all nodes has each byte once.
type trafficMeter struct {
	counters sync.Map // from HOST:PORT to *atomic.Int64
}

func (m *trafficMeter) wrapConnection(connection net.Conn, address string) net.Conn {
	counter, _ := m.counters.LoadOrStore(address, new(atomic.Int64))
	return &meteredConnection{Conn: connection, byteCount: counter.(*atomic.Int64)}
}

// TakeTraffic returns the bytes that were exchanged with address, a HOST:PORT, since the previous call.
func (c *Client) TakeTraffic(address string) int64 {
	if counter, exists := c.traffic.counters.Load(address); exists {
		return counter.(*atomic.Int64).Swap(0)
	}
	return 0
}

type meteredConnection struct {
	net.Conn
	byteCount *atomic.Int64
}

// NetConn returns the wrapped connection, as a TLS connection does.
func (c *meteredConnection) NetConn() net.Conn { return c.Conn }

func (c *meteredConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.byteCount.Add(int64(count))
	return count, err
}

func (c *meteredConnection) Write(buffer []byte) (int, error) {
	count, err := c.Conn.Write(buffer)
	c.byteCount.Add(int64(count))
	return count, err
}
