package etcdtest

import (
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// StallingProxy forwards to a server, and can hold back either direction like a frozen member or a slow network.
type StallingProxy struct {
	URL                 string
	Requests, Responses StallGate
}

// StallGate blocks writes while it is stalled.
type StallGate struct {
	mutex     sync.RWMutex
	isStalled atomic.Bool
}

// Stall blocks writes until Resume.
func (g *StallGate) Stall() {
	g.isStalled.Store(true)
	g.mutex.Lock()
}

// Resume ends a stall, if there is one.
func (g *StallGate) Resume() {
	if g.isStalled.Swap(false) {
		g.mutex.Unlock()
	}
}

func (g *StallGate) forward(destination, source net.Conn) {
	defer destination.Close()
	buffer := make([]byte, 32<<10)
	for {
		size, err := source.Read(buffer)
		g.mutex.RLock()
		g.mutex.RUnlock() //nolint:gocritic,staticcheck // Waits for Resume.
		if _, writeError := destination.Write(buffer[:size]); err != nil || writeError != nil {
			return
		}
	}
}

// StartStallingProxy forwards a loopback port to targetURL until the test ends.
func StartStallingProxy(t *testing.T, targetURL string) *StallingProxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	p := &StallingProxy{URL: "http://" + listener.Addr().String()}
	t.Cleanup(func() {
		listener.Close()
		p.Requests.Resume()
		p.Responses.Resume()
	})
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			if server, err := net.Dial("tcp", strings.TrimPrefix(targetURL, "http://")); err == nil {
				go p.Requests.forward(server, client)
				go p.Responses.forward(client, server)
			}
		}
	}()
	return p
}
