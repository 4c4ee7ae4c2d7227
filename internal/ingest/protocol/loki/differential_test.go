package loki_test

import (
	stdjson "encoding/json"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/descriptorpb"
	"google.golang.org/protobuf/types/dynamicpb"
	"pgregory.net/rapid"

	"github.com/zorvane/zorvane/internal/ingest/protocol/loki"
	"github.com/zorvane/zorvane/internal/ingest/protocol/protocoltest"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

// pushSchema describes the push request to the protobuf library, whose decoder is the reference.
const pushSchema = `name: "push.proto" syntax: "proto3"
	message_type {name: "Request" field {name: "streams" number: 1 label: LABEL_REPEATED type_name: ".Stream"}}
	message_type {name: "Stream"
		field {name: "labels" number: 1 type: TYPE_STRING}
		field {name: "entries" number: 2 label: LABEL_REPEATED type_name: ".Entry"}
		field {name: "hash" number: 3 type: TYPE_UINT64}}
	message_type {name: "Entry"
		field {name: "timestamp" number: 1 type_name: ".Timestamp"}
		field {name: "line" number: 2 type: TYPE_STRING}
		field {name: "metadata" number: 3 label: LABEL_REPEATED type_name: ".Pair"}}
	message_type {name: "Timestamp" field {name: "seconds" number: 1 type: TYPE_INT64} field {name: "nanos" number: 2 type: TYPE_INT32}}
	message_type {name: "Pair" field {name: "name" number: 1 type: TYPE_STRING} field {name: "value" number: 2 type: TYPE_STRING}}`

// exampleLabels is the one label set that the reference supports. TestLabelSyntax covers the others.
const exampleLabels = `{a="1", message="2"}`

func buildRequestType(t testing.TB) protoreflect.MessageType {
	var schema descriptorpb.FileDescriptorProto
	require.NoError(t, prototext.Unmarshal([]byte(pushSchema), &schema))
	file, err := protodesc.NewFile(&schema, nil)
	require.NoError(t, err)
	return dynamicpb.NewMessageType(file.Messages().ByName("Request"))
}

func getField(message protoreflect.Message, name protoreflect.Name) protoreflect.Value {
	return message.Get(message.Descriptor().Fields().ByName(name))
}

func listMessages(message protoreflect.Message, name protoreflect.Name) (elements []protoreflect.Message) {
	list := getField(message, name).List()
	for index := range list.Len() {
		elements = append(elements, list.Get(index).Message())
	}
	return elements
}

func convertTimestamp(timestamp protoreflect.Message) int64 {
	seconds, nanos := getField(timestamp, "seconds").Int(), getField(timestamp, "nanos").Int()
	if whole := seconds + nanos/1e9; whole < 0 || whole >= math.MaxInt64/int64(time.Second) {
		return 0
	}
	return time.Unix(seconds, nanos).UnixNano()
}

// formatJSONTime avoids the integers that are also recent times in another unit.
func formatJSONTime(unixNanos int64) string {
	for _, unitsPerSecond := range []int64{1, 1e3, 1e6} {
		if seconds := unixNanos / unitsPerSecond; seconds >= 1e9 && seconds < 2e9 {
			return time.Unix(0, unixNanos).UTC().Format(time.RFC3339Nano)
		}
	}
	return protocoltest.FormatValue(unixNanos)
}

func formatAttributes(attributes []protocoltest.Attribute) stdjson.RawMessage {
	array := protocoltest.FormatArray(attributes, func(attribute protocoltest.Attribute) string {
		return protocoltest.FormatValue(attribute.Name) + ":" + protocoltest.FormatValue(attribute.Value)
	})
	return stdjson.RawMessage("{" + array[1:len(array)-1] + "}")
}

// compareWithLibrary checks a protobuf body, and the same request in JSON.
func compareWithLibrary(t require.TestingT, requestType protoreflect.MessageType, body []byte) (isCompared bool) {
	request, expected := requestType.New(), []batch.Event{}
	bodies := protocoltest.UnmarshalCanonical(body, request.Interface())
	var jsonStreams []fields
	for _, stream := range listMessages(request, "streams") {
		if bodies == nil || getField(stream, "labels").String() != exampleLabels {
			return false
		}
		labels := []protocoltest.Attribute{{Name: "a", Value: "1"}, {Name: "message", Value: "2"}}
		var jsonEntries [][]any
		for _, entry := range listMessages(stream, "entries") {
			var metadata []protocoltest.Attribute
			for _, pair := range listMessages(entry, "metadata") {
				metadata = append(metadata, protocoltest.Attribute{Name: getField(pair, "name").String(), Value: getField(pair, "value").String()})
			}
			line, unixNanos := getField(entry, "line").String(), convertTimestamp(getField(entry, "timestamp").Message())
			model := protocoltest.EventModel{"message": {line}}
			model.AddGroup("labels.", labels)
			model.AddGroup("metadata.", metadata)
			expected = append(expected, model.BuildEvent(unixNanos))
			jsonEntries = append(jsonEntries, []any{formatJSONTime(unixNanos), line, formatAttributes(metadata)})
		}
		jsonStreams = append(jsonStreams, fields{"stream": formatAttributes(labels), "values": jsonEntries})
	}
	compact, err := stdjson.Marshal(fields{"streams": jsonStreams})
	require.NoError(t, err)
	protocoltest.CompareEvents(t, expected, loki.DecodeProtobuf, bodies...)
	protocoltest.CompareEvents(t, expected, loki.DecodeJSON, append(protocoltest.RespaceJSON(compact), compact)...)
	return true
}

func TestRandomRequestsMatchProtobufLibrary(t *testing.T) {
	requestType := buildRequestType(t)
	rapid.Check(t, func(t *rapid.T) {
		request := requestType.New()
		protocoltest.FillMessage(t, request, 3)
		for _, stream := range listMessages(request, "streams") {
			stream.Set(stream.Descriptor().Fields().ByName("labels"), protoreflect.ValueOf(exampleLabels))
		}
		body, err := proto.Marshal(request.Interface())
		require.NoError(t, err)
		require.True(t, compareWithLibrary(t, requestType, body))
	})
}

func FuzzDecodeMatchesProtobufLibrary(f *testing.F) {
	requestType := buildRequestType(f)
	for _, stream := range exampleStreams {
		f.Add(marshalStream(exampleLabels, stream.entries...))
	}
	f.Fuzz(func(t *testing.T, body []byte) { compareWithLibrary(t, requestType, body) })
}
