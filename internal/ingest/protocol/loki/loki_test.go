package loki_test

import (
	stdjson "encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/zorvane/zorvane/internal/ingest/protocol/json"
	"github.com/zorvane/zorvane/internal/ingest/protocol/loki"
	"github.com/zorvane/zorvane/internal/ingest/protocol/protocoltest"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/workload"
)

type fields = map[string]any

type entry struct {
	unixNanos int64
	line      string
	metadata  map[string]string
}

type stream struct {
	labels  map[string]string
	entries []entry
}

func appendField[T string | []byte](dst []byte, number protowire.Number, value T) []byte {
	return protowire.AppendBytes(protowire.AppendTag(dst, number, protowire.BytesType), []byte(value))
}

func appendVarintField(dst []byte, number protowire.Number, value int64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(dst, number, protowire.VarintType), uint64(value))
}

func marshalStream(labels string, entries ...entry) []byte {
	message := appendField(nil, 1, labels)
	for _, entry := range entries {
		timestamp := appendVarintField(appendVarintField(nil, 1, entry.unixNanos/1e9), 2, entry.unixNanos%1e9)
		encoded := appendField(appendField(nil, 1, timestamp), 2, entry.line)
		for _, name := range slices.Sorted(maps.Keys(entry.metadata)) {
			encoded = appendField(encoded, 3, appendField(appendField(nil, 1, name), 2, entry.metadata[name]))
		}
		message = appendField(message, 2, encoded)
	}
	return appendField(nil, 1, appendVarintField(message, 3, 12345))
}

func marshalStreams(t testing.TB, streams []stream) (protobufBody, jsonBody []byte) {
	var jsonStreams []any
	for _, stream := range streams {
		var labels []string
		for _, name := range slices.Sorted(maps.Keys(stream.labels)) {
			labels = append(labels, fmt.Sprintf("%s=%q", name, stream.labels[name]))
		}
		protobufBody = append(protobufBody, marshalStream("{"+strings.Join(labels, ", ")+"}", stream.entries...)...)
		var values []any
		for _, entry := range stream.entries {
			values = append(values, []any{fmt.Sprint(entry.unixNanos), entry.line, entry.metadata})
		}
		jsonStreams = append(jsonStreams, fields{"stream": stream.labels, "values": values})
	}
	jsonBody, err := stdjson.Marshal(fields{"streams": jsonStreams})
	require.NoError(t, err)
	return protobufBody, jsonBody
}

var exampleStreams = []stream{
	{map[string]string{"app": "a \"b\", }\n", "message": "label"}, []entry{
		{1_799_380_800_000_000_001, "first\t", map[string]string{"trace_id": "0a", "app": "metadata"}},
		{0, "", nil},
	}},
	{nil, []entry{{1000, "third", nil}}},
}

func TestFields(t *testing.T) {
	const app = "a \"b\", }\n"
	expected := protocoltest.Decoded{SelfIdentifying: true, Events: []batch.Event{
		{Time: 1_799_380_800_000_000_001, Fields: fields{
			"message": "first\t", "app": app, "labels.message": "label", "trace_id": "0a", "metadata.app": "metadata",
		}},
		{Time: protocoltest.ReceiptNanos, Fields: fields{"message": "", "app": app, "labels.message": "label"}},
		{Time: 1000, Fields: fields{"message": "third"}},
	}}
	protobufBody, jsonBody := marshalStreams(t, exampleStreams)
	protocoltest.CheckDamagedBodies(t, loki.DecodeProtobuf, protobufBody)
	protocoltest.CheckDamagedBodies(t, loki.DecodeJSON, jsonBody)
	require.Equal(t, expected, protocoltest.MustDecode(t, loki.DecodeProtobuf, protobufBody))
	require.Equal(t, expected, protocoltest.MustDecode(t, loki.DecodeJSON, jsonBody))
}

func TestJSONVariations(t *testing.T) {
	body := `{ "streams" : [ { "values" : [ null , [ 2000000000 , "x" ] , null ], "stream" : { "n" : 1, "o" : { "a" : true }, "z" : null } } ] }`
	require.Equal(t, protocoltest.Decoded{Events: []batch.Event{{Time: 2e9, Fields: fields{"message": "x", "n": "1", "o": `{"a":true}`}}}},
		protocoltest.MustDecode(t, loki.DecodeJSON, []byte(body)))
	body = `{"streams":[{"values":[["soon",{"a": NaN}],["2027-01-08T04:00:00Z",7,{"loss":NaN}]]}]}`
	require.Equal(t, []batch.Event{
		{Time: protocoltest.ReceiptNanos, Fields: fields{"message": `{"a":"NaN"}`}},
		{Time: 1_799_380_800e9, Fields: fields{"message": "7", "loss": "NaN"}},
	}, protocoltest.MustDecode(t, loki.DecodeJSON, []byte(body)).Events)
	for body, expected := range map[string]string{
		`{"streams":[{"values":[["1"]]}]}`:                 "column 24: an entry must be",
		`{"streams":[{"values":[["1","x",{},4]]}]}`:        "an entry must be",
		`{"streams":[{"stream":{1:"x"}}]}`:                 "expected a quoted key",
		`{"streams":[{"labels":"{}","entries":[]}]}`:       "/api/prom/push",
		`{"streams":[{"stream":[],"values":[["1","x"]]}]}`: "expected '{'",
	} {
		_, err := protocoltest.Decode(t, loki.DecodeJSON, []byte(body))
		require.ErrorContains(t, err, expected)
	}
}

