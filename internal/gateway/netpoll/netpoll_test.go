package netpoll

import (
	"bytes"
	"errors"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/nettest"

	"github.com/zorvane/zorvane/internal/platform/cputime"
)

func connectPair() (server Conn, client *net.TCPConn, err error) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return nil, nil, err
	}
	defer listener.Close()
	client, dialErr := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	if dialErr != nil {
		return nil, nil, dialErr
	}
	accepted, err := listener.AcceptTCP()
	if err == nil {
		server, err = Adopt(accepted)
	}
	return server, client, err
}

func TestConnectionFollowsTheContractOfNetConn(t *testing.T) {
	nettest.TestConn(t, func() (net.Conn, net.Conn, func(), error) {
		server, client, err := connectPair()
		return server, client, func() { _ = errors.Join(server.Close(), client.Close()) }, err
	})
}

// Each connection ends with its last bytes, so both can arrive as one event. Enough are active for the poller to coalesce.
func TestBusyConnectionsLoseNoEvent(t *testing.T) {
	var group sync.WaitGroup
	for index := range 32 {
		server, client, err := connectPair()
		require.NoError(t, err)
		deadline := time.Now().Add(time.Minute) // It only ends a test that would otherwise hang.
		require.NoError(t, errors.Join(server.SetDeadline(deadline), client.SetDeadline(deadline)))
		content := bytes.Repeat([]byte{byte(index)}, 1<<(index%24))
		group.Go(func() {
			defer server.Close()
			_, err := io.Copy(server, server)
			assert.NoError(t, err)
		})
		group.Go(func() {
			defer client.Close()
			for range 20 {
				_, writeErr := client.Write(content[:1])
				_, err := io.ReadFull(client, make([]byte, 1))
				assert.NoError(t, errors.Join(writeErr, err))
			}
			group.Go(func() {
				_, err := client.Write(content)
				assert.NoError(t, err)
				_ = client.CloseWrite()
			})
			received, err := io.ReadAll(client)
			assert.NoError(t, err)
			assert.True(t, bytes.Equal(content, received))
		})
	}
	group.Wait()
}

// BenchmarkBurstBesideIdleConnections reports the CPU time of one start and end of coalescing.
func BenchmarkBurstBesideIdleConnections(b *testing.B) {
	const connectionCount, burstCount, burstInterval = 5000, 4, 20 * time.Millisecond
	var clients []net.Conn
	for range connectionCount {
		server, client, err := connectPair()
		require.NoError(b, err)
		b.Cleanup(func() { _ = errors.Join(server.Close(), client.Close()) })
		clients = append(clients, client)
	}
	startTime := cputime.ReadProcessTime()
	for b.Loop() {
		for _, client := range clients[:burstCount] {
			_, err := client.Write([]byte{0})
			require.NoError(b, err)
		}
		time.Sleep(burstInterval)
	}
	b.ReportMetric(float64((cputime.ReadProcessTime()-startTime).Microseconds())/float64(b.N), "CPU-µs/op")
}
