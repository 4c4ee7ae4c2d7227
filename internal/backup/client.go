package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/platform/rpc"
)

// Client calls the [Service] of the elected controller.
type Client struct {
	RPC   *rpc.Client
	Views *metastore.Watcher
	// SyncInterval lets a Sync wait until that long after the start of the previous flush, so that more callers share the next one.
	SyncInterval time.Duration
}

// Sync is [Service.Sync]. It follows the controller through elections until ctx ends.
func (c Client) Sync(ctx context.Context) error {
	request := &syncRequest{Interval: c.SyncInterval, RestoreGeneration: clusterview.GetRestoreGeneration(c.Views.GetView().Revision)}
	for backoff := (retry.Backoff{}); ; {
		var response *syncResponse
		err := clusterview.CallController(ctx, c.Views.GetView, func(ctx context.Context, url string) (err error) {
			response, err = syncProcedure.Call(ctx, c.RPC, url, request)
			return err
		})
		if err == nil && !response.IsLogged {
			return errors.New("the controller has --backup-interval 0, and so no change log: remove that flag from the catalogs")
		}
		if err == nil {
			return nil
		}
		if !backoff.Wait(ctx) {
			return fmt.Errorf("sync the metastore's change log: %w", err)
		}
	}
}
