package otlp

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/protocol/message"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

// Field numbers of KeyValue, AnyValue, and ArrayValue or KeyValueList.
const (
	pairKey   = 1
	pairValue = 2

	valueString = 1
	valueBool   = 2
	valueInt    = 3
	valueDouble = 4
	valueArray  = 5
	valueMap    = 6
	valueBytes  = 7
	// valueStringIndex has a meaning only in profiles.
	valueStringIndex = 8

	listValues = 1
)

var (
	pairSchema  = message.NewSchema([]message.Field{{Number: pairKey, Name: "key"}, {Number: pairValue, Name: "value"}})
	listSchema  = message.NewSchema([]message.Field{{Number: listValues, Name: "values", IsRepeated: true}})
	valueSchema = message.NewSchema([]message.Field{
		{Number: valueString, Name: "stringValue"},
		{Number: valueInt, Name: "intValue"},
		{Number: valueDouble, Name: "doubleValue"},
		{Number: valueBool, Name: "boolValue"},
		{Number: valueArray, Name: "arrayValue"},
		{Number: valueMap, Name: "kvlistValue"},
		{Number: valueBytes, Name: "bytesValue"},
		{Number: valueStringIndex, Name: "stringValueStrindex"},
	})

	bodyKey = []byte("message")
)

// key is one component of a flattened name. A key may follow its value in the
// input, so names are joined only after the whole attribute has been read.
type key struct {
	text []byte
	// parentIndex is an index in decoder.keys, or -1.
	parentIndex int
}

// leaf is a value that is not a map.
type leaf struct {
	keyIndex int
	value    batch.Value
}

// readAttribute reads a KeyValue and adds its flattened values to attributes.
func (d *decoder) readAttribute(attributes *protocol.Attributes) {
	start := d.Offset
	if d.IsJSON && d.readPlainJSONPair(attributes) || !d.IsJSON && d.addPlainPair(attributes, d.ReadString()) {
		return
	}
	d.Rewind(start)
	d.flattenPair(-1, protocol.MaxDepth-1)
	d.addLeaves(attributes)
}

// readBody reads the body of a log record as the attribute named message.
func (d *decoder) readBody() {
	start := d.Offset
	if d.IsJSON && d.readPlainJSONValue(&d.body, bodyKey, false) || !d.IsJSON && d.addPlainValue(&d.body, bodyKey, d.ReadString()) {
		return
	}
	d.Rewind(start)
	d.keys = append(d.keys, key{text: bodyKey, parentIndex: -1})
	d.flattenValue(0, protocol.MaxDepth-1)
	d.addLeaves(&d.body)
}

// addValue adds name to attributes and returns the value to fill in.
func (d *decoder) addValue(attributes *protocol.Attributes, name []byte) *batch.Value {
	value, err := attributes.Add(d.sink.Builder, name)
	if err != nil {
		d.Check(err)
		return &batch.Value{}
	}
	return value
}

func (d *decoder) addLeaves(attributes *protocol.Attributes) {
	for i := range d.leaves {
		leaf := &d.leaves[i]
		name := d.keys[0].text
		if leaf.keyIndex != 0 {
			d.name = d.appendName(d.name[:0], leaf.keyIndex)
			name = d.name
		}
		if *d.addValue(attributes, name) = leaf.value; d.HasFailed() {
			break
		}
	}
	clear(d.leaves)
	clear(d.keys)
	d.leaves, d.keys = d.leaves[:0], d.keys[:0]
}

func (d *decoder) appendName(dst []byte, keyIndex int) []byte {
	if parentIndex := d.keys[keyIndex].parentIndex; parentIndex >= 0 {
		dst = append(d.appendName(dst, parentIndex), '.')
	}
	return append(dst, d.keys[keyIndex].text...)
}

func (d *decoder) flattenPair(parentIndex, remainingDepth int) {
	keyIndex, leafCount := len(d.keys), len(d.leaves)
	d.keys = append(d.keys, key{parentIndex: parentIndex})
	var pair message.Message
	for d.Open(&pair, pairSchema); d.Next(&pair); {
		switch pair.Number {
		case pairKey:
			d.keys[keyIndex].text = d.ReadString()
		case pairValue:
			d.flattenValue(keyIndex, remainingDepth)
		default:
			d.Skip(pair.Number)
		}
	}
	if len(d.leaves) == leafCount {
		d.keys[keyIndex].text = nil
		d.keys = d.keys[:keyIndex]
	}
}

