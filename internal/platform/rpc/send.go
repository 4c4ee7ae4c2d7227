package rpc

import (
	"context"
	"encoding/binary"
	"io"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// RawRequest is a call whose bodies the caller encodes. [HandleRaw] serves it.
type RawRequest struct {
	// URL is that of the node's internal listener. Path has at least two segments, as a gRPC method's name does.
	URL, Path string
	Body      []byte
	// IsIdempotent repeats the request if an established connection fails before the response.
	IsIdempotent bool
}

// Send sends request and calls read with the body of the response and its size or -1. read consumes the whole body or fails.
func (c *Client) Send(ctx context.Context, request RawRequest, read func(body io.Reader, size int64) error) error {
	used, err := c.getConnection(target{request.URL, request.Path})
	if err != nil {
		return err
	}
	wasEstablished := used.isEstablished()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := used.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, request.Path)
	if status.Code(err) == codes.Unavailable {
		used.hasDialFailed.Store(true)
	}
	if err != nil {
		return err
	}
	used.hasConnected.Store(true)
	_ = stream.SendMsg(request.Body) // The read reports an error.
	body := &messageReader{stream: stream}
	var size int64
	if err := binary.Read(body, binary.LittleEndian, &size); err != nil {
		if !request.IsIdempotent || !wasEstablished || ctx.Err() != nil {
			return err
		}
		// The node may have restarted without closing its connections.
		request.IsIdempotent = false
		return c.Send(ctx, request, read)
	}
	if err := read(body, size); err != nil {
		return err
	}
	_ = stream.RecvMsg(new([]byte)) // Reading the trailers saves a reset of the stream.
	return nil
}
