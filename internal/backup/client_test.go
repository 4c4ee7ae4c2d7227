package backup

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
)

func TestClientWaitsForTheStopMarker(t *testing.T) {
	t.Parallel()
	l := startTestLog(t)
	status, err := l.Metastore.Recovery.ReadLogStatus(t.Context())
	require.NoError(t, err)
	stopped := status.LogState
	stopped.IsStopped = true // stopLog leaves this state if the upload of the marker fails.
	require.NoError(t, l.leadership.SwapLogState(t.Context(), status, stopped))
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	client := Client{Views: l.Metastore.WatchView(""), RequiresLog: true, Recovery: l.Metastore.Recovery}
	require.ErrorContains(t, client.Sync(ctx), "sync the metastore's change log")
}

func TestClientNeedsNoControllerToFindBackupsDisabled(t *testing.T) {
	t.Parallel()
	l := startTestLog(t)
	l.BackupInterval = 0
	require.NoError(t, l.flush(t.Context()))
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	client := Client{Views: l.Metastore.WatchView(""), RequiresLog: true, Recovery: l.Metastore.Recovery}
	require.ErrorIs(t, client.Sync(ctx), recovery.ErrBackupsDisabled)
}
