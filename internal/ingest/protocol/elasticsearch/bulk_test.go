package elasticsearch_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/protocol/elasticsearch"
)

const mixedBody = `{"index":{"_id":"a"}}` + "\r\n" + `{"n":1}

{"delete":{"_id":"a"}}
{"create":{"_index":"other"}}
{ }
{"update":{"_id":"a"}}
{"doc":{"n":2}}
{"index":{}}
{"n":
{"index":{}}
{"n":3}{"n":4}
{"index":{}}
{"n":5}
{"index":{}}`

func TestInvalidItemsFailAlone(t *testing.T) {
	bulk := elasticsearch.Bulk{DefaultIndex: "app"}
	result, err := bulk.Decode([]byte(mixedBody), protocol.Options{})
	require.NoError(t, err)
	defer result.Release()
	var stored []map[string]any
	for _, event := range result.Batch.Events() {
		stored = append(stored, event.Fields)
	}
	require.Equal(t, []map[string]any{{"_index": "app", "_id": "a", "n": int64(1)}, {"_index": "other"}, {"_index": "app", "n": int64(5)}}, stored)
	var reply strings.Builder
	require.NoError(t, bulk.WriteReply(&reply))
	require.JSONEq(t, "[true,[201,400,201,400,400,400,201,400]]", gjson.Get(reply.String(), "[errors,items.#.*.status]").Raw)
}

func TestInvalidActionFailsTheRequest(t *testing.T) {
	_, err := new(elasticsearch.Bulk).Decode([]byte("{\"index\":{}}\n{}\n{\"n\":1}\n"), protocol.Options{})
	require.ErrorContains(t, err, "line 3: expected an action")
}

func FuzzEachCreatedItemIsOneEvent(f *testing.F) {
	f.Add(mixedBody)
	f.Fuzz(func(t *testing.T, body string) {
		var bulk elasticsearch.Bulk
		result, err := bulk.Decode([]byte(body), protocol.Options{})
		if err != nil {
			return
		}
		defer result.Release()
		var reply strings.Builder
		require.NoError(t, bulk.WriteReply(&reply))
		require.True(t, json.Valid([]byte(reply.String())))
		require.Equal(t, result.Batch.RowCount, strings.Count(gjson.Get(reply.String(), "items.#.*.status").Raw, "201"))
	})
}
