package directhttp

import (
	"crypto/tls"
	"net"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"
)

// handshakeLimiter bounds the TLS handshakes that compute at once. Each takes as long as a request, so thousands of new connections
// would otherwise delay every request in the run queue by seconds. The newest waiting handshake goes first, so that a client that
// connects later does not wait for them either.
type handshakeLimiter struct {
	mutex     sync.Mutex // Guards the fields below.
	freeCount int
	waiters   []chan struct{}
}

func newHandshakeLimiter() *handshakeLimiter {
	return &handshakeLimiter{freeCount: (runtime.GOMAXPROCS(0) + 3) / 4}
}

// acquireSlot reports false if no slot was free before deadline.
func (l *handshakeLimiter) acquireSlot(deadline time.Time) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.freeCount > 0 {
		l.freeCount--
		return true
	}
	granted := make(chan struct{})
	l.waiters = append(l.waiters, granted)
	l.mutex.Unlock()
	select {
	case <-granted:
		l.mutex.Lock()
		return true
	case <-time.After(time.Until(deadline)):
	}
	l.mutex.Lock()
	index := slices.Index(l.waiters, granted)
	if index >= 0 {
		l.waiters = slices.Delete(l.waiters, index, index+1)
	}
	return index < 0
}

func (l *handshakeLimiter) releaseSlot() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	lastIndex := len(l.waiters) - 1
	if lastIndex < 0 {
		l.freeCount++
		return
	}
	close(l.waiters[lastIndex])
	l.waiters = slices.Delete(l.waiters, lastIndex, lastIndex+1)
}

// handshakeSocket holds a slot from the client's hello to the server's first write, between which the handshake does no I/O.
// So a slow client holds none.
type handshakeSocket struct {
	net.Conn
	limiter  *handshakeLimiter
	deadline time.Time
	// admit is Server.AdmitHandshake, and release its result.
	admit   func() (release func())
	release func()
}

// waitForSlot is a [tls.Config.GetConfigForClient].
func waitForSlot(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	socket := hello.Conn.(*handshakeSocket)
	if !socket.limiter.acquireSlot(socket.deadline) {
		return nil, os.ErrDeadlineExceeded
	}
	runtime.Gosched() // A goroutine that was woken runs before those that wait, and so would the whole chain of handshakes.
	socket.release = socket.admit()
	return nil, nil
}

func (s *handshakeSocket) releaseSlot() {
	if s.release != nil {
		s.release()
		s.release = nil
		s.limiter.releaseSlot()
	}
}

func (s *handshakeSocket) Write(data []byte) (int, error) {
	s.releaseSlot()
	return s.Conn.Write(data)
}

// performHandshake returns the TLS connection on c.socket, also after an error.
func (c *connection) performHandshake(deadline time.Time) (*tls.Conn, error) {
	socket := &handshakeSocket{Conn: c.socket, limiter: c.server.handshakes, deadline: deadline, admit: c.server.AdmitHandshake}
	defer socket.releaseSlot()
	secure := tls.Server(socket, c.server.tlsConfig)
	return secure, secure.Handshake()
}
