package rpc

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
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

// Send sends post and calls read with the body of a response of status 200, and its size or -1. It writes and reads in
// the calling goroutine: the hand-offs of an http.Transport cost more CPU than the rest of a small call (journal/rpc.md).
func (c *Client) Send(ctx context.Context, post Post, read func(body io.Reader, size int64) error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if pooled := c.connections.takeConnection(post.URL); pooled != nil {
		hasResponse, err := c.exchange(ctx, pooled, &post, read)
		if hasResponse || ctx.Err() != nil {
			return err
		}
		// The node may have restarted without closing its connections.
		c.connections.closeConnections(func(nodeURL string, _ *connection) bool { return nodeURL == post.URL })
		if !post.IsIdempotent {
			return err
		}
	}
	target, err := url.Parse(post.URL)
	if err != nil {
		return err
	}
	stream, socket, err := c.dialNode(ctx, target)
	if err != nil {
		return err
	}
	_, err = c.exchange(ctx, &connection{Conn: stream, socket: socket, reader: bufio.NewReaderSize(stream, connectionBufferSize)}, &post, read)
	return err
}

// exchange makes one request, and then returns the connection to the pool or closes it.
func (c *Client) exchange(ctx context.Context, used *connection, post *Post, read func(io.Reader, int64) error) (hasResponse bool, err error) {
	stopInterrupt, isComplete := interruptOnDone(ctx, used), false
	defer func() {
		if stopInterrupt() && isComplete {
			c.connections.putConnection(post.URL, used)
		} else {
			_ = used.Close()
		}
	}()
	if err := c.writeRequest(ctx, used.Conn, post); err != nil {
		return false, err
	}
	response, err := http.ReadResponse(used.reader, nil) //nolint:bodyclose // Closing the body would read it; the connection is closed instead.
	if err != nil {
		return false, err
	}
	if response.StatusCode != http.StatusOK {
		return true, fmt.Errorf("status is %s", response.Status)
	}
	if err := read(response.Body, response.ContentLength); err != nil {
		return true, err
	}
	_, err = io.Copy(io.Discard, response.Body)
	isComplete = err == nil && !response.Close
	return true, nil
}

func (c *Client) writeRequest(ctx context.Context, stream net.Conn, post *Post) error {
	const headerSize = 256
	request := make([]byte, 0, headerSize+min(len(post.Body), maxCopiedBodySize))
	for _, part := range [...]string{
		"POST ", post.Path, " HTTP/1.1\r\nHost: zorvane\r\nAuthorization: ", c.credentials.Authorization(),
		"\r\nContent-Type: " + contentType + "\r\nContent-Length: ", strconv.Itoa(len(post.Body)),
	} {
		request = append(request, part...)
	}
	if deadline, exists := ctx.Deadline(); exists {
		request = strconv.AppendInt(append(request, "\r\n"+timeoutHeader+": "...), max(time.Until(deadline).Milliseconds(), 0)+1, 10)
	}
	if request = append(request, "\r\n\r\n"...); len(post.Body) <= maxCopiedBodySize {
		_, err := stream.Write(append(request, post.Body...))
		return err
	}
	_, err := (&net.Buffers{request, post.Body}).WriteTo(stream)
	return err
}
