package backup

import (
	"context"
	"fmt"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/platform/rpc"
)

// Client calls the [Service] of the elected controller.
type Client struct {
	RPC   *rpc.Client
	Views *metastore.Watcher
	// SyncInterval lets a Sync wait until that long after the start of the previous flush, so that more callers share the next one.
	SyncInterval time.Duration
	// RequiresLog makes a Sync fail if backups are disabled. It reads that from Recovery first, which needs no controller or bucket.
	RequiresLog bool
	Recovery    recovery.Store
}

// Sync is [Service.Sync]. It follows the controller through elections until ctx ends.
func (c Client) Sync(ctx context.Context) error {
	request := &syncRequest{Interval: c.SyncInterval, RestoreGeneration: clusterview.GetRestoreGeneration(c.Views.GetView().Revision)}
	for backoff := (retry.Backoff{}); ; {
		if c.RequiresLog {
			if log, err := c.Recovery.ReadLogStatus(ctx); err == nil && log.Suspension == nil && (log.ID == "" || log.ConfirmedStopRevision != 0) {
				return recovery.ErrBackupsDisabled
			}
		}
		var response *syncResponse
		err := clusterview.CallController(ctx, c.Views.GetView, func(ctx context.Context, url string) (err error) {
			response, err = syncProcedure.Call(ctx, c.RPC, url, request)
			return err
		})
		if err == nil && c.RequiresLog && !response.IsLogged {
			return recovery.ErrBackupsDisabled
		}
		if err == nil {
			return nil
		}
		if !backoff.Wait(ctx) {
			return fmt.Errorf("sync the metastore's change log: %w", err)
		}
	}
}
