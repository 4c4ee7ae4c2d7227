package server

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync"

	"github.com/zorvane/zorvane/internal/queue/wire"
)

// serveRelay connects a client to a node that the client cannot reach itself.
//
// Invariant: the relay sends no byte of its own to the target, and accepts none for it before the target's stream is open.
// So the target's limit on a client's silence also covers the time that an append waits here.
func (e *engine) serveRelay(connection net.Conn) error {
	body, err := wire.NewReader(connection).ReadFrame()
	if err != nil {
		return err
	}
	request, err := wire.DecodeRelayRequest(body)
	if err != nil {
		return err
	}
	url, exists := e.topology.GetNodeURL(request.Target)
	if !exists || request.Stream != wire.StreamRequests && request.Stream != wire.StreamReads {
		return fmt.Errorf("stream %q of node %q cannot be relayed", request.Stream, request.Target)
	}
	ctx, cancel := context.WithTimeout(e.ctx, dialTimeout)
	defer cancel()
	target, err := e.node.RPC.DialStream(ctx, url, wire.FormatStreamName(e.class, request.Stream))
	if err != nil {
		return err
	}
	defer target.Close()
	if _, err := connection.Write([]byte{0}); err != nil {
		return err
	}
	defer context.AfterFunc(e.ctx, func() { _ = target.Close() })()
	var group sync.WaitGroup
	for _, pair := range [][2]net.Conn{{target, connection}, {connection, target}} {
		group.Go(func() {
			_, _ = io.Copy(pair[0], pair[1]) // Either end sees an error as the end of its connection.
			_, _ = target.Close(), connection.Close()
		})
	}
	group.Wait()
	return nil
}
