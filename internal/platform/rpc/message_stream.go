package rpc

import (
	"bytes"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
)

// A call is a server-streaming gRPC method. Its request is one message. The concatenation of its response's messages is the size
// of the body or -1, as a little-endian int64, and then the body. So a caller can reserve memory for a body before it arrives.
const (
	maxChunkSize = 256 << 10
	// streamWindowSize bounds what a node sends ahead of one call's reader. gRPC refills the connection's window without waiting for readers.
	streamWindowSize     = 1 << 20
	connectionWindowSize = 4 << 20
)

// bytesCodec sends a []byte and receives a *[]byte.
type bytesCodec struct{}

func (bytesCodec) Name() string { return "bytes" }

// Marshal copies, because gRPC writes a message after SendMsg has returned.
func (bytesCodec) Marshal(message any) (buffers mem.BufferSlice, err error) {
	for chunk := range slices.Chunk(message.([]byte), maxChunkSize) {
		buffers = append(buffers, mem.Copy(chunk, bufferPool))
	}
	return buffers, nil
}

var bufferPool = mem.NewTieredBufferPool(4<<10, writeBufferSize, maxChunkSize)

func (bytesCodec) Unmarshal(data mem.BufferSlice, message any) error {
	*message.(*[]byte) = data.Materialize()
	return nil
}

type messageWriter struct{ stream grpc.ServerStream }

func (w messageWriter) Write(data []byte) (count int, err error) {
	for chunk := range slices.Chunk(data, maxChunkSize) {
		if err := w.stream.SendMsg(chunk); err != nil {
			return count, err
		}
		count += len(chunk)
	}
	return count, nil
}

type messageReader struct {
	stream grpc.ClientStream
	unread bytes.Reader
}

func (r *messageReader) Read(buffer []byte) (int, error) {
	if r.unread.Len() == 0 {
		var data []byte
		if err := r.stream.RecvMsg(&data); err != nil {
			return 0, err
		}
		r.unread.Reset(data)
	}
	return r.unread.Read(buffer)
}
