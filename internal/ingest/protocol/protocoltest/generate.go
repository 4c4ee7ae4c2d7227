package protocoltest

import (
	"math"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"pgregory.net/rapid"
)

// texts has names that collide, escapes, and lengths around the largest one-byte varint.
var texts = rapid.OneOf(
	rapid.SampledFrom([]string{"", "a", "a.a", "message", "service.name", "resource.a", "_time", "\"\\\n\x00é😀", `}},{"key":`}),
	rapid.Map(rapid.IntRange(115, 130), func(length int) string { return strings.Repeat("x", length) }))

// FillMessage sets random fields of message, down to remainingDepth levels of messages.
func FillMessage(t *rapid.T, message protoreflect.Message, remainingDepth int) {
	descriptors := message.Descriptor().Fields()
	for index := range descriptors.Len() {
		switch field := descriptors.Get(index); {
		case field.Message() != nil && remainingDepth == 0:
		case field.IsList():
			for range rapid.SampledFrom([]int{1, 2, 0, 1}).Draw(t, "length") {
				list := message.Mutable(field).List()
				list.Append(drawValue(t, field, list.NewElement(), remainingDepth))
			}
		case field.ContainingOneof() != nil && rapid.IntRange(0, index).Draw(t, "alternative") != index:
		case field.Message() != nil || rapid.IntRange(0, 3).Draw(t, "presence") < 3:
			message.Set(field, drawValue(t, field, message.NewField(field), remainingDepth))
		}
	}
}

func drawValue(t *rapid.T, field protoreflect.FieldDescriptor, zero protoreflect.Value, remainingDepth int) protoreflect.Value {
	switch name := string(field.Name()); zero.Interface().(type) {
	case bool:
		return protoreflect.ValueOf(rapid.Bool().Draw(t, name))
	case int32:
		return protoreflect.ValueOf(rapid.Int32().Draw(t, name))
	case uint32:
		return protoreflect.ValueOf(rapid.Uint32().Draw(t, name))
	case int64:
		return protoreflect.ValueOf(rapid.Int64().Draw(t, name))
	case uint64:
		return protoreflect.ValueOf(rapid.OneOf(rapid.Uint64(), rapid.Uint64Range(1e18, 2e18)).Draw(t, name))
	case float64:
		return protoreflect.ValueOf(rapid.OneOf(rapid.Float64(), rapid.SampledFrom([]float64{math.NaN(), math.Inf(-1)})).Draw(t, name))
	case protoreflect.EnumNumber:
		return protoreflect.ValueOfEnum(protoreflect.EnumNumber(rapid.Int32Range(-1, 25).Draw(t, name)))
	case string:
		return protoreflect.ValueOf(texts.Draw(t, name))
	case []byte:
		return protoreflect.ValueOf([]byte(rapid.SampledFrom([]string{"\x00\xe1\x9b~\xc3\xc1\xb1t", "0123456789\xff\xab\xcd\xef\x00\x01", "\x00\x00", "\xfb"}).Draw(t, name)))
	default:
		FillMessage(t, zero.Message(), remainingDepth-1)
		return zero
	}
}

// UnmarshalCanonical decodes body with the protobuf library, and returns the encodings that must give the events of message: the
// library's own, and body unless it repeats a singular field or has an unknown one. It returns none if body is invalid.
func UnmarshalCanonical(body []byte, message proto.Message) (bodies [][]byte) {
	if (proto.UnmarshalOptions{DiscardUnknown: true, RecursionLimit: 100}).Unmarshal(body, message) != nil {
		return nil
	}
	canonical, _ := proto.Marshal(message) // What was unmarshaled can be marshaled.
	if len(canonical) == len(body) {
		return [][]byte{canonical, body}
	}
	return [][]byte{canonical}
}
