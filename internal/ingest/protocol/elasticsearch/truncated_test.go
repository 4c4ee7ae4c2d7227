package elasticsearch_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/protocol/elasticsearch"
)

func TestTruncatedDocumentIsNotCompletedByTheNext(t *testing.T) {
	for truncated, next := range map[string]string{`{"a":`: `{"b":1}}`, `{"a":[{},`: `{}]}`, `{"a":"}`: `{"}`, `{"a":[{}`: `{}]}`, `{"a":["}`: `{"]}`, `{"}`: `{":1}`} {
		var body, reply strings.Builder
		for _, document := range []string{truncated, next, `{"n":1}{"n":2}`, `{"n":3}`} {
			body.WriteString(`{"index":{}}` + "\n" + document + "\n")
		}
		var bulk elasticsearch.Bulk
		result, err := bulk.Decode([]byte(body.String()), protocol.Options{})
		require.NoError(t, err)
		require.NoError(t, bulk.WriteReply(&reply))
		assert.JSONEq(t, "[400,400,400,201]", gjson.Get(reply.String(), "items.#.*.status").Raw, truncated)
		assert.Equal(t, 1, result.Batch.RowCount, truncated)
		result.Release()
	}
}
