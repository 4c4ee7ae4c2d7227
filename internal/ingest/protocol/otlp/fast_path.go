package otlp

import (
	"encoding/binary"
	"math"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/protocol/message"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

// Nearly every attribute is a key followed by one scalar, written as the SDKs
// write it. The functions in this file recognize that form without the generic
// field loop. They report false for any other input, and the caller rereads it.

const (
	stringTag = valueString<<3 | byte(protowire.BytesType)
	boolTag   = valueBool<<3 | byte(protowire.VarintType)
	intTag    = valueInt<<3 | byte(protowire.VarintType)
	doubleTag = valueDouble<<3 | byte(protowire.Fixed64Type)
)

// addPlainPair adds the attribute in the bytes of a protobuf KeyValue.
func (d *decoder) addPlainPair(attributes *protocol.Attributes, pair []byte) bool {
	name, anyValue, ok := message.SplitShortPair(pair)
	return ok && d.addPlainValue(attributes, name, anyValue)
}

// readAttributes reads the current field of parent, a KeyValue, and the plain ones of the same field that follow it.
func (d *decoder) readAttributes(parent *message.Message, attributes *protocol.Attributes) {
	d.readAttribute(attributes)
	for d.IsJSON {
		start := d.Offset
		if d.Peek(start) != ',' {
			return
		}
		if d.Offset++; !d.readPlainJSONPair(attributes) {
			d.Rewind(start)
			return
		}
	}
	for {
		pair, ok := d.PeekShortField(parent, parent.Number)
		if !ok || !d.addPlainPair(attributes, pair) || d.HasFailed() {
			return
		}
		d.Offset += message.ShortFieldOverhead + len(pair)
	}
}

// addPlainValue adds the value in the bytes of a protobuf AnyValue.
func (d *decoder) addPlainValue(attributes *protocol.Attributes, name, anyValue []byte) bool {
	if len(anyValue) < 2 {
		return false
	}
	tag, payload := anyValue[0], anyValue[1:]
	if tag == doubleTag && len(payload) == 8 {
		message.SetDouble(d.addValue(attributes, name), math.Float64frombits(binary.LittleEndian.Uint64(payload)))
		return true
	}
	number, length := binary.Uvarint(payload)
	switch {
	case tag == stringTag && length > 0 && number == uint64(len(payload)-length):
		value := d.addValue(attributes, name)
		value.Kind, value.Text = batch.KindString, payload[length:]
	case tag == intTag && length == len(payload):
		value := d.addValue(attributes, name)
		value.Kind, value.Int = batch.KindInt, int64(number)
	case tag == boolTag && length == len(payload):
		value := d.addValue(attributes, name)
		value.Kind, value.Int = batch.KindBool, int64(min(number, 1))
	default:
		return false
	}
	return true
}

// readPlainJSONPair reads a KeyValue in compact JSON.
func (d *decoder) readPlainJSONPair(attributes *protocol.Attributes) bool {
	const opening, separator = `{"key":"`, `,"value":`
	if input := d.getInput(); len(input) < len(opening) || string(input[:len(opening)]) != opening {
		return false
	}
	d.Offset += len(opening) - 1
	name := d.ReadString()
	if input := d.getInput(); len(input) < len(separator) || string(input[:len(separator)]) != separator {
		return false
	}
	d.Offset += len(separator)
	return d.readPlainJSONValue(attributes, name, true)
}

// getInput returns the unread input, which is empty after an error. Its comparisons with constants compile to word loads.
func (d *decoder) getInput() []byte {
	return d.Data[min(uint(d.Offset), uint(len(d.Data))):]
}

// readPlainJSONValue reads an AnyValue in compact JSON, and the brace that closes its KeyValue if isInPair.
func (d *decoder) readPlainJSONValue(attributes *protocol.Attributes, name []byte, isInPair bool) bool {
	const stringKey, intKey, doubleKey, boolKey = `{"stringValue":`, `{"intValue":`, `{"doubleValue":`, `{"boolValue":`
	var number protowire.Number
	switch input := d.getInput(); {
	case len(input) < len(stringKey):
		return false
	case string(input[:len(stringKey)]) == stringKey:
		number, d.Offset = valueString, d.Offset+len(stringKey)
	case string(input[:len(intKey)]) == intKey:
		number, d.Offset = valueInt, d.Offset+len(intKey)
	case string(input[:len(doubleKey)]) == doubleKey:
		number, d.Offset = valueDouble, d.Offset+len(doubleKey)
	case string(input[:len(boolKey)]) == boolKey:
		number, d.Offset = valueBool, d.Offset+len(boolKey)
	default:
		return false
	}
	if first := d.Peek(d.Offset); first == 'n' || first <= ' ' {
		return false
	}
	var scalar batch.Value
	if d.readScalar(number, &scalar); d.Peek(d.Offset) != '}' || isInPair && d.Peek(d.Offset+1) != '}' {
		return false
	}
	if d.Offset++; isInPair {
		d.Offset++
	}
	// Copying the whole struct would stall on the stores that readScalar just made.
	value := d.addValue(attributes, name)
	value.Kind, value.Int, value.Float, value.Text = scalar.Kind, scalar.Int, scalar.Float, scalar.Text
	return true
}
