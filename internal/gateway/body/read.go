package body

import (
	"errors"
	"io"
)

// ErrTooLarge means that a body exceeds the limit given to Read or Decompress.
var ErrTooLarge = errors.New("body exceeds its limit")

const (
	// initialCapacity is the most that a request holds before it has sent anything.
	initialCapacity = 32 << 10
	growthFactor    = 4
)

// Read reads at most maxBytes from reader, and charges the buffer's capacity to reservation. declaredLength is the
// Content-Length, or -1. The buffer grows only as bytes arrive, so a slow sender holds memory in proportion to what it has sent.
func Read(reader io.Reader, declaredLength int64, maxBytes int, reservation *Reservation) (*Buffer, error) {
	if declaredLength > int64(maxBytes) {
		return nil, ErrTooLarge
	}
	finalCapacity := maxBytes + 1
	if declaredLength >= 0 {
		finalCapacity = int(declaredLength) + 1
	}
	var buffer *Buffer
	for capacity := initialCapacity; ; capacity = cap(buffer.Bytes) / 17 * 16 * growthFactor {
		grown, err := growBuffer(buffer, min(capacity, finalCapacity), reservation)
		if err != nil {
			return nil, err
		}
		buffer = grown
		isComplete, err := fillBuffer(buffer, reader)
		if err == nil && len(buffer.Bytes) >= finalCapacity {
			err = ErrTooLarge
		}
		if err != nil {
			buffer.Release()
			return nil, err
		}
		if isComplete {
			return buffer, nil
		}
	}
}

// growBuffer moves the contents of buffer, which may be nil, to one of the given capacity. It always releases buffer.
func growBuffer(buffer *Buffer, capacity int, reservation *Reservation) (*Buffer, error) {
	defer buffer.Release()
	if err := reservation.Grow(getClassCapacity(getClass(capacity))); err != nil {
		return nil, err
	}
	grown := GetBuffer(capacity)
	grown.Bytes = grown.Bytes[:0:getClassCapacity(getClass(capacity))]
	if buffer != nil {
		grown.Bytes = append(grown.Bytes, buffer.Bytes...)
		reservation.Shrink(cap(buffer.Bytes))
	}
	return grown, nil
}

// fillBuffer appends from reader until buffer is full or reader ends, and reports whether it ended.
func fillBuffer(buffer *Buffer, reader io.Reader) (isComplete bool, err error) {
	for len(buffer.Bytes) < cap(buffer.Bytes) {
		count, err := reader.Read(buffer.Bytes[len(buffer.Bytes):cap(buffer.Bytes)])
		buffer.Bytes = buffer.Bytes[:len(buffer.Bytes)+count]
		if errors.Is(err, io.EOF) {
			return true, nil
		}
		if err != nil {
			return false, err
		}
	}
	return false, nil
}
