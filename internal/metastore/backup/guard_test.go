package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metastore"
)

func TestSyncRefusesACommitOfAnotherStore(t *testing.T) {
	ctx, l := t.Context(), startTestLog(t)
	done := make(chan struct{})
	close(done)
	const commitRevision = 1000
	for loggedRevision, expected := range map[int64]error{
		commitRevision:     nil,
		commitRevision * 2: nil,
		commitRevision - 1: errCommitLost,
		commitRevision - 1 + metastore.RestoreRevisionBump: errCommitLost,
	} {
		l.nextFlush = &flushResult{done: done, revision: loggedRevision}
		require.ErrorIs(t, l.syncCommit(ctx, commitRevision), expected, "the log ends at revision %d", loggedRevision)
		require.NoError(t, l.Sync(ctx))
	}

	l.BackupInterval = 0
	revision := l.putTenant("first")
	require.NoError(t, l.syncCommit(ctx, revision))
	require.ErrorIs(t, l.syncCommit(ctx, revision+1), errCommitLost)
}
