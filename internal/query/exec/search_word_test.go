package exec_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

// listUnderscoreEvents returns the content of testdata/search-v2.parquet. That is one full row group, clustered by service, so it has
// token, block and column filters.
func listUnderscoreEvents() []batch.Event {
	rows := []fields{
		{"message": "dial: db_connect_timeout after 5_retries"}, {"message": "user_id=7 level=info max_retries = 3 peer_10.1.2.3"},
		{"items": batch.Array(`[{"sku4411":2,"at":{"shelf_row":1,"caf\u00e9":{}}}]`)}, {"code": "E_DISK"},
	}
	return generateEvents(100_000, func(index int) fields {
		row := fields{"message": fmt.Sprintf("filler%d%s", index/32, strings.Repeat(" padding", 30))}
		if index < len(rows) {
			row = rows[index]
		}
		row["service"] = []string{"cart_api", "mail_queue"}[index%2]
		return row
	})
}

func openStoredFile(t *testing.T, path string) *testFile {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	info, err := segment.Verify(data)
	require.NoError(t, err)
	return openFile(t, data, info)
}

func TestSearchFindsWordsBesideUnderscoresAndNamesInArrays(t *testing.T) {
	t.Parallel()
	version2 := openStoredFile(t, "testdata/search-v2.parquet")
	require.True(t, version2.footer.RowGroups[0].HasFilter)
	require.NotNil(t, version2.footer.AppendChunks(nil, 0, "service")[0].Filter)
	for name, file := range map[string]*testFile{"current": mergeFiles(t, writeFile(t, listUnderscoreEvents())), "version 2": version2, "merged version 2": mergeFiles(t, version2)} {
		for predicate, expectedCount := range map[string]int{
			"search('timeout')": 1, "search('connect')": 1, "search('connect_timeout')": 1, "search('DB_connect_timeout')": 1, "search('message:timeout')": 1,
			`search('"timeout after"')`: 1, "search('10.1.2.3')": 1, "search('disk')": 1, "search('queue')": 50_000, "search('-timeout')": 99_999,
			"search('time')": 0, "search('db_timeout')": 0, `search('"connect timeout"')`: 0,

			"search('sku4411')": 1, "search('sku44*')": 1, "search('shelf')": 1, "search('café')": 1, "search('items.at:shelf_row')": 0,

			"search('service:cart')": 0, "search('service:cart_api')": 50_000, "search('user_id=7')": 1, "search('id=7')": 0, "search('id=7 level=info')": 0,
			"search('retries = 3')": 0, "has_token(message, 'timeout')": 0, "has_token(message, 'db_connect_timeout')": 1,

			"service = 'cart_api'": 50_000, "code IN ('E_DISK', 'x')": 1, "contains(message, 'b_connect_t')": 1, "message LIKE '% db_connect_timeout %'": 1,
			"regexp_matches(message, ' db_connect_timeout ')": 1,
		} {
			assert.Equal(t, fmt.Sprintf("[[%d]]", expectedCount), queryRows(t, "SELECT count(*) FROM logs WHERE "+predicate, file), "%s in the %s file", predicate, name)
		}
		_, stats, err := execution{}.run(t, plan.Request{SQL: "SELECT count(*) FROM logs WHERE search('read_timeout')"}, []*testFile{file})
		require.NoError(t, err)
		assert.Equal(t, file == version2, stats.RowGroupsScanned > 0, name)
	}
}
