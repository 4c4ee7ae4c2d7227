package coordinator

import (
	"context"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/query/exec"
	"github.com/zorvane/zorvane/internal/query/worker"
)

// minCountedFiles is the length of a listing from which count(*) uses its row counts. Fewer files take few rounds of reads to
// open, which also reports a missing or corrupt one.
const minCountedFiles = 1000

func (e *execution) countsListedRows(files []catalogclient.File) bool {
	return len(files) >= minCountedFiles && exec.NeedsOnlyRowCount(e.plan)
}

// countListedRows adds the files that lie inside the time range of a plain count to the result, and returns those that need a scan.
func (e *execution) countListedRows(ctx context.Context, files []catalogclient.File) (remaining []catalogclient.File, err error) {
	if !e.countsListedRows(files) {
		return files, nil
	}
	var rowCount int64
	for index := range files {
		if file := &files[index]; file.Deletions == nil && e.plan.TimeRange.Contains(worker.GetTimeRange(file)) {
			rowCount += file.RowCount
		} else {
			remaining = append(remaining, *file)
		}
	}
	return remaining, e.thread.Run(ctx, func() error { return e.executor.AddRowCount(rowCount) })
}
