// Package message is a pull reader for protobuf messages in the wire format or
// in the JSON mapping. A decoder written against it serves both encodings and
// builds no intermediate messages.
package message

import (
	"errors"
	"fmt"
	"strings"
	"unicode"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/protocol/jsonscan"
)

const (
	failed = jsonscan.Failed
	// maxSkipDepth is the limit of encoding/json and of protobuf decoders, so it covers what an agent can forward.
	maxSkipDepth = 10_000
)

// Field describes a field that a decoder reads.
type Field struct {
	Number protowire.Number
	// Name is the lowerCamelCase JSON name.
	Name       string
	IsRepeated bool
}

// Schema lists the fields of a message type that a decoder reads, in their expected order.
type Schema struct{ fields []schemaField }

type schemaField struct {
	Field
	// literal is the quoted name and its colon.
	literal, snakeCaseName string
}

// NewSchema returns the schema with the given fields.
func NewSchema(fields []Field) *Schema {
	schema := &Schema{}
	for _, field := range fields {
		var snakeCaseName strings.Builder
		for _, character := range field.Name {
			if unicode.IsUpper(character) {
				snakeCaseName.WriteByte('_')
			}
			snakeCaseName.WriteRune(unicode.ToLower(character))
		}
		schema.fields = append(schema.fields, schemaField{field, `"` + field.Name + `":`, snakeCaseName.String()})
	}
	return schema
}

// Message is the position within one message.
type Message struct {
	// Number is the current field. It is 0, or not in the schema, for an unknown one.
	Number protowire.Number

	// The wire format uses end, and JSON the rest.
	end       int
	schema    *Schema
	nextIndex int
	isStarted bool
	isInArray bool

	hasUnknownMember bool
}

// Reader reads one request body. After Next returns true, the caller consumes
// the value with exactly one call: a Read method, Skip, or Open and a Next loop.
// After the first error, Next returns false and reads return zero values.
type Reader struct {
	jsonscan.Scanner
	IsJSON bool
	// Offset is the position in Data, or jsonscan.Failed.
	Offset int
	// UnknownKey is the name of the current JSON member if the schema lacks it. It is valid until the value is consumed.
	UnknownKey []byte

	// limit is the end of the current message, and wireType the type of its current field.
	limit    int
	wireType protowire.Type
	// arena holds the decoded strings of the whole body.
	arena   []byte
	skipped []byte
}

// ReadBody calls readField for each field of the message in body, and returns
// the first error as an *apierror.Error. Concatenated JSON messages are read as one.
// The first field of schema holds the records, and is the only one in protobuf.
func (r *Reader) ReadBody(body []byte, schema *Schema, readField func(protowire.Number)) error {
	r.Reset(body)
	defer func() {
		r.Reset(nil)
		r.UnknownKey = nil
	}()
	r.Offset, r.arena = 0, r.arena[:0]
	if !r.IsJSON {
		var envelope Envelope
		for message := (Message{end: len(body)}); r.Next(&message); {
			if message.Number != schema.fields[0].Number {
				r.SkipUnknown(&envelope, message.Number)
				continue
			}
			envelope.HasElements = true
			readField(message.Number)
		}
		r.CheckEnvelope(&envelope, schema.fields[0].Name)
		if offset, cause := r.Cause(); cause != nil {
			return protocol.NewError(protocol.CodeInvalidProtobuf, fmt.Sprintf("byte %d", offset), cause)
		}
		return nil
	}
	for r.Offset = r.SkipPreamble(0); r.Offset != failed && r.Offset < len(body); r.Offset = r.SkipPreamble(r.Offset) {
		var message Message
		start, hasFields := r.Offset, false
		for r.Open(&message, schema); r.Next(&message); hasFields = true {
			readField(message.Number)
		}
		// Such a body is in another format, and a success would drop its events.
		if hasFields && message.nextIndex == 0 && !r.HasFailed() {
			r.Offset = r.Fail(start, fmt.Errorf("the object has no member %q; send plain JSON events to /v1/ingest/{table}", schema.fields[0].Name))
		}
	}
	return r.Err()
}

// Check records err, unless it is nil, at the current position.
func (r *Reader) Check(err error) {
	if err != nil {
		r.Offset = r.Fail(r.Offset, err)
	}
}

// HasFailed reports whether an error has been recorded.
func (r *Reader) HasFailed() bool { return r.Offset == failed }

// Rewind returns to an earlier Offset in the current message, unless an error has been recorded.
func (r *Reader) Rewind(offset int) {
	if !r.HasFailed() {
		r.Offset = offset
	}
}

// Open starts reading the current value as a message. Only JSON needs the
// schema. message must be zero and declared outside the loop: a loop variable
// is copied in each iteration, which stalls on store forwarding.
func (r *Reader) Open(message *Message, schema *Schema) {
	if message.schema = schema; !r.IsJSON {
		message.end = r.readLength()
	}
}

// Next advances to the next field of message, or to the next element of a
// repeated field. It skips JSON nulls.
func (r *Reader) Next(message *Message) bool {
	if r.IsJSON {
		return r.nextJSON(message)
	}
	if uint(r.Offset) >= uint(message.end) {
		return false
	}
	r.limit = message.end
	if tag := r.Data[r.Offset]; tag >= 8 && tag < 0x80 {
		message.Number, r.wireType = protowire.Number(tag>>3), protowire.Type(tag&7)
		r.Offset++
		return true
	}
	var length int
	message.Number, r.wireType, length = protowire.ConsumeTag(r.Data[r.Offset:r.limit])
	return r.advance(length)
}

