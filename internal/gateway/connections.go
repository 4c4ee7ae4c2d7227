package gateway

import (
	"container/list"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sys/unix"

	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/platform/clock"
)

// maxDefaultConnections hold about 2 GiB of stacks and buffers.
const maxDefaultConnections = 1 << 16

// A collection takes 15 to 100 µs for each connection, during which requests queue. So each one allows garbagePerConnection more
// between collections, up to maxConnectionGarbage. That exceeds the size of a connection, so a storm of them starts no collection.
const garbagePerConnection, maxConnectionGarbage = 128 << 10, 512 << 20

// getDefaultConnectionLimit leaves a quarter of the process's file descriptors for its connections to the other roles.
func getDefaultConnectionLimit() int {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return maxDefaultConnections
	}
	return int(min(limit.Cur/4*3, maxDefaultConnections))
}

// connectionTracker knows the state of each client connection, and bounds their number. A new one beyond the limit replaces the one that has been idle longest.
// If none is idle it is closed, so that its client tries another gateway and does not wait in the kernel's accept queue.
//
// Invariants:
//  1. len(connections) is at most limit.
//  2. A connection is idle from the end of a reply to the end of the next request's header. One that never sends a request
//     is closed by readHeaderTimeout.
type connectionTracker struct {
	limit int
	// isStale is pauseDetector.isStale.
	isStale     func(now, startedAt time.Duration) bool
	closedCount prometheus.Counter

	mutex sync.Mutex // Guards the fields below.
	// connections holds each connection's element of idle, or nil.
	connections map[net.Conn]*list.Element
	idle        list.List
}

func newConnectionTracker(limit int, isStale func(now, startedAt time.Duration) bool, registry prometheus.Registerer) *connectionTracker {
	factory := promauto.With(registry)
	t := &connectionTracker{
		limit:       limit,
		isStale:     isStale,
		closedCount: factory.NewCounter(httpapi.DescribeMetric("excess_connections_total", "Client connections that were closed at --api-max-connections.")),
		connections: map[net.Conn]*list.Element{},
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts(httpapi.DescribeMetric("connections", "Open client connections.")), func() float64 {
		return float64(t.countConnections())
	})
	return t
}

func (t *connectionTracker) countConnections() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.connections)
}

// trackConnection is the ConnState hook of a server on a timeoutListener. connection is the layer below TLS, whose Close cannot block.
func (t *connectionTracker) trackConnection(connection net.Conn, state http.ConnState) {
	if timed, isTimed := connection.(*timeoutConnection); isTimed {
		timed.isActive.Store(state == http.StateActive || state == http.StateHijacked)
	}
	if excess := t.recordState(connection, state); excess != nil {
		t.closedCount.Inc()
		_ = excess.Close()
	}
	if state != http.StateNew {
		return
	}
	// A reply, even to a health check, would bring the clients back while their requests are still refused. This check follows
	// recordState, so a connection that passes it is known to the closeConnections of the next pause.
	if now := clock.GetUptime(); t.isStale(now, now) {
		_ = connection.Close()
	}
}

// closeConnections closes every open connection.
func (t *connectionTracker) closeConnections() {
	t.mutex.Lock()
	connections := slices.Collect(maps.Keys(t.connections))
	t.mutex.Unlock()
	for _, connection := range connections {
		_ = connection.Close()
	}
}

// recordState returns the connection that must be closed, or nil.
func (t *connectionTracker) recordState(connection net.Conn, state http.ConnState) (excess net.Conn) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	element, isOpen := t.connections[connection]
	if element != nil {
		t.idle.Remove(element)
	}
	switch {
	case state == http.StateNew:
		if len(t.connections) >= t.limit {
			if t.idle.Len() == 0 {
				return connection
			}
			excess = t.idle.Remove(t.idle.Front()).(net.Conn)
			delete(t.connections, excess)
		}
		t.connections[connection] = nil
	case !isOpen:
	case state == http.StateActive:
		t.connections[connection] = nil
	case state == http.StateIdle:
		t.connections[connection] = t.idle.PushBack(connection)
	default:
		delete(t.connections, connection)
	}
	return excess
}
