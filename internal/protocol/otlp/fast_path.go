package otlp

import (
	"encoding/binary"
	"math"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/zorvane/zorvane/internal/batch"
	"github.com/zorvane/zorvane/internal/protocol"
)

// Nearly every attribute is a key followed by one scalar, written as the SDKs
// write it. The functions in this file recognize that form without the generic
// field loop. They report false for any other input, and the caller rereads it.

const (
	keyTag    = pairKey<<3 | byte(protowire.BytesType)
	valueTag  = pairValue<<3 | byte(protowire.BytesType)
	stringTag = valueString<<3 | byte(protowire.BytesType)
	boolTag   = valueBool<<3 | byte(protowire.VarintType)
	intTag    = valueInt<<3 | byte(protowire.VarintType)
	doubleTag = valueDouble<<3 | byte(protowire.Fixed64Type)
)

// addPlainPair adds the attribute in the bytes of a protobuf KeyValue.
func (d *decoder) addPlainPair(attributes *protocol.Attributes, pair []byte) bool {
	// In a message this short, a byte that equals a length is a one-byte varint.
	if len(pair) < 2 || len(pair) >= 0x80 || pair[0] != keyTag {
		return false
	}
	keyEnd := 2 + int(pair[1])
	if keyEnd+2 > len(pair) || pair[keyEnd] != valueTag || int(pair[keyEnd+1]) != len(pair)-keyEnd-2 {
		return false
	}
	return d.addPlainValue(attributes, pair[2:keyEnd], pair[keyEnd+2:])
}

// addPlainValue adds the value in the bytes of a protobuf AnyValue.
func (d *decoder) addPlainValue(attributes *protocol.Attributes, name, anyValue []byte) bool {
	if len(anyValue) < 2 {
		return false
	}
	tag, payload := anyValue[0], anyValue[1:]
	if tag == doubleTag && len(payload) == 8 {
		setDouble(d.addValue(attributes, name), math.Float64frombits(binary.LittleEndian.Uint64(payload)))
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
	if !d.SkipPrefix(`{"key":`) {
		return false
	}
	name := d.ReadString()
	return d.SkipPrefix(`,"value":`) && d.readPlainJSONValue(attributes, name, true)
}

// readPlainJSONValue reads an AnyValue in compact JSON, and the brace that closes its KeyValue if isInPair.
func (d *decoder) readPlainJSONValue(attributes *protocol.Attributes, name []byte, isInPair bool) bool {
	var number protowire.Number
	switch {
	case d.SkipPrefix(`{"stringValue":`):
		number = valueString
	case d.SkipPrefix(`{"intValue":`):
		number = valueInt
	case d.SkipPrefix(`{"doubleValue":`):
		number = valueDouble
	case d.SkipPrefix(`{"boolValue":`):
		number = valueBool
	default:
		return false
	}
	if first := d.Peek(d.Offset); first == 'n' || first <= ' ' {
		return false
	}
	var scalar batch.Value
	if d.readScalar(number, &scalar); !d.SkipPrefix("}") || isInPair && !d.SkipPrefix("}") {
		return false
	}
	// Copying the whole struct would stall on the stores that readScalar just made.
	value := d.addValue(attributes, name)
	value.Kind, value.Int, value.Float, value.Text = scalar.Kind, scalar.Int, scalar.Float, scalar.Text
	return true
}
