package backup

import (
	"context"
	"fmt"

	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/retry"
	"github.com/zorvane/zorvane/internal/rpc"
)

// Client calls the [Service] of the elected controller.
type Client struct {
	RPC   *rpc.Client
	Views *metastore.Watcher
}

// Sync is [Service.Sync]. It follows the controller through elections until ctx ends.
func (c Client) Sync(ctx context.Context) error {
	for backoff := (retry.Backoff{}); ; {
		err := metastore.CallController(ctx, c.Views.GetView, func(ctx context.Context, url string) error {
			_, err := syncProcedure.Call(ctx, c.RPC, url, &struct{}{})
			return err
		})
		if err == nil {
			return nil
		}
		if !backoff.Wait(ctx) {
			return fmt.Errorf("sync the metastore's change log: %w", err)
		}
	}
}