func (d *decoder) flattenValue(keyIndex, remainingDepth int) {
	var anyValue message.Message
	startOffset := d.Offset
	for d.Open(&anyValue, valueSchema); d.Next(&anyValue); {
		if anyValue.Number == valueMap && remainingDepth > 0 {
			d.readList(func() { d.flattenPair(keyIndex, remainingDepth-1) })
			continue
		}
		d.leaves = append(d.leaves, leaf{keyIndex: keyIndex})
		value := &d.leaves[len(d.leaves)-1].value
		if anyValue.Number == valueArray && remainingDepth > 0 {
			start := len(d.arrays)
			d.arrays = d.appendArray(d.arrays, remainingDepth)
			value.Kind, value.Text = batch.KindArray, d.arrays[start:]
		} else if !d.readScalar(anyValue.Number, value) {
			d.leaves = d.leaves[:len(d.leaves)-1]
		}
		if len(d.leaves) > batch.MaxFieldsPerEvent {
			d.Check(d.sink.ChargeCache(batch.NameOverheadBytes)) // This bounds the memory of d.leaves.
		}
	}
	if text := d.GetUnknownObject(&anyValue, startOffset); text != nil {
		d.leaves = append(d.leaves, leaf{keyIndex: keyIndex, value: batch.Value{Kind: batch.KindString, Text: text}})
	}
}

// readList calls readElement for each element of an ArrayValue or a KeyValueList.
func (d *decoder) readList(readElement func()) {
	var list message.Message
	for d.Open(&list, listSchema); d.Next(&list); {
		if list.Number == listValues {
			readElement()
		} else {
			d.Skip(list.Number)
		}
	}
}

// readScalar reads a field of an AnyValue into a zero value. It skips an unknown field and returns false.
// An array or a map is passed only at the limit on nesting, and is kept undecoded.
func (d *decoder) readScalar(number protowire.Number, value *batch.Value) bool {
	switch number {
	case valueString:
		value.Kind, value.Text = batch.KindString, d.ReadString()
	case valueBytes:
		value.Kind, value.Text = batch.KindString, d.ReadBase64()
	case valueArray, valueMap:
		value.Kind, value.Text = batch.KindString, d.ReadRaw()
	case valueBool:
		d.ReadBoolValue(value)
	case valueInt:
		d.ReadIntValue(value)
	case valueDouble:
		d.ReadDoubleValue(value)
	default:
		d.Skip(number)
		return false
	}
	return true
}

// closeContainer ends an array or object whose elements are each followed by a comma.
func closeContainer(dst []byte, closing byte) []byte {
	if dst[len(dst)-1] == ',' {
		dst = dst[:len(dst)-1]
	}
	return append(dst, closing)
}

// appendArray reads an ArrayValue and appends it as JSON.
func (d *decoder) appendArray(dst []byte, remainingDepth int) []byte {
	dst = append(dst, '[')
	d.readList(func() { dst = append(d.appendAnyValue(dst, remainingDepth-1), ',') })
	return closeContainer(dst, ']')
}

// appendAnyValue reads an AnyValue and appends it as JSON.
func (d *decoder) appendAnyValue(dst []byte, remainingDepth int) []byte {
	start, startOffset := len(dst), d.Offset
	dst = append(dst, "null"...)
	var anyValue message.Message
	for d.Open(&anyValue, valueSchema); d.Next(&anyValue); {
		switch {
		case anyValue.Number == valueArray && remainingDepth > 0:
			dst = d.appendArray(dst[:start], remainingDepth)
		case anyValue.Number == valueMap && remainingDepth > 0:
			dst = append(dst[:start], '{')
			d.readList(func() { dst = d.appendPair(dst, remainingDepth-1) })
			dst = closeContainer(dst, '}')
		default:
			if value := (batch.Value{}); d.readScalar(anyValue.Number, &value) {
				dst = value.AppendJSON(dst[:start])
			}
		}
	}
	if text := d.GetUnknownObject(&anyValue, startOffset); text != nil {
		return batch.AppendJSONString(dst[:start], text)
	}
	return dst
}

// appendPair reads a KeyValue and appends it as a JSON member and a comma.
func (d *decoder) appendPair(dst []byte, remainingDepth int) []byte {
	var keyText []byte
	start := len(dst)
	dst = append(dst, "null"...)
	var pair message.Message
	for d.Open(&pair, pairSchema); d.Next(&pair); {
		switch pair.Number {
		case pairKey:
			keyText = d.ReadString()
		case pairValue:
			dst = d.appendAnyValue(dst[:start], remainingDepth)
		default:
			d.Skip(pair.Number)
		}
	}
	d.name = append(batch.AppendJSONString(d.name[:0], keyText), ':')
	return append(slices.Insert(dst, start, d.name...), ',')
}
