// Package wire holds the framing and the client protocol of the queue's raw streams.
//
// A frame is a little-endian uint32 length followed by a body of unsigned varints and
// length-prefixed byte strings.
package wire

import (
	"encoding/binary"
	"errors"

	"github.com/zorvane/zorvane/internal/platform/varint"
	"github.com/zorvane/zorvane/internal/queue"
)

// ErrMalformed means that a frame or a WAL record could not be decoded.
var ErrMalformed = errors.New("malformed queue message")

// AppendUints appends each value as a varint.
func AppendUints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

// AppendBytes appends a length-prefixed byte string.
func AppendBytes[T string | []byte](buffer []byte, value T) []byte {
	return varint.AppendBytes(buffer, value)
}

// EncodeBool returns 1 for true and 0 for false.
func EncodeBool(value bool) uint64 {
	if value {
		return 1
	}
	return 0
}

// Decoder reads fields in order. After a failure every read returns zero and Finish reports it.
type Decoder struct{ cursor varint.Cursor }

// NewDecoder returns a decoder whose byte strings alias data.
func NewDecoder(data []byte) Decoder { return Decoder{varint.Cursor{Rest: data}} }

// ReadUint reads a varint.
func (d *Decoder) ReadUint() uint64 { return d.cursor.ReadUint64() }

// ReadUint32 reads a varint and truncates it.
func (d *Decoder) ReadUint32() uint32 { return uint32(d.ReadUint()) }

// ReadBool reads a value written with EncodeBool.
func (d *Decoder) ReadBool() bool { return d.ReadUint() != 0 }

// ReadCount reads the length of a list whose elements take at least one byte each.
func (d *Decoder) ReadCount() int { return d.cursor.ReadLength(1) }

// ReadBytes reads a length-prefixed byte string.
func (d *Decoder) ReadBytes() []byte { return d.cursor.ReadBytes() }

// ReadPosition reads an offset and a checksum.
func (d *Decoder) ReadPosition() queue.Position {
	return queue.Position{Offset: d.ReadUint(), Checksum: d.ReadUint()}
}

// IsEmpty reports that no field is left.
func (d *Decoder) IsEmpty() bool { return len(d.cursor.Rest) == 0 }

// Finish returns ErrMalformed if a read failed. Trailing fields are ignored, so that later
// versions can add some.
func (d *Decoder) Finish() error {
	if d.cursor.Failed {
		return ErrMalformed
	}
	return nil
}
