package coordinator

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/query/plan"
)

func TestQueriesThatPruneLargeFilesAreDueBeforeASmallerScan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		computeDueTime := func(sql string, duration time.Duration, rowCount int64) int64 {
			compiled, err := plan.Compile(plan.Request{SQL: sql, Start: new(int64(0)), End: new(int64(duration))})
			require.NoError(t, err)
			var file catalogclient.File
			file.MaxTime, file.RowCount = int64(time.Hour), rowCount
			return (&execution{plan: compiled}).computeDueTime([]catalogclient.File{file})
		}
		const scanSQL, searchSQL = "SELECT sum(duration) FROM logs", "SELECT count(*) FROM logs WHERE search('4bf92f3577b34da6')"
		require.IsIncreasing(t, []int64{
			computeDueTime(searchSQL, time.Hour, 1e9), computeDueTime(scanSQL, time.Second, 1e9), computeDueTime(scanSQL, time.Hour, 1e7), computeDueTime(scanSQL, time.Hour, 1e9),
		})
	})
}
