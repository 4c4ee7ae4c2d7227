package exec_test

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/test/knownbugs"
)

// ORDER BY puts a code of only digits before all others, but > compares it with them by bytes. The control gives each code a letter.
func TestKnownBugKeysetPagingSkipsCodes(t *testing.T) {
	t.Parallel()
	codes := []string{"12a4567", "5bc0de1", "9876543", "abcdef0"}
	if knownbugs.IsControl() {
		codes[2] = "987654f"
	}
	file := writeFile(t, generateEvents(len(codes), func(index int) fields { return fields{"revision": codes[index]} }))
	var returned []string
	for last := ""; len(returned) < len(codes); {
		request := plan.Request{SQL: "SELECT revision FROM logs WHERE revision > '" + last + "' ORDER BY revision LIMIT 1"}
		result, _, err := execution{}.run(t, request, []*testFile{file})
		require.NoError(t, err)
		var rows [][]string
		require.NoError(t, json.Unmarshal(result.Rows, &rows))
		if len(rows) == 0 {
			break
		}
		last = rows[0][0]
		returned = append(returned, last)
	}
	knownbugs.ReportResult(t, !slices.Equal(slices.Sorted(slices.Values(returned)), codes), "the pages have %v of %v", returned, codes)
}
