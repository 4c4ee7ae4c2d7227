package server

import (
	"net"
	"slices"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/replica"
	"github.com/zorvane/zorvane/internal/queue/wire"
)

// maxReadWait bounds how long a vanished client's read can hold its goroutine.
const maxReadWait = time.Minute

var readBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// readWaiter is a read that waits for minBytes of records after from.
type readWaiter struct {
	from     queue.Position
	minBytes int64
	signal   signal
}

// NotifyChange implements replica.Output.
func (e *engine) NotifyChange(partition uint32) {
	for _, waiter := range e.readWaiters[partition] {
		if e.replicas.IsReadReady(partition, waiter.from, waiter.minBytes) {
			e.unlockSignals = append(e.unlockSignals, waiter.signal)
		}
	}
}

// serveReads answers one read at a time, so that a large reply delays no other.
func (e *engine) serveReads(connection net.Conn) error {
	for reader := wire.NewReader(connection); ; {
		body, err := reader.ReadFrame()
		if err != nil {
			return err
		}
		request, err := wire.DecodeRequest(body)
		if err != nil {
			return err
		}
		start := time.Now()
		e.waitForRecords(&request, int64(request.MaxBytes), request.MinWait)
		e.waitForRecords(&request, 0, request.MaxWait-time.Since(start))
		if err := failpoint.Hit("queue/before-read"); err != nil {
			return err
		}
		e.mutex.Lock()
		reply, payloads := e.replicas.PlanRead(request.Partition, request.Position, int64(request.MaxBytes))
		e.mutex.Unlock()
		if err := e.writeRecords(connection, &reply, payloads); err != nil {
			return err
		}
	}
}

func (e *engine) waitForRecords(request *wire.Request, minBytes int64, timeout time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	partition := request.Partition
	if timeout <= 0 || e.replicas.IsReadReady(partition, request.Position, minBytes) {
		return
	}
	waiter := &readWaiter{from: request.Position, minBytes: minBytes, signal: newSignal()}
	e.readWaiters[partition] = append(e.readWaiters[partition], waiter)
	e.mutex.Unlock()
	select {
	case <-waiter.signal:
	case <-time.After(min(timeout, maxReadWait)):
	case <-e.ctx.Done():
	}
	e.mutex.Lock()
	e.readWaiters[partition] = slices.DeleteFunc(e.readWaiters[partition], func(other *readWaiter) bool { return other == waiter })
	if len(e.readWaiters[partition]) == 0 {
		delete(e.readWaiters, partition)
	}
}

// writeRecords streams the payloads through a bounded buffer. If one turns out to be corrupt or
// relocated, the error closes the connection, and the client repeats the read.
func (e *engine) writeRecords(connection net.Conn, reply *wire.Reply, payloads []replica.EntryReference) error {
	pooled := readBufferPool.Get().(*[]byte)
	buffer := reply.AppendFrame((*pooled)[:0])
	defer func() {
		*pooled = buffer
		readBufferPool.Put(pooled)
	}()
	for _, reference := range payloads {
		if len(buffer) >= maxWriteBytes {
			if err := writeWithTimeout(connection, buffer); err != nil {
				return err
			}
			buffer = buffer[:0]
		}
		var err error
		if buffer, err = e.readPayload(buffer, reference); err != nil {
			return err
		}
	}
	return writeWithTimeout(connection, buffer)
}
