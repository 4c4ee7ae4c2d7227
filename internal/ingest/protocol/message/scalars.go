package message

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/big"
	"regexp"
	"strconv"

	"github.com/tidwall/gjson"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/zorvane/zorvane/internal/ingest/protocol/eventtime"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

// The methods that read into a batch.Value, which must be zero, keep a JSON value that does not fit its type as a string.

// ReadBoolValue reads a bool.
func (r *Reader) ReadBoolValue(value *batch.Value) {
	if !r.IsJSON {
		*value = batch.BoolValue(r.ReadVarint() != 0)
	} else if text := r.ReadString(); string(text) == "true" || string(text) == "false" {
		*value = batch.BoolValue(text[0] == 't')
	} else {
		value.Kind, value.Text = batch.KindString, text
	}
}

// ReadIntValue reads an int64.
func (r *Reader) ReadIntValue(value *batch.Value) {
	if !r.IsJSON {
		value.Kind, value.Int = batch.KindInt, r.ReadVarint()
	} else if integer, text, isInteger := r.readIntegerOrText(); isInteger {
		value.Kind, value.Int = batch.KindInt, integer
	} else {
		value.Kind, value.Text = batch.KindString, text
	}
}

// ReadDoubleValue reads a double.
func (r *Reader) ReadDoubleValue(value *batch.Value) {
	if !r.IsJSON {
		SetDouble(value, math.Float64frombits(r.readFixed64()))
		return
	}
	if r.Peek(r.Offset)-'0' <= 9 {
		if kind, valueBits, next := r.ScanNumber(r.Offset); kind == batch.KindFloat {
			value.Kind, value.Float, r.Offset = kind, math.Float64frombits(valueBits), next
			return
		}
	}
	text := r.ReadString()
	if float, err := strconv.ParseFloat(string(text), 64); err == nil {
		SetDouble(value, float)
	} else {
		value.Kind, value.Text = batch.KindString, text
	}
}

// SetDouble stores a float that is not finite as its string in the protobuf JSON mapping.
func SetDouble(value *batch.Value, float float64) {
	switch {
	case math.IsNaN(float):
		value.Kind, value.Text = batch.KindString, []byte("NaN")
	case math.IsInf(float, 1):
		value.Kind, value.Text = batch.KindString, []byte("Infinity")
	case math.IsInf(float, -1):
		value.Kind, value.Text = batch.KindString, []byte("-Infinity")
	default:
		value.Kind, value.Float = batch.KindFloat, float
	}
}

// ReadTime reads a fixed64 of Unix nanoseconds, or in JSON any other timestamp. The result is 0 for a value that is not a time.
func (r *Reader) ReadTime(parser *eventtime.Parser) (unixNanos int64) {
	if !r.IsJSON {
		return max(int64(r.readFixed64()), 0)
	}
	unixNanos, text, isTime := r.readIntegerOrText()
	if bytes.HasPrefix(text, []byte("{")) { // Some versions of the JavaScript SDK write the two halves of a 64-bit integer.
		unixNanos, isTime = gjson.GetBytes(text, "high").Int()<<32|int64(uint32(gjson.GetBytes(text, "low").Int())), true
	} else if !isTime {
		unixNanos, isTime = parser.ParseValue(text)
	}
	if !isTime {
		return 0
	}
	return max(unixNanos, 0)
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

func (r *Reader) readFixed64() uint64 {
	value, length := protowire.ConsumeFixed64(r.getWireInput(protowire.Fixed64Type))
	r.advance(length)
	return value
}

func (r *Reader) readJSONInteger() int64 {
	start := r.Offset
	integer, text, isInteger := r.readIntegerOrText()
	if !isInteger {
		r.Offset = r.Fail(start, fmt.Errorf("expected a 64-bit integer, found %.40q", text))
	}
	return integer
}

// decimalPattern bounds the digits and the exponent, and with them the cost of exact arithmetic.
var decimalPattern = regexp.MustCompile(`^-?\d{1,40}(\.\d{1,40})?([eE][-+]?0*\d{1,2})?$`)

// readIntegerOrText reads any JSON value. It returns an int64 in any notation, quoted or not, or else the text.
func (r *Reader) readIntegerOrText() (integer int64, text []byte, isInteger bool) {
	start, quoteLength := r.Offset, 0
	if r.Peek(start) == '"' {
		if value, ok := parseQuotedNanos(r.Data[start:]); ok {
			r.Offset += quotedNanosLength
			return value, nil, true
		}
		quoteLength = 1
	}
	if r.Peek(start+quoteLength)-'1' < 9 {
		const maxSafeDigits = 18
		end := start + quoteLength
		for ; r.Peek(end)-'0' <= 9 && end-start < maxSafeDigits; end++ {
			integer = integer*10 + int64(r.Data[end]-'0')
		}
		if next := r.Peek(end); quoteLength == 1 && next == '"' || quoteLength == 0 && (next == ',' || next == '}') {
			r.Offset = end + quoteLength
			return integer, nil, true
		}
	}
	text = r.ReadString()
	if integer, err := strconv.ParseInt(string(text), 10, 64); err == nil {
		return integer, nil, true
	}
	if decimalPattern.Match(text) {
		if exact, ok := new(big.Rat).SetString(string(text)); ok && exact.IsInt() && exact.Num().IsInt64() {
			return exact.Num().Int64(), nil, true
		}
	}
	return 0, text, false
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
