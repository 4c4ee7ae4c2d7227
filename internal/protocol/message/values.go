package message

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"strconv"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/zorvane/zorvane/internal/batch"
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

// ReadString reads a string, which may be invalid UTF-8.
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
		r.Offset = r.FailExpected(start, "a string")
		return nil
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
func (r *Reader) ReadID() []byte {
	start := r.Offset
	return r.ConvertID(start, r.ReadString())
}

// ConvertID is the second half of ReadID, for the string that was read at offset start.
func (r *Reader) ConvertID(start int, id []byte) []byte {
	if r.IsJSON {
		if len(id)%2 == 0 && isLowercaseHex(id) && len(bytes.TrimLeft(id, "0")) > 0 {
			return id
		}
		decoded, err := hex.AppendDecode(r.skipped[:0], id)
		if err != nil {
			r.Offset = r.Fail(start, fmt.Errorf("expected a hexadecimal ID, found %.40q", id))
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

// ReadBool reads a bool.
func (r *Reader) ReadBool() bool {
	if !r.IsJSON {
		return r.ReadVarint() != 0
	}
	first := r.Peek(r.Offset)
	if first != 't' && first != 'f' {
		r.Offset = r.FailExpected(r.Offset, "true or false")
		return false
	}
	r.Offset = r.ScanLiteral(r.Offset)
	return first == 't'
}

// ReadVarint reads an int64, int32 or uint32.
func (r *Reader) ReadVarint() int64 {
	if r.IsJSON {
		return r.readJSONInteger()
	}
	value, length := protowire.ConsumeVarint(r.getWireInput(protowire.VarintType))
	r.advance(length)
	return int64(value)
}

// ReadEnum reads an enum. JSON may also use a name in values; an unknown name is 0.
func (r *Reader) ReadEnum(values map[string]int32) int64 {
	if r.IsJSON && r.Peek(r.Offset) == '"' && r.Peek(r.Offset+1) >= 'A' {
		return int64(values[string(r.ReadString())])
	}
	return r.ReadVarint()
}

// ReadFixed32 reads a fixed32.
func (r *Reader) ReadFixed32() int64 {
	if r.IsJSON {
		return r.readJSONInteger()
	}
	value, length := protowire.ConsumeFixed32(r.getWireInput(protowire.Fixed32Type))
	r.advance(length)
	return int64(value)
}

// ReadFixed64 reads a fixed64. Values from 2^63 are negative.
func (r *Reader) ReadFixed64() int64 {
	if r.IsJSON {
		return r.readJSONInteger()
	}
	value, length := protowire.ConsumeFixed64(r.getWireInput(protowire.Fixed64Type))
	r.advance(length)
	return int64(value)
}

// ReadDouble reads a double, which may be NaN or infinite.
func (r *Reader) ReadDouble() float64 {
	if !r.IsJSON {
		return math.Float64frombits(uint64(r.ReadFixed64()))
	}
	start := r.Offset
	if r.Peek(start) != '"' {
		if kind, valueBits, next := r.ScanNumber(start); kind == batch.KindFloat {
			r.Offset = next
			return math.Float64frombits(valueBits)
		}
	}
	text := r.readNumberText()
	value, err := strconv.ParseFloat(string(text), 64)
	if err != nil {
		r.Offset = r.Fail(start, fmt.Errorf("expected a 64-bit float, found %.40q", text))
	}
	return value
}

// readNumberText reads a JSON number, or a string that should hold one.
func (r *Reader) readNumberText() []byte {
	start := r.Offset
	if r.Peek(start) == '"' {
		return r.ReadString()
	}
	if _, _, r.Offset = r.ScanNumber(start); r.Offset == failed {
		return nil
	}
	return r.Data[start:r.Offset]
}

// readJSONInteger reads a signed or unsigned 64-bit integer, as a number or a string.
func (r *Reader) readJSONInteger() int64 {
	start, quoteLength := r.Offset, 0
	if r.Peek(start) == '"' {
		if value, ok := parseQuotedNanos(r.Data[start:]); ok {
			r.Offset += quotedNanosLength
			return value
		}
		quoteLength = 1
	}
	if r.Peek(start+quoteLength)-'1' < 9 {
		kind, valueBits, next := r.ScanNumber(start + quoteLength)
		if kind == batch.KindInt && (quoteLength == 0 || r.Peek(next) == '"') {
			r.Offset = next + quoteLength
			return int64(valueBits)
		}
	}
	text := r.readNumberText()
	if value, err := strconv.ParseInt(string(text), 10, 64); err == nil {
		return value
	}
	if value, err := strconv.ParseUint(string(text), 10, 64); err == nil {
		return int64(value)
	}
	if value, err := strconv.ParseFloat(string(text), 64); err == nil && value == math.Trunc(value) && math.Abs(value) < 1<<63 {
		return int64(value)
	}
	r.Offset = r.Fail(start, fmt.Errorf("expected a 64-bit integer, found %.40q", text))
	return 0
}

// quotedNanosLength is the length of a quoted time in Unix nanoseconds from 2001 on.
const quotedNanosLength = len(`"1000000000000000000"`)

// parseQuotedNanos parses a quoted number of 19 digits that starts with 1, eight digits at a time.
func parseQuotedNanos(input []byte) (value int64, ok bool) {
	if len(input) < quotedNanosLength || input[quotedNanosLength-1] != '"' || input[1] != '1' || input[2]-'0' > 9 || input[3]-'0' > 9 {
		return 0, false
	}
	const ones = 0x0101010101010101
	total := 100 + 10*uint64(input[2]-'0') + uint64(input[3]-'0')
	for _, offset := range [...]int{4, 12} {
		digits := binary.LittleEndian.Uint64(input[offset:]) ^ ones*'0'
		if (digits|(digits+ones*6))&(ones*0xf0) != 0 {
			return 0, false
		}
		digits = (digits*10 + digits>>8) & 0x00ff00ff00ff00ff
		digits = (digits*100 + digits>>16) & 0x0000ffff0000ffff
		total = total*1e8 + (digits*10000+digits>>32)&0xffffffff
	}
	return int64(total), true
}
