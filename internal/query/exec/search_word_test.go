package exec_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

// TestSearchFindsWhatAnEventShows finds a member name in a file of version 1.
func TestSearchFindsNamesInArraysAsWholeTokens(t *testing.T) {
	t.Parallel()
	rows := []fields{
		{"message": "error_count=0 db_connect_timeout", "email": "john_doe@example.com"}, {"email": "doe@example.com"},
		{"items": batch.Array(`[{"sku4411":2,"at":{"shelf_row":1}}]`)}, {"items": batch.Array(`[{"caf\u00e9":{},"first\nsecond":1}]`)},
	}
	file := mergeFiles(t, writeFile(t, generateEvents(5000, func(index int) fields {
		if index < len(rows) {
			return rows[index]
		}
		return fields{"items": batch.Array(fmt.Sprintf(`["filler%d%s"]`, index, strings.Repeat(" padding", 30)))}
	})))
	require.True(t, file.footer.RowGroups[0].HasFilter)
	for search, expectedCount := range map[string]int{
		"sku4411": 1, "sku44*": 1, "SHELF_row": 1, "café": 1, "second": 1, "-sku4411": 4999, "items.at:shelf_row": 0,
		"shelf": 0, "error": 0, "-timeout": 5000, "*timeout*": 1, "email:doe@example.com": 1,
	} {
		assert.Equal(t, fmt.Sprintf("[[%d]]", expectedCount), queryRows(t, "SELECT count(*) FROM logs WHERE search('"+search+"')", file), search)
	}
	_, stats, err := execution{}.run(t, plan.Request{SQL: "SELECT count(*) FROM logs WHERE search('absent_name')"}, []*testFile{file})
	require.NoError(t, err)
	assert.Zero(t, stats.RowGroupsScanned)
}
