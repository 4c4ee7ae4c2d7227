package client

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/queue/wire"
)

// relayCheckInterval paces the searches for a relay, and the attempts to do without one.
const relayCheckInterval = time.Second

// relay is a queue node that forwards connections to a node that this client cannot reach. Such a node keeps its
// leaderships while its peers reach it, so without a relay its partitions would be unavailable to this client.
type relay struct {
	name string
	// ctx ends, and closes the forwarded connections, when the relay fails or is no longer needed.
	ctx    context.Context
	cancel context.CancelFunc
}

// dialAnyRoute returns a connection, and the context that limits its life. A relay is searched for only in the background,
// so a call leaves a dead node as soon as it would without relays.
func (e *endpoint) dialAnyRoute(ctx context.Context, stream wire.Stream) (net.Conn, context.Context, error) {
	if r := e.relay.Load(); r != nil {
		socket, err := e.dialRelay(ctx, r.name, stream)
		if err != nil && ctx.Err() == nil {
			r.cancel()
		}
		return socket, r.ctx, err
	}
	socket, err := e.dialNode(ctx, e.name, stream)
	if err != nil && ctx.Err() == nil && e.isRelayManaged.CompareAndSwap(false, true) {
		go e.manageRelay()
	}
	return socket, e.client.ctx, err
}

func (e *endpoint) dialNode(ctx context.Context, name string, stream wire.Stream) (net.Conn, error) {
	url, exists := e.client.topology.GetNodeURL(name)
	if !exists {
		return nil, fmt.Errorf("node %s is not in the topology", name)
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	return e.client.rpc.DialStream(ctx, url, wire.FormatStreamName(e.class, stream))
}

func (e *endpoint) dialRelay(ctx context.Context, relayName string, stream wire.Stream) (net.Conn, error) {
	socket, err := e.dialNode(ctx, relayName, wire.StreamRelay)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	if _, err = socket.Write((&wire.RelayRequest{Target: e.name, Stream: stream}).AppendFrame(nil)); err == nil {
		_, err = io.ReadFull(socket, make([]byte, 1))
	}
	if err != nil {
		_ = socket.Close()
		return nil, fmt.Errorf("relay through %s: %w", relayName, err)
	}
	return socket, nil
}

// manageRelay tries one peer of the node. If that peer reaches the node, it is the relay until this client does too.
func (e *endpoint) manageRelay() {
	defer e.isRelayManaged.Store(false)
	r := &relay{name: e.pickPeer()}
	r.ctx, r.cancel = context.WithCancel(e.client.ctx)
	defer r.cancel()
	if !closeIfConnected(e.dialRelay(r.ctx, r.name, wire.StreamReads)) {
		retry.Sleep(r.ctx, relayCheckInterval)
		return
	}
	defer e.relay.Store(nil)
	for !closeIfConnected(e.dialNode(r.ctx, e.name, wire.StreamReads)) {
		e.relay.Store(r)
		if _, exists := e.client.topology.GetNodeURL(e.name); !exists || !retry.Sleep(r.ctx, relayCheckInterval) {
			return
		}
	}
}

// pickPeer returns a random node that shares a partition with the endpoint's, or the empty string.
func (e *endpoint) pickPeer() string {
	var peers []string
	for _, partition := range e.client.topology.ListPartitions() {
		if members := partition.Members[:]; slices.Contains(members, e.name) {
			peers = append(peers, slices.DeleteFunc(members, func(name string) bool { return name == e.name })...)
		}
	}
	if len(peers) == 0 {
		return ""
	}
	return peers[rand.IntN(len(peers))]
}

// closeIfConnected takes the results of a dial, and reports whether it succeeded.
func closeIfConnected(socket net.Conn, err error) bool {
	if err == nil {
		_ = socket.Close()
	}
	return err == nil
}
