package loki_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/protocol/loki"
	"github.com/zorvane/zorvane/internal/ingest/protocol/protocoltest"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

func TestNoLabelIsLostOrRefused(t *testing.T) {
	longLabels := `{"` + strings.Repeat("n", batch.MaxNameBytes+1) + `":"b"}`
	for member, expected := range map[string]fields{
		`"labels":{"a":"b"}`:     {"message": "x", "a": "b"},
		`"labels":"{a=\"b\"}"`:   {"message": "x", "a": "b"},
		`"stream":` + longLabels: {"message": "x", "labels._overflow": longLabels},

		`"labels":{"a":"b"},"stream":{"c":"d"}`: {"message": "x", "a": "b", "c": "d"},
		`"stream":{"a":"b"},"labels":{"a":"c"}`: {"message": "x", "a": "b", "labels.a": "c"},
		`"labels": ["a"],"stream":{"c":"d"}`:    {"message": "x", "labels": `["a"]`, "c": "d"},
		`"labels":"{a","stream":{"c":"d"}`:      {"message": "x", "labels": "{a", "c": "d"},
		`"labels":null,"stream":{"c":"d"}`:      {"message": "x", "c": "d"},
	} {
		require.Equal(t, expected, protocoltest.MustDecode(t, loki.DecodeJSON, []byte(`{"streams":[{`+member+`,"values":[["1","x"]]}]}`)).Events[0].Fields)
	}
}

func TestProtobufEntriesInAnUnknownFieldAreRefused(t *testing.T) {
	for _, body := range [][]byte{appendField(nil, 9, "entries"), appendField(nil, 1, appendField(nil, 9, "entries"))} {
		_, err := protocoltest.Decode(t, loki.DecodeProtobuf, body)
		require.ErrorContains(t, err, `unknown members ["field 9"]`)
	}
	require.Empty(t, protocoltest.MustDecode(t, loki.DecodeProtobuf, marshalStream("{}")).Events)
}
