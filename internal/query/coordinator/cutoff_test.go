package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/coordinator/coordinatortest"
)

// A computed filter that every event passes prevents the cutoff.
func TestCutoffDoesNotChangeLargePages(t *testing.T) {
	t.Parallel()
	const eventCount = 2*mediumFile + tinyFile
	storage, _ := createStorage(t, mediumFile, tinyFile, mediumFile)
	cluster := coordinatortest.NewCluster(storage, 3, defaultConfig)
	for _, order := range []string{
		"duration LIMIT 2000", "duration DESC, service LIMIT 3 OFFSET 2500", "padding DESC LIMIT 2100", "service LIMIT 2000",
		"absent LIMIT 2000", "absent NULLS FIRST, sequence LIMIT 2000", "_time LIMIT 2005", "_time DESC LIMIT 10 OFFSET 5995",
	} {
		// The second range has fewer events than a page.
		for _, end := range []*int64{nil, new(int64(100 * time.Second))} {
			unfiltered, filtered := newRequest("SELECT sequence FROM logs ORDER BY "+order), newRequest("SELECT sequence FROM logs WHERE sequence + 0 >= 0 ORDER BY "+order)
			unfiltered.Query.End, filtered.Query.End, unfiltered.NoCache, filtered.NoCache = end, end, true, true
			expected, actual := runQuery(t, cluster, filtered), runQuery(t, cluster, unfiltered)
			require.Equal(t, expected.Result, actual.Result, order)
			if end == nil && order[0] != '_' {
				require.EqualValues(t, 2*eventCount, actual.Stats.Scan.RowsScanned, "%s: the cutoff takes a second scan", order)
			}
		}
	}
}

func TestCutoffDoesNotChangeSmallPagesOfWholeEvents(t *testing.T) {
	t.Parallel()
	storage, _ := createStorage(t, largeFile, largeFile, tinyFile, largeFile, mediumFile)
	cluster := coordinatortest.NewCluster(storage, 3, defaultConfig)
	for _, clauses := range []string{
		"ORDER BY duration DESC LIMIT 10", "WHERE service IN ('service-1', 'service-2') ORDER BY duration LIMIT 3 OFFSET 7", "WHERE duration < 500 ORDER BY service LIMIT 100",
	} {
		request := newRequest("SELECT * FROM logs " + clauses)
		cut := runQuery(t, cluster, request)
		// An expiry drops the first result, so the second query fills slices, which it does without a cutoff.
		storage.ExpireFile(logs, storage.Commit(t, logs, generateEvents(0, 1)))
		uncut, cached := runQuery(t, cluster, request), runQuery(t, cluster, request)
		require.Positive(t, cut.Result.RowCount, clauses)
		require.Equal(t, uncut.Result, cut.Result, clauses)
		require.Equal(t, cached.Result, cut.Result, clauses)
		require.Equal(t, 2*uncut.Stats.Scan.RowsScanned, cut.Stats.Scan.RowsScanned, clauses)
		require.Zero(t, cached.Stats.FilesScanned, clauses)
	}
}
