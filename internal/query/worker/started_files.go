package worker

import (
	"context"
	"sync"
)

// maxFileScans is the number of row groups of one file that may be in progress.
const maxFileScans = 32

// fileTurn is one file's part of Query.startedRowGroups. A query starts only as many large files as fill its scan slots. If all took
// turns, they would all hold their groups at once, and end together, which shows no progress until then.
type fileTurn struct {
	query *Query

	mutex                     sync.Mutex // guards the fields below
	heldCount, remainingCount int
}

// waitForFileTurn waits until a file with rowGroupCount row groups may start. The caller must call end.
func (q *Query) waitForFileTurn(ctx context.Context, rowGroupCount int) (*fileTurn, error) {
	turn := &fileTurn{query: q, heldCount: min(rowGroupCount, maxFileScans), remainingCount: rowGroupCount}
	if err := q.startedRowGroups.Acquire(ctx, int64(turn.heldCount)); err != nil {
		return nil, err
	}
	return turn, nil
}

// finishRowGroup lets the next file start while the last row groups of this one end. t may be nil.
func (t *fileTurn) finishRowGroup() {
	if t == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.remainingCount--; t.remainingCount < t.heldCount {
		t.heldCount--
		t.query.startedRowGroups.Release(1)
	}
}

// end releases what a failed scan still holds. REQUIRES: no row group is in progress.
func (t *fileTurn) end() { t.query.startedRowGroups.Release(int64(t.heldCount)) }
