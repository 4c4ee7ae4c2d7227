package rpc

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"net"
	"net/url"
	"time"
)

// maxCopiedBodySize is the size up to which a body is copied after the header, so that TLS sends one record.
const maxCopiedBodySize = 16 << 10

// RawRequest is a call whose bodies the caller encodes. [HandleRaw] serves it.
type RawRequest struct {
	// URL is that of the node's internal listener.
	URL, Path string
	Body      []byte
	// IsIdempotent repeats the request on a new connection if a pooled one fails before the response.
	IsIdempotent bool
}

func (r *RawRequest) getTarget() target { return target{r.URL, r.Path} }

// Send sends request and calls read with the body of the response and its size or -1. read consumes the whole body or fails.
// Send writes and reads in the calling goroutine: the goroutine switches of an http.Transport cost more CPU than the rest of a
// small call (journal/rpc.md).
func (c *Client) Send(ctx context.Context, request RawRequest, read func(body io.Reader, size int64) error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if pooled := c.connections.takeConnection(request.getTarget()); pooled != nil {
		hasResponse, err := c.exchangeFrames(ctx, pooled, &request, read)
		if hasResponse || ctx.Err() != nil {
			return err
		}
		// The node may have restarted without closing its connections.
		c.connections.closeConnections(func(key target, _ *connection) bool { return key.url == request.URL })
		if !request.IsIdempotent {
			return err
		}
	}
	nodeURL, err := url.Parse(request.URL)
	if err != nil {
		return err
	}
	stream, socket, err := c.dialNode(ctx, nodeURL)
	if err != nil {
		return err
	}
	stream = WrapSocket(stream)
	_, err = c.exchangeFrames(ctx, &connection{Conn: stream, socket: socket, reader: bufio.NewReaderSize(stream, connectionBufferSize)}, &request, read)
	return err
}

// exchangeFrames makes one call, and then returns the connection to the pool or closes it.
func (c *Client) exchangeFrames(ctx context.Context, used *connection, request *RawRequest, read func(io.Reader, int64) error) (hasResponse bool, err error) {
	stopInterrupt, isComplete := interruptOnDone(ctx, used), false
	defer func() {
		if stopInterrupt() && isComplete {
			c.connections.putConnection(request.getTarget(), used)
		} else {
			_ = used.Close()
		}
	}()
	if err := c.writeRequest(ctx, used, request); err != nil {
		return false, err
	}
	if !used.isUpgraded {
		if err := readUpgradeResponse(used.reader); err != nil {
			return false, err
		}
		used.isUpgraded = true
	}
	var header [frameHeaderSize]byte
	if _, err := io.ReadFull(used.reader, header[:]); err != nil {
		return false, err
	}
	err = read(used.reader, int64(binary.LittleEndian.Uint64(header[:])))
	isComplete = err == nil
	return true, err
}

func (c *Client) writeRequest(ctx context.Context, used *connection, request *RawRequest) error {
	if len(request.Body) > maxMessageSize {
		return fmt.Errorf("the request has %d bytes: the limit is %d", len(request.Body), maxMessageSize)
	}
	var timeoutMS uint32
	if deadline, exists := ctx.Deadline(); exists {
		timeoutMS = uint32(min(max(time.Until(deadline).Milliseconds(), 0)+1, math.MaxUint32))
	}
	head := make([]byte, 0, frameHeaderSize+min(len(request.Body), maxCopiedBodySize))
	if !used.isUpgraded {
		head = c.appendUpgradeRequest(head, "POST", request.Path, frameHeaderSize+len(request.Body))
	}
	head = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(head, timeoutMS), uint32(len(request.Body)))
	if len(request.Body) <= maxCopiedBodySize {
		_, err := used.Write(append(head, request.Body...))
		return err
	}
	_, err := (&net.Buffers{head, request.Body}).WriteTo(used.Conn)
	return err
}
