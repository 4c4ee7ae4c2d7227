package client

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/wire"
)

const (
	defaultReadBytes = 4 << 20
	maxReadBytes     = 256 << 20
	// pollInterval bounds one long poll, and so the time that a frozen leader can hold up a reader.
	pollInterval = 1500 * time.Millisecond
	// payloadIdleTimeout bounds the time without a byte of a reply's payloads, so a slow transfer is not restarted.
	payloadIdleTimeout = 2 * attemptTimeout
	maxIdleReadStreams = 64
)

// readStream is a connection that carries one read at a time.
type readStream struct {
	socket      net.Conn
	closeSocket func()
	reader      *wire.Reader
}

// Read implements queue.Client.
func (c *Client) Read(ctx context.Context, request queue.ReadRequest) (queue.ReadResult, error) {
	start := time.Now()
	poll := wire.Request{
		Operation: wire.OperationRead, Partition: request.Partition, Position: request.From,
		MaxBytes: uint32(min(cmp.Or(request.MaxBytes, defaultReadBytes), maxReadBytes)),
	}
	for {
		var records []queue.Record
		reply, err := c.retryRequest(ctx, &poll, func(target *endpoint) (reply wire.Reply, err error) {
			poll.MinWait, poll.MaxWait = max(0, request.MinWait-time.Since(start)), pollInterval
			if request.MaxWait > 0 {
				poll.MaxWait = max(0, min(pollInterval, request.MaxWait-time.Since(start)))
			}
			reply, records, err = target.readRecords(ctx, &poll, request.AllocatePayloads)
			return reply, err
		})
		if err != nil {
			return queue.ReadResult{Next: request.From, Status: reply.Status},
				fmt.Errorf("read partition %d from offset %d: %w", request.Partition, request.From.Offset, err)
		}
		if len(records) > 0 || reply.Status.Sealed || request.MaxWait > 0 && time.Since(start) >= request.MaxWait {
			return queue.ReadResult{Records: records, Next: reply.Next, LogGeneration: reply.LogGeneration, LogGenerationEnd: reply.LogGenerationEnd, Status: reply.Status}, nil
		}
	}
}

func (e *endpoint) readRecords(ctx context.Context, request *wire.Request, allocate func(int) []byte) (reply wire.Reply, records []queue.Record, err error) {
	stream, err := e.takeReadStream(ctx)
	if err == nil {
		stopInterrupt := context.AfterFunc(ctx, stream.closeSocket)
		reply, records, err = stream.readRecords(request, allocate)
		e.returnReadStream(stream, stopInterrupt(), err)
	}
	if err != nil {
		// The cause is not wrapped, so that it cannot make the error match another class.
		return wire.Reply{}, nil, fmt.Errorf("%w: node %s: %s", queue.ErrUnavailable, e.name, err.Error())
	}
	return reply, records, nil
}

func (e *endpoint) takeReadStream(ctx context.Context) (*readStream, error) {
	var stream *readStream
	e.mutex.Lock()
	if count := len(e.idleReadStreams); count > 0 {
		stream, e.idleReadStreams = e.idleReadStreams[count-1], e.idleReadStreams[:count-1]
	}
	e.mutex.Unlock()
	if stream != nil {
		return stream, nil
	}
	socket, closeSocket, err := e.dialStream(ctx, wire.StreamReads)
	if err != nil {
		return nil, err
	}
	return &readStream{socket: socket, closeSocket: closeSocket, reader: wire.NewReader(socket)}, nil
}

func (e *endpoint) returnReadStream(stream *readStream, isOpen bool, err error) {
	e.mutex.Lock()
	obsolete := []*readStream{stream}
	switch {
	case isOpen && err != nil:
		// The node failed, so its idle streams are probably dead too.
		obsolete, e.idleReadStreams = append(obsolete, e.idleReadStreams...), nil
	case isOpen && len(e.idleReadStreams) < maxIdleReadStreams:
		obsolete, e.idleReadStreams = nil, append(e.idleReadStreams, stream)
	}
	e.mutex.Unlock()
	for _, s := range obsolete {
		s.closeSocket()
	}
}

func (s *readStream) readRecords(request *wire.Request, allocate func(int) []byte) (wire.Reply, []queue.Record, error) {
	if err := s.socket.SetDeadline(time.Now().Add(max(request.MinWait, request.MaxWait) + attemptTimeout)); err != nil {
		return wire.Reply{}, nil, err
	}
	if _, err := s.socket.Write(request.AppendFrame(nil)); err != nil {
		return wire.Reply{}, nil, err
	}
	body, err := s.reader.ReadFrame()
	if err != nil {
		return wire.Reply{}, nil, err
	}
	reply, err := wire.DecodeReply(body)
	if err != nil || reply.Code != wire.CodeOK {
		return reply, nil, err
	}
	records, err := s.readPayloads(request.Position, &reply, allocate)
	return reply, records, err
}

// Read implements io.Reader for payloads, with payloadIdleTimeout for each call.
func (s *readStream) Read(destination []byte) (int, error) {
	if err := s.socket.SetDeadline(time.Now().Add(payloadIdleTimeout)); err != nil {
		return 0, err
	}
	return s.reader.Read(destination)
}

// readPayloads receives the records that follow reply, and verifies that they chain from position to reply.Next.
func (s *readStream) readPayloads(position queue.Position, reply *wire.Reply, allocate func(int) []byte) ([]queue.Record, error) {
	totalBytes := 0
	for _, size := range reply.RecordSizes {
		totalBytes += int(size)
	}
	if totalBytes > maxReadBytes {
		return nil, fmt.Errorf("%w: reply announces %d bytes", wire.ErrMalformed, totalBytes)
	}
	data := allocate(totalBytes)
	if _, err := io.ReadFull(s, data); err != nil {
		return nil, err
	}
	records := make([]queue.Record, len(reply.RecordSizes))
	for i, size := range reply.RecordSizes {
		payload := data[:size:size]
		records[i] = queue.Record{Offset: position.Offset, Payload: payload, Next: position.MixLogGeneration(reply.LogGeneration).Advance(payload)}
		data, position = data[size:], records[i].Next
	}
	if position != reply.Next {
		return nil, fmt.Errorf("%w: records chain to %+v, expected %+v", wire.ErrMalformed, position, reply.Next)
	}
	return records, nil
}
