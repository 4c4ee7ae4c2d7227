package wire

import (
	"encoding/binary"
	"fmt"
	"io"
)

const (
	frameHeaderBytes = 4
	// MaxFrameBytes bounds the memory that one connection can make its reader allocate.
	MaxFrameBytes = 4 << 20

	initialReadBufferBytes = 4 << 10
	// preferredReadBufferBytes is the size up to which a busy connection's buffer doubles.
	preferredReadBufferBytes = 1 << 20
)

// BeginFrame reserves a frame header. Append the body, then call EndFrame with start.
func BeginFrame(buffer []byte) (extended []byte, start int) {
	return append(buffer, 0, 0, 0, 0), len(buffer)
}

// EndFrame completes the frame that begins at start and ends with buffer.
func EndFrame(buffer []byte, start int) []byte {
	binary.LittleEndian.PutUint32(buffer[start:], uint32(len(buffer)-start-frameHeaderBytes))
	return buffer
}

// Reader splits a stream into frames without copying them.
type Reader struct {
	source     io.Reader
	buffer     []byte
	start, end int // the unread bytes of buffer
}

// NewReader returns a Reader of source.
func NewReader(source io.Reader) *Reader {
	return &Reader{source: source, buffer: make([]byte, initialReadBufferBytes)}
}

// WaitForFrame blocks until NextFrame has a frame. It invalidates the frames returned before.
func (r *Reader) WaitForFrame() error {
	for {
		size := r.getNextFrameSize()
		if size > MaxFrameBytes {
			return fmt.Errorf("%w: frame of %d bytes exceeds %d", ErrMalformed, size, MaxFrameBytes)
		}
		if size <= r.end-r.start {
			return nil
		}
		unread := r.buffer[r.start:r.end]
		if size > len(r.buffer) || r.end == len(r.buffer) && len(r.buffer) < preferredReadBufferBytes {
			r.buffer = make([]byte, max(size, 2*len(r.buffer)))
			r.start, r.end = 0, copy(r.buffer, unread)
		} else if r.start > 0 {
			r.start, r.end = 0, copy(r.buffer, unread)
		}
		count, err := r.source.Read(r.buffer[r.end:])
		r.end += count
		if count == 0 && err != nil {
			return err
		}
	}
}

// NextFrame returns the body of the next frame if it is completely buffered.
func (r *Reader) NextFrame() ([]byte, bool) {
	size := r.getNextFrameSize()
	if size > r.end-r.start {
		return nil, false
	}
	body := r.buffer[r.start+frameHeaderBytes : r.start+size]
	r.start += size
	return body, true
}

// ReadFrame is WaitForFrame followed by NextFrame.
func (r *Reader) ReadFrame() ([]byte, error) {
	if err := r.WaitForFrame(); err != nil {
		return nil, err
	}
	body, _ := r.NextFrame()
	return body, nil
}

// Read reads unframed bytes, starting with those already buffered.
func (r *Reader) Read(destination []byte) (int, error) {
	if r.start == r.end {
		return r.source.Read(destination)
	}
	count := copy(destination, r.buffer[r.start:r.end])
	r.start += count
	return count, nil
}

// getNextFrameSize includes the header, and returns its size while the header is incomplete.
func (r *Reader) getNextFrameSize() int {
	if r.end-r.start < frameHeaderBytes {
		return frameHeaderBytes
	}
	return frameHeaderBytes + int(binary.LittleEndian.Uint32(r.buffer[r.start:]))
}
