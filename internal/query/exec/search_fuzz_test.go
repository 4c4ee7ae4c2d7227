package exec_test

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/exec"
	"github.com/zorvane/zorvane/internal/query/plan"
)

func FuzzSearchIsIndependentOfIndexes(f *testing.F) {
	for _, search := range slices.Concat(pastedLines, slices.Sorted(maps.Keys(expectedSearchResults))) {
		f.Add(search)
	}
	fresh := writeFile(f, listSearchedEvents())
	compact := mergeFiles(f, fresh)
	f.Fuzz(func(t *testing.T, search string) {
		request := plan.Request{SQL: "SELECT id, count(*) FROM logs WHERE search('" + strings.ReplaceAll(search, "'", "''") + "') GROUP BY 1"}
		if _, err := plan.Compile(request); err != nil {
			return
		}
		expected, _, err := execution{options: exec.Options{DisableIndexes: true}}.run(t, request, []*testFile{fresh})
		require.NoError(t, err)
		require.Equal(t, string(expected.Rows), queryRows(t, request.SQL, compact))
	})
}
