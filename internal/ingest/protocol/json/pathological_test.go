package json_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/protocol/json"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

// pathologicalBodies each maximize one kind of state per byte of input.
var pathologicalBodies = []struct {
	name        string
	appendEvent func(body []byte, index int) []byte
}{
	{"empty-events", func(body []byte, _ int) []byte { return append(body, "{}"...) }},
	{"small-numbers", func(body []byte, _ int) []byte { return append(body, `{"a":1,"b":1,"c":1,"d":1}`...) }},
	{"unique-names", func(body []byte, index int) []byte { return fmt.Appendf(body, `{"%x":1}`, index) }},
	{"unique-strings", func(body []byte, index int) []byte { return fmt.Appendf(body, `{"":"%x"}`, index) }},
	{"repeated-names", func(body []byte, index int) []byte { return fmt.Appendf(body, `{"":"%x","":1}`, index) }},
	{"invalid-utf8", func(body []byte, index int) []byte {
		return fmt.Appendf(body, `{"":"%x%s"}`, index, strings.Repeat("\xff", 100))
	}},
}

func generatePathologicalBody(appendEvent func([]byte, int) []byte, size int) (body []byte) {
	for index := 0; len(body) < size-200; index++ {
		body = appendEvent(body, index)
	}
	return body
}

// encodeBody does what a gateway does with a body. A body that exceeds a limit is refused.
func encodeBody(body []byte) {
	if result, err := json.Decode(body, protocol.Options{ReceiptTime: time.Unix(1, 0)}); err == nil {
		batch.AppendRecord(nil, batch.Header{}, result.Batch)
		result.Release()
	}
}

func TestPathologicalBodiesHaveBoundedAllocation(t *testing.T) {
	const bodyBytes = 2 << 20
	for _, test := range pathologicalBodies {
		body, maxExpansion := generatePathologicalBody(test.appendEvent, bodyBytes), 20
		if test.name == "unique-names" {
			maxExpansion = 120 // Each name has a field, a key node and a column, up to batch.MaxBytes.
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		encodeBody(body)
		runtime.ReadMemStats(&after)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(maxExpansion*bodyBytes), test.name)
	}
}

func BenchmarkPathological(b *testing.B) {
	for _, test := range pathologicalBodies {
		b.Run(test.name, func(b *testing.B) {
			body := generatePathologicalBody(test.appendEvent, protocol.MaxBodyBytes)
			b.ReportAllocs()
			for b.Loop() {
				encodeBody(body)
			}
		})
	}
}
