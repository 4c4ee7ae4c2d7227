package exec_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

func TestEqualTimesKeepTheirOrderThroughMergesAndPages(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	var events []batch.Event
	var fresh []*testFile
	for request := range int64(6) {
		rows := make([]batch.Event, 200)
		for index := range rows {
			// Lines repeat, as in a stack trace, and merges reorder the rows by service.
			rows[index] = batch.Event{Time: baseTime + random.Int64N(40)*1e9 + request%2*request, Fields: fields{
				"line": fmt.Sprint(random.IntN(20)), "service": fmt.Sprint(random.IntN(4)),
			}}
		}
		data, info, err := new(segment.Writer).AppendSegmentFunc(nil, 1, func(int) (*batch.Batch, int64, error) {
			return batch.FromEvents(rows), baseTime + request*1e6, nil
		})
		require.NoError(t, err)
		events, fresh = append(events, rows...), append(fresh, openFile(t, data, info))
	}
	slices.SortStableFunc(events, func(a, b batch.Event) int { return int(a.Time - b.Time) })
	layouts := [][]*testFile{fresh, {mergeFiles(t, fresh[4], fresh[0], fresh[3]), mergeFiles(t, fresh[5], fresh[2], fresh[1])}}
	layouts = append(layouts, []*testFile{mergeFiles(t, layouts[1]...)})
	for _, direction := range []string{"ASC", "DESC"} {
		var expected, actual [][]any
		for _, event := range events {
			expected = append(expected, []any{event.Fields["line"]})
		}
		for request := (plan.Request{SQL: "SELECT line FROM logs ORDER BY _time " + direction + " LIMIT 7"}); actual == nil || request.Cursor != ""; {
			result, _, err := drawExecution(random).run(t, request, layouts[random.IntN(len(layouts))])
			require.NoError(t, err)
			actual, request.Cursor = append(actual, decodeRows(t, result.Rows)...), result.NextCursor
		}
		require.Equal(t, expected, actual, direction)
		aggregate := map[string]string{"ASC": "arg_min", "DESC": "arg_max"}[direction]
		firstLines := make([][]any, 4)
		for _, event := range slices.Backward(events) {
			firstLines[event.Fields["service"].(string)[0]-'0'] = []any{event.Fields["line"]}
		}
		for _, layout := range layouts {
			result, _, err := drawExecution(random).run(t, plan.Request{SQL: "SELECT " + aggregate + "(line, _time) FROM logs GROUP BY service"}, layout)
			require.NoError(t, err)
			require.Equal(t, firstLines, decodeRows(t, result.Rows), aggregate)
		}
		slices.Reverse(events)
	}
	require.JSONEq(t, `[["line","string",1200],["service","string",1200]]`, queryRows(t, "DESCRIBE logs", layouts[2]...))
}
