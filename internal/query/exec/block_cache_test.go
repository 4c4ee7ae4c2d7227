package exec_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

var _ segment.BlockCache = (*testFile)(nil)

// GetBlock admits a block at its second use, as a worker does. So every test that repeats queries mixes cached and uncached blocks.
func (f *testFile) GetBlock(offset int64, _ int) ([]byte, bool) {
	stored, wasUsed := f.blocks.LoadOrStore(offset, []byte(nil))
	data, _ := stored.([]byte)
	return data, wasUsed && data == nil
}

func (f *testFile) PutBlock(offset int64, data []byte) { f.blocks.Store(offset, data) }

func TestCachedBlocksAreNotDecompressedAgain(t *testing.T) {
	t.Parallel()
	fresh := writeFile(t, generateEvents(10_000, func(index int) fields {
		return fields{"log": fmt.Sprintf("request %05d of the nightly import has finished with status %d", index, index%10) + strings.Repeat("é", index/9000)}
	}))
	for _, file := range []*testFile{mergeFiles(t, fresh), fresh} {
		countRows := func(predicate string) int64 {
			_, stats, err := execution{}.run(t, plan.Request{SQL: "SELECT count(*) FROM logs WHERE " + predicate}, []*testFile{file})
			require.NoError(t, err)
			return stats.RowsMatched
		}
		predicates := []string{"log LIKE '%é%'", "length(log) = 63", "upper(log) LIKE '%É'"}
		for _, predicate := range slices.Repeat(predicates, 2) {
			require.EqualValues(t, 1000, countRows(predicate), predicate)
		}
		// Only a scan that uses the cache sees this change.
		for offset, stored := range file.blocks.Range {
			data, _ := stored.([]byte)
			file.blocks.Store(offset, bytes.ReplaceAll(data, []byte("é"), []byte("xx")))
		}
		for _, predicate := range predicates {
			require.Zero(t, countRows(predicate), predicate)
		}
	}
}