func TestRecentJSONTimeMayHaveAnyUnit(t *testing.T) {
	const seconds = protocoltest.ReceiptNanos/1_000_000_000 - 60
	for text, expected := range map[string]int64{
		fmt.Sprintf(`"%d"`, seconds):       seconds * 1e9,
		fmt.Sprintf(`"%d123"`, seconds):    seconds*1e9 + 123e6,
		fmt.Sprintf(`%d123`, seconds):      seconds*1e9 + 123e6,
		fmt.Sprintf(`"%d123456"`, seconds): seconds*1e9 + 123456e3,
		`"1000"`:                           1000,
		`"1970-01-01T00:00:01.7Z"`:         1.7e9,
	} {
		decoded := protocoltest.MustDecode(t, loki.DecodeJSON, []byte(`{"streams":[{"values":[[ `+text+` ,"x"]]}]}`))
		require.Equal(t, expected, decoded.Events[0].Time, text)
	}
}

func TestStreamWithMisspeltValuesIsRejected(t *testing.T) {
	for _, streams := range []string{
		`{"stream":{"a":"b"},"value":[["1","x"]]}`,
		`{"value":[["1","x"]],"stream":{"a":"b"},"hash":1}`,
		`{"values":[["1","x"]]},{"v\u0061lue":[["1","\n"]]}`,
	} {
		_, err := protocoltest.Decode(t, loki.DecodeJSON, []byte(`{"streams":[`+streams+`]}`))
		require.ErrorContains(t, err, `unknown members ["value"`, streams)
		require.Equal(t, http.StatusBadRequest, apierror.From(err).Class.HTTPStatus())
	}
	body := `{"streams":[{"hash":1,"values":[["1","x"]]},{"stream":{"a":"b"}},{"values":[]}]}`
	require.Len(t, protocoltest.MustDecode(t, loki.DecodeJSON, []byte(body)).Events, 1)
}

func TestLabelSyntax(t *testing.T) {
	for labels, expected := range map[string]fields{
		``:                            {},
		`{a="C:\logs\new"}`:           {"a": `C:\logs\new`},
		` { } `:                       {},
		`{a="1",b_2 = "\\\u00e9" , }`: {"a": "1", "b_2": `\é`},
		`{"k8s pod"="", a="1",a="2"}`: {"k8s pod": "", "a": batch.Array(`["1","2"]`)},
	} {
		expected["message"] = "x"
		require.Equal(t, expected, protocoltest.MustDecode(t, loki.DecodeProtobuf, marshalStream(labels, entry{line: "x"})).Events[0].Fields)
	}
	for _, labels := range []string{`{`, `a="1"`, `{a=1}`, `{a="1"`, `{a="1" b="2"}`, `{a!="1"}`, `{="1"}`, `{a="say "hi""}`, `{a="1\`, `{a="1"}x`} {
		require.Equal(t, fields{"labels": labels, "message": "x"}, protocoltest.MustDecode(t, loki.DecodeProtobuf, marshalStream(labels, entry{line: "x"})).Events[0].Fields)
	}
}

func FuzzDecode(f *testing.F) {
	protobufBody, jsonBody := marshalStreams(f, exampleStreams)
	f.Add(protobufBody)
	f.Add(jsonBody)
	f.Fuzz(func(t *testing.T, body []byte) {
		_, _ = protocoltest.Decode(t, loki.DecodeProtobuf, body)
		_, _ = protocoltest.Decode(t, loki.DecodeJSON, body)
	})
}

func formatValues(values fields) map[string]string {
	formatted := map[string]string{}
	for name, value := range values {
		formatted[name] = fmt.Sprint(value)
	}
	return formatted
}

// BenchmarkDecode sends the resource fields of reference logs as labels and the others as metadata.
func BenchmarkDecode(b *testing.B) {
	var ndjsonBodies, protobufBodies, jsonBodies [][]byte
	generator := workload.NewGenerator(workload.Config{Seed: 1})
	for i := range 100 {
		ndjsonBodies = append(ndjsonBodies, generator.AppendEvents(nil, tenant.Logs, workload.RequestEventCount))
		labels, groups := protocoltest.GroupEvents(protocoltest.MustDecode(b, json.Decode, ndjsonBodies[i]).Events, workload.ResourceNames...)
		streams := make([]stream, len(groups))
		for j, group := range groups {
			streams[j].labels = formatValues(labels[j])
			for _, event := range group {
				metadata := formatValues(event.Fields)
				streams[j].entries = append(streams[j].entries, entry{event.Time, metadata["message"], metadata})
				delete(metadata, "message")
			}
		}
		protobufBody, jsonBody := marshalStreams(b, streams)
		protobufBodies, jsonBodies = append(protobufBodies, protobufBody), append(jsonBodies, jsonBody)
	}
	b.Run("ndjson", func(b *testing.B) { protocoltest.Benchmark(b, json.Decode, ndjsonBodies) })
	b.Run("compressed-ndjson", func(b *testing.B) { protocoltest.BenchmarkGzip(b, json.Decode, ndjsonBodies) })
	b.Run("protobuf", func(b *testing.B) { protocoltest.Benchmark(b, loki.DecodeProtobuf, protobufBodies) })
	b.Run("compressed-protobuf", func(b *testing.B) { protocoltest.BenchmarkSnappy(b, loki.DecodeProtobuf, protobufBodies) })
	b.Run("json", func(b *testing.B) { protocoltest.Benchmark(b, loki.DecodeJSON, jsonBodies) })
	b.Run("compressed-json", func(b *testing.B) { protocoltest.BenchmarkGzip(b, loki.DecodeJSON, jsonBodies) })
}
