package server

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/queue/replica"
	"github.com/zorvane/zorvane/internal/queue/wire"
)

const (
	// maxQueuedMessages bounds a link's queue. Messages refer to payloads and do not contain them.
	maxQueuedMessages = 1 << 14
	// maxWriteBytes is the size at which an encoded buffer is written before more is added.
	maxWriteBytes = 512 << 10
	// maxFollowerUnsyncedBytes bounds the batches of a node that catches up, which its own appends would wait for.
	maxFollowerUnsyncedBytes = 8 << 20
	dialTimeout              = time.Second
	// deadLinkTimeout replaces the connections to a silent peer, because TCP's retransmission
	// backoff would keep them silent long after a network partition ends.
	deadLinkTimeout = 2 * time.Second
)

// peerLinks are the two outgoing connections to a node. Payloads use their own, so that its
// backpressure never delays heartbeats, votes or acknowledgements.
type peerLinks struct {
	control, bulk *link
	lastLiveTime  time.Time
}

// link sends messages in order, and drops them when the peer is unreachable or too slow.
type link struct {
	engine   *engine
	peerName string
	isBulk   bool
	signal   signal

	// Guarded by engine.mutex.
	queue      []*replica.Message
	needsReset bool

	// Used only by run.
	connection      net.Conn
	closeConnection func()
	lastDialFailure time.Time
}

// SendMessage implements replica.Output.
func (e *engine) SendMessage(nodeName string, message *replica.Message) {
	if e.ctx.Err() != nil {
		return
	}
	links := e.peers[nodeName]
	if links == nil {
		links = &peerLinks{control: e.startLink(nodeName, false), bulk: e.startLink(nodeName, true), lastLiveTime: time.Now()}
		e.peers[nodeName] = links
	}
	target, signals := links.control, &e.unlockSignals
	if message.IsBulk() {
		target, signals = links.bulk, &e.roundSignals
		for i := range message.Entries {
			e.outgoingBytes += int64(message.Entries[i].Extent.Size)
		}
	}
	if len(target.queue) == 0 {
		*signals = append(*signals, target.signal)
	}
	if len(target.queue) < maxQueuedMessages {
		target.queue = append(target.queue, message)
	}
}

func (e *engine) resetDeadLinksLocked() {
	now := time.Now()
	for name, links := range e.peers {
		if isLive := e.replicas.IsPeerLive(name); isLive && e.replicas.IsBulkDelivered(name) {
			links.lastLiveTime = now
		} else if now.Sub(links.lastLiveTime) > deadLinkTimeout {
			links.lastLiveTime, links.control.needsReset, links.bulk.needsReset = now, links.control.needsReset || !isLive, true
		}
	}
}

func (e *engine) startLink(peerName string, isBulk bool) *link {
	l := &link{engine: e, peerName: peerName, isBulk: isBulk, signal: newSignal()}
	e.goroutines.Go(l.run)
	return l
}

func (l *link) run() {
	defer l.disconnect()
	e := l.engine
	var messages []*replica.Message
	var buffer []byte
	for {
		select {
		case <-l.signal:
		case <-e.ctx.Done():
			return
		}
		e.mutex.Lock()
		messages, l.queue = l.queue, messages[:0]
		needsReset := l.needsReset
		l.needsReset = false
		e.mutex.Unlock()
		if needsReset {
			l.disconnect()
		}
		buffer = l.sendMessages(buffer[:0], messages)
		clear(messages)
	}
}

// sendMessages returns buffer for reuse.
func (l *link) sendMessages(buffer []byte, messages []*replica.Message) []byte {
	if failpoint.Hit("queue/before-peer-send") != nil {
		return buffer
	}
	for i, message := range messages {
		var failure *replica.PayloadError
		if buffer, failure = message.AppendFrame(buffer, l.engine.log); failure != nil {
			l.engine.reportReadFailure(failure.Reference, failure.Cause)
		}
		if len(buffer) >= maxWriteBytes || i == len(messages)-1 {
			// The second attempt replaces a connection to the peer's previous process.
			if err := l.write(buffer); err != nil && l.write(buffer) != nil {
				break
			}
			buffer = buffer[:0]
		}
	}
	return buffer
}

func (l *link) write(data []byte) error {
	var err error
	if l.connection == nil {
		err = l.connect()
	}
	if err == nil {
		err = writeWithTimeout(l.connection, data)
	}
	if err != nil {
		l.disconnect()
	}
	return err
}

func (l *link) connect() error {
	e := l.engine
	url, exists := e.topology.GetNodeURL(l.peerName)
	if !exists || time.Since(l.lastDialFailure) < replica.TickInterval/2 {
		return fmt.Errorf("node %s is unreachable", l.peerName)
	}
	ctx, cancel := context.WithTimeout(e.ctx, dialTimeout)
	defer cancel()
	connection, err := e.node.RPC.DialStream(ctx, url, wire.FormatStreamName(e.class, wire.StreamPeer))
	if err != nil {
		l.lastDialFailure = time.Now()
		return err
	}
	stopInterrupt := context.AfterFunc(e.ctx, func() { _ = connection.Close() })
	l.connection, l.closeConnection = connection, func() {
		stopInterrupt()
		_ = connection.Close()
	}
	// The peer never writes. Reading detects its exit, so that the next write fails and is repeated.
	e.goroutines.Go(func() {
		_, _ = io.Copy(io.Discard, connection)
		_ = connection.Close()
	})
	greeting, start := wire.BeginFrame(nil)
	greeting = wire.AppendBytes(wire.AppendBytes(greeting, e.node.Name), l.peerName)
	return writeWithTimeout(connection, wire.EndFrame(wire.AppendUints(greeting, wire.EncodeBool(l.isBulk)), start))
}

func (l *link) disconnect() {
	if l.connection != nil {
		l.closeConnection()
		l.connection = nil
	}
}

// servePeer receives the messages of one link.
func (e *engine) servePeer(connection net.Conn) error {
	source := &progressReader{source: connection}
	reader := wire.NewReader(source)
	greeting, err := reader.ReadFrame()
	if err != nil {
		return err
	}
	d := wire.NewDecoder(greeting)
	senderName, recipientName, isBulk := string(d.ReadBytes()), string(d.ReadBytes()), d.ReadBool()
	if d.Finish() != nil || recipientName != e.node.Name {
		return fmt.Errorf("node %q expected to reach %q", senderName, recipientName) // it has a stale URL
	}
	if isBulk {
		source.reportProgress = func() {
			e.mutex.Lock()
			defer e.mutex.Unlock()
			e.replicas.ReportBulkProgress(senderName)
		}
	}
	var message replica.Message
	var senderNonce uint64
	for err == nil {
		err = reader.WaitForFrame()
		e.mutex.Lock()
		if isBulk {
			e.waitForDiskLocked(min(maxFollowerUnsyncedBytes, e.config.MaxInflightBytes))
		}
		for body, exists := reader.NextFrame(); exists && err == nil; body, exists = reader.NextFrame() {
			if err = message.Decode(body); err == nil {
				senderNonce = cmp.Or(senderNonce, message.Health.Nonce)
				e.replicas.HandleMessage(senderName, &message)
			}
		}
		if isBulk {
			e.unlockAfterEntries(senderName)
			continue
		}
		if err != nil {
			e.replicas.ReportDisconnect(senderName, senderNonce)
		}
		e.unlock()
	}
	return err
}
