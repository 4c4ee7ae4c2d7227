package plan

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func measureLiveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // The second empties the pools.
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestFootprintCoversTheHeapOfLargePlans(t *testing.T) {
	joinTerms := func(format, separator string, count int) string {
		terms := make([]string, count)
		for index := range terms {
			terms[index] = fmt.Sprintf(format, index)
		}
		return strings.Join(terms, separator)
	}
	for name, condition := range map[string]string{
		"numbers":             "user IN (" + joinTerms("%d", ",", 20_000) + ")",
		"strings":             "user IN (" + joinTerms("'user-%032d'", ",", 10_000) + ")",
		"comparisons":         joinTerms("f%[1]d > %[1]d", " OR ", 500),
		"patterns":            joinTerms("message LIKE '%%a%d_b%%'", " OR ", 300),
		"regular expressions": joinTerms("regexp_matches(message, '(a|b)+c[0-9a-z]{20}%d')", " OR ", 50),
		"search terms":        "search('" + joinTerms("word%[1]d f%[1]d:value", " OR ", 100) + "')",
		"subquery":            "user IN (SELECT user FROM spans WHERE id IN (" + joinTerms("%d", ",", 20_000) + "))",
	} {
		request := Request{SQL: "SELECT count(*) FROM logs WHERE " + condition}
		previousBytes := measureLiveHeap()
		compiled, err := Compile(request)
		require.NoError(t, err, name)
		heapBytes := measureLiveHeap() - previousBytes
		t.Logf("%s: %d bytes, estimated as %d", name, heapBytes, compiled.Footprint.ByteCount)
		require.GreaterOrEqual(t, compiled.Footprint.ByteCount, heapBytes, name)
		require.Less(t, compiled.Footprint.ByteCount, 10*heapBytes, name)
	}
}