// PeekShortField returns the value of the next field of a protobuf message if it has the one-byte tag of a length-delimited
// field and a one-byte length. The caller consumes it by adding ShortFieldOverhead and its length to Offset.
func (r *Reader) PeekShortField(message *Message, number protowire.Number) (value []byte, ok bool) {
	if uint(r.Offset) < uint(message.end) {
		if rest := r.Data[r.Offset:message.end]; len(rest) >= ShortFieldOverhead && rest[0] == byte(number<<3)|byte(protowire.BytesType) {
			if end := ShortFieldOverhead + int(rest[1]); rest[1] < 0x80 && end <= len(rest) {
				return rest[ShortFieldOverhead:end], true
			}
		}
	}
	return nil, false
}

// ShortFieldOverhead is the size of a one-byte tag and a one-byte length.
const ShortFieldOverhead = 2

// SplitShortPair returns the two fields of a message of under 128 bytes that consists of the length-delimited fields 1 and 2.
func SplitShortPair(pair []byte) (first, second []byte, ok bool) {
	const firstTag, secondTag = 1<<3 | byte(protowire.BytesType), 2<<3 | byte(protowire.BytesType)
	// In a message this short, a byte that equals a length is a one-byte varint.
	if len(pair) < 2 || len(pair) >= 0x80 || pair[0] != firstTag {
		return nil, nil, false
	}
	end := 2 + int(pair[1])
	if end+2 > len(pair) || pair[end] != secondTag || int(pair[end+1]) != len(pair)-end-2 {
		return nil, nil, false
	}
	return pair[2:end], pair[end+2:], true
}

var errMalformed = errors.New("truncated or malformed protobuf field")

// advance consumes the length that a protowire function returned.
func (r *Reader) advance(length int) bool {
	if length < 0 {
		r.Check(errMalformed)
		return false
	}
	r.Offset += length
	return true
}

func (r *Reader) nextJSON(message *Message) bool {
	for {
		var hasNext bool
		if message.isInArray {
			if r.Offset, message.isInArray = r.ScanSeparator(r.Offset, ']'); message.isInArray {
				return true
			}
		}
		switch next := r.Peek(r.Offset); {
		case message.isStarted && next == '}':
			r.Offset++
			return false
		case message.isStarted && next == ',' || !message.isStarted && next == '{' && r.Peek(r.Offset+1) == '"':
			r.Offset, hasNext = r.SkipSpace(r.Offset+1), true
		case message.isStarted:
			r.Offset, hasNext = r.ScanSeparator(r.Offset, '}')
		default:
			r.Offset, hasNext = r.ScanOpening(r.Offset, '{')
		}
		if message.isStarted = true; !hasNext {
			return false
		}
		field := r.readKey(message)
		message.Number, r.Offset = field.Number, r.SkipSpace(r.Offset)
		switch {
		case r.IsNull(r.Offset):
			r.Offset = r.ScanLiteral(r.Offset)
		case !field.IsRepeated:
			return r.Offset != failed
		default:
			if r.Offset, message.isInArray = r.ScanOpening(r.Offset, '['); message.isInArray {
				return true
			}
		}
	}
}

var unknownField Field

// readKey first compares the input with the fields after the previous one.
func (r *Reader) readKey(message *Message) *Field {
	fields, firstLetter := message.schema.fields, r.Peek(r.Offset+1)
	for i := message.nextIndex; i < len(fields); i++ {
		if field := &fields[i]; field.literal[1] == firstLetter && r.HasPrefix(r.Offset, field.literal) {
			message.nextIndex, r.Offset = i+1, r.Offset+len(field.literal)
			return &field.Field
		}
	}
	var key []byte
	key, r.Offset = r.ScanKey(r.Offset)
	for i := range fields {
		if field := &fields[i]; field.Name == string(key) || field.snakeCaseName == string(key) {
			message.nextIndex = i + 1
			return &field.Field
		}
	}
	r.UnknownKey, message.hasUnknownMember = key, true
	return &unknownField
}

// Skip consumes the current value, which belongs to field number.
func (r *Reader) Skip(number protowire.Number) {
	if r.IsJSON {
		r.skipped, r.Offset = r.AppendValue(r.skipped[:0], r.Offset, maxSkipDepth)
	} else if r.Offset != failed {
		r.advance(protowire.ConsumeFieldValue(number, r.wireType, r.Data[r.Offset:r.limit]))
	}
}

// ReadWithHeader reads the current value as a message with a header field that
// applies to the elements of another field. It calls readHeader first, wherever the header is.
func (r *Reader) ReadWithHeader(schema *Schema, headerNumber protowire.Number, readHeader func(), readField func(protowire.Number)) {
	var message Message
	r.Open(&message, schema)
	start := r.Offset
	lookahead := message
	for isFirst := true; r.Next(&lookahead); isFirst = false {
		if lookahead.Number != headerNumber {
			r.Skip(lookahead.Number)
			continue
		}
		if readHeader(); isFirst {
			message, start = lookahead, r.Offset
		}
		if r.IsJSON {
			break // Skipping JSON costs as much as reading it, and a key occurs once.
		}
	}
	for r.Rewind(start); r.Next(&message); {
		if message.Number == headerNumber {
			r.Skip(headerNumber)
		} else {
			readField(message.Number)
		}
	}
}
