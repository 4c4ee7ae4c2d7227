package message

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
)

// Slices that the Read methods return are valid until ReadBody returns.

// getWireInput returns the rest of the message if the current field has the expected wire type.
func (r *Reader) getWireInput(expected protowire.Type) []byte {
	if r.wireType != expected || r.Offset == failed {
		r.Check(fmt.Errorf("a protobuf field has wire type %d, expected %d", r.wireType, expected))
		return nil
	}
	return r.Data[r.Offset:r.limit]
}

// readLength consumes the length prefix of a field and returns the offset of its end.
func (r *Reader) readLength() int {
	if offset := r.Offset; uint(offset) < uint(r.limit) && r.wireType == protowire.BytesType {
		if length := int(r.Data[offset]); length < 0x80 && offset+length < r.limit {
			r.Offset++
			return offset + 1 + length
		}
	}
	value, length := protowire.ConsumeBytes(r.getWireInput(protowire.BytesType))
	if !r.advance(length - len(value)) {
		return 0
	}
	return r.Offset + len(value)
}

// ReadString reads a string, which may be invalid UTF-8. A JSON value of another type gives its text.
func (r *Reader) ReadString() []byte {
	if !r.IsJSON {
		end := r.readLength()
		if r.Offset == failed {
			return nil
		}
		value := r.Data[r.Offset:end]
		r.Offset = end
		return value
	}
	start := r.Offset
	if r.Peek(start) != '"' {
		extended, next := r.AppendValue(r.arena, start, protocol.MaxDepth-1)
		r.Offset = next
		return bytes.Trim(r.keep(extended), `"`) // AppendValue quotes a number such as NaN.
	}
	value, next := r.ScanString(start)
	r.Offset = next
	if len(value)+2 == next-start {
		return value
	}
	return r.keep(append(r.arena, value...))
}

// keep adopts an extension of the arena and returns the added bytes.
func (r *Reader) keep(extended []byte) []byte {
	added := extended[len(r.arena):]
	r.arena = extended
	return added
}

// ReadBase64 reads a bytes field and returns its base64 text.
func (r *Reader) ReadBase64() []byte {
	value := r.ReadString()
	if r.IsJSON {
		return value
	}
	return r.keep(base64.StdEncoding.AppendEncode(r.arena, value))
}

// ReadID reads a trace or span ID, which OTLP writes in JSON as hex, and returns
// it in lowercase hex. An ID of zeros means that there is none, and is returned empty.
// Generic protobuf encoders write base64 instead, which is converted. Any other text is returned as it is.
func (r *Reader) ReadID() []byte { return r.ConvertID(r.ReadString()) }

// ConvertID is the second half of ReadID, for a string that was read.
func (r *Reader) ConvertID(id []byte) []byte {
	if r.IsJSON {
		if len(id)%2 == 0 && isLowercaseHex(id) && len(bytes.TrimLeft(id, "0")) > 0 {
			return id
		}
		decoded, err := hex.AppendDecode(r.skipped[:0], id)
		if err != nil {
			const spanIDBytes, traceIDBytes = 8, 16
			if decoded, err = base64.StdEncoding.AppendDecode(r.skipped[:0], id); err != nil || len(decoded) != spanIDBytes && len(decoded) != traceIDBytes {
				return id
			}
		}
		id, r.skipped = decoded, decoded
	}
	if len(id) == 0 || id[0] == 0 && len(bytes.TrimLeft(id, "\x00")) == 0 {
		return nil
	}
	return r.keep(appendHex(r.arena, id))
}

var isNotLowercaseHex = func() (table [256]byte) {
	for value := range table {
		if (value < '0' || value > '9') && (value < 'a' || value > 'f') {
			table[value] = 1
		}
	}
	return table
}()

func isLowercaseHex(text []byte) bool {
	var union byte
	for _, character := range text {
		union |= isNotLowercaseHex[character]
	}
	return union == 0
}

// appendHex is hex.AppendEncode, four bytes at a time.
func appendHex(dst, data []byte) []byte {
	const ones = 0x0101010101010101
	for ; len(data) >= 4; data = data[4:] {
		word := uint64(binary.BigEndian.Uint32(data))
		word = (word | word<<16) & 0x0000ffff0000ffff
		word = (word | word<<8) & 0x00ff00ff00ff00ff
		digits := (word | word<<4) & (ones * 0x0f)
		isLetter := (digits + ones*6) >> 4 & ones
		dst = binary.BigEndian.AppendUint64(dst, digits+ones*'0'+isLetter*('a'-'0'-10))
	}
	return hex.AppendEncode(dst, data)
}
