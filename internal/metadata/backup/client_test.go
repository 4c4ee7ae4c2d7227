package backup

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
)

func TestClientNeedsNoControllerToFindBackupsDisabled(t *testing.T) {
	t.Parallel()
	l := startTestLog(t)
	l.BackupInterval = 0
	require.NoError(t, l.flush(t.Context()))
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	client := Client{Views: l.Metastore.WatchView(""), RequiresLog: true, Recovery: l.Metastore.RecoveryStore}
	require.ErrorIs(t, client.Sync(ctx), metastore.ErrBackupsDisabled)
}
