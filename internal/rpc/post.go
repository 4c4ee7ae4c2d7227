package rpc

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/url"
	"time"
)

// These are the names that the Connect protocol has for unary calls.
const (
	contentType   = "application/cbor"
	timeoutHeader = "Connect-Timeout-Ms"
)

// maxCopiedBodySize is the size up to which a body is copied after the header, so that TLS sends one record.
const maxCopiedBodySize = 16 << 10

// Post is a POST request to a node.
type Post struct {
	// URL is that of the node's internal listener.
	URL, Path string
	Body      []byte
	// IsIdempotent repeats the request on a new connection if a pooled one fails before the response.
	IsIdempotent bool
}

func (p *Post) getTarget() target { return target{p.URL, p.Path} }

// Send sends post and calls read with the body of the response and its size or -1. read consumes the whole body or fails.
// Send writes and reads in the calling goroutine: the hand-offs of an http.Transport cost more CPU than the rest of a small
// call (journal/rpc.md).
func (c *Client) Send(ctx context.Context, post Post, read func(body io.Reader, size int64) error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if pooled := c.connections.takeConnection(post.getTarget()); pooled != nil {
		hasResponse, err := c.exchange(ctx, pooled, &post, read)
		if hasResponse || ctx.Err() != nil {
			return err
		}
		// The node may have restarted without closing its connections.
		c.connections.closeConnections(func(key target, _ *connection) bool { return key.url == post.URL })
		if !post.IsIdempotent {
			return err
		}
	}
	nodeURL, err := url.Parse(post.URL)
	if err != nil {
		return err
	}
	stream, socket, err := c.dialNode(ctx, nodeURL)
	if err != nil {
		return err
	}
	stream = WrapSocket(stream)
	_, err = c.exchange(ctx, &connection{Conn: stream, socket: socket, reader: bufio.NewReaderSize(stream, connectionBufferSize)}, &post, read)
	return err
}

// exchange makes one request, and then returns the connection to the pool or closes it.
func (c *Client) exchange(ctx context.Context, used *connection, post *Post, read func(io.Reader, int64) error) (hasResponse bool, err error) {
	stopInterrupt, isComplete := interruptOnDone(ctx, used), false
	defer func() {
		if stopInterrupt() && isComplete {
			c.connections.putConnection(post.getTarget(), used)
		} else {
			_ = used.Close()
		}
	}()
	if err := c.writeRequest(ctx, used, post); err != nil {
		return false, err
	}
	if !used.isFramed {
		response, err := http.ReadResponse(used.reader, nil) //nolint:bodyclose // Closing the body would read it; the connection is closed instead.
		if err != nil {
			return false, err
		}
		if used.isFramed = response.StatusCode == http.StatusSwitchingProtocols; !used.isFramed {
			err = readHTTPBody(response, read)
			isComplete = err == nil && !response.Close
			return true, err
		}
	}
	var header [frameHeaderSize]byte
	if _, err := io.ReadFull(used.reader, header[:]); err != nil {
		return false, err
	}
	err = read(used.reader, int64(binary.LittleEndian.Uint64(header[:])))
	isComplete = err == nil
	return true, err
}

func readHTTPBody(response *http.Response, read func(io.Reader, int64) error) error {
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("status is %s", response.Status)
	}
	if err := read(response.Body, response.ContentLength); err != nil {
		return err
	}
	_, err := io.Copy(io.Discard, response.Body)
	return err
}

func (c *Client) writeRequest(ctx context.Context, used *connection, post *Post) error {
	const maxHeaderSize = 384
	if len(post.Body) > maxMessageSize {
		return fmt.Errorf("the request has %d bytes: the limit is %d", len(post.Body), maxMessageSize)
	}
	var timeoutMS uint32
	if deadline, exists := ctx.Deadline(); exists {
		timeoutMS = uint32(min(max(time.Until(deadline).Milliseconds(), 0)+1, math.MaxUint32))
	}
	request := make([]byte, 0, maxHeaderSize+min(len(post.Body), maxCopiedBodySize))
	if used.isFramed {
		request = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(request, timeoutMS), uint32(len(post.Body)))
	} else {
		request = fmt.Appendf(request, "POST %s HTTP/1.1\r\nHost: zorvane\r\nAuthorization: %s\r\nUpgrade: %s\r\nContent-Type: %s\r\nContent-Length: %d\r\n",
			post.Path, c.credentials.Authorization(), upgradeProtocol, contentType, len(post.Body))
		if timeoutMS > 0 {
			request = fmt.Appendf(request, "%s: %d\r\n", timeoutHeader, timeoutMS)
		}
		request = append(request, "\r\n"...)
	}
	if len(post.Body) <= maxCopiedBodySize {
		_, err := used.Write(append(request, post.Body...))
		return err
	}
	_, err := (&net.Buffers{request, post.Body}).WriteTo(used.Conn)
	return err
}
