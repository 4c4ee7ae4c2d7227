package backup

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func (l testLog) createManualBackup() string {
	name, err := Create(l.t.Context(), l.Metastore.Recovery, l.Store, l.t.TempDir())
	require.NoError(l.t, err)
	return name
}

func TestBackupOfAStoppedLogIsNotItsBase(t *testing.T) {
	ctx, l := t.Context(), startTestLog(t)
	running, err := l.Metastore.Recovery.ReadLogStatus(ctx)
	require.NoError(t, err)
	state := running.LogState
	state.IsStopped = true // Release 0.2.0 leaves this with --backup-interval 0.
	require.NoError(t, l.leadership.SwapLogState(ctx, running, state))
	stopped, err := l.Metastore.Recovery.ReadLogStatus(ctx)
	require.NoError(t, err)
	manual := l.createManualBackup() // It runs between the read and the swap of the flush that resumes the log.
	resumed, err := l.extendLog(ctx, stopped)
	require.NoError(t, err)
	require.NoError(t, l.leadership.SwapLogState(ctx, stopped, resumed))

	require.ErrorIs(t, l.flush(ctx), errNoBaseBackup)
	require.NoError(t, l.maintainBackups(ctx, l.leadership))
	require.NoError(t, l.flush(ctx))
	require.NotEqual(t, manual, l.getOnlyBackupName())
}
