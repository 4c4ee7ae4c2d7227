package backup

import (
	"context"
	"fmt"

	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/queue"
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
		err := c.syncOnController(ctx)
		if err == nil {
			return nil
		}
		if !backoff.Wait(ctx) {
			return fmt.Errorf("sync the metastore's change log: %w", err)
		}
	}
}

// syncOnController abandons the call when the view names another controller, as it does after one froze.
func (c Client) syncOnController(ctx context.Context) error {
	view := c.Views.GetView()
	controller, exists := view.GetNode(view.Controller)
	if !exists {
		return errNotController
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		_, _ = c.Views.WaitUntil(ctx, func(view *metastore.View) bool { return view.Controller != controller.Name })
	}()
	_, err := syncProcedure.Call(ctx, c.RPC, controller.URL, &struct{}{})
	return err
}

// GuardQueue returns a client that calls syncLog before each operation that cannot be undone. The metadata that justified
// the operation, such as the commit before a trim, then survives the loss of the metastore.
func GuardQueue(client queue.Client, syncLog func(context.Context) error) queue.Client {
	return guardedQueue{Client: client, syncLog: syncLog}
}

type guardedQueue struct {
	queue.Client
	syncLog func(context.Context) error
}

func (q guardedQueue) Trim(ctx context.Context, partition uint32, position queue.Position) error {
	if err := q.syncLog(ctx); err != nil {
		return err
	}
	return q.Client.Trim(ctx, partition, position)
}

func (q guardedQueue) Seal(ctx context.Context, partition uint32, payload []byte) (queue.Status, error) {
	if err := q.syncLog(ctx); err != nil {
		return queue.Status{}, err
	}
	return q.Client.Seal(ctx, partition, payload)
}

func (q guardedQueue) Delete(ctx context.Context, partition uint32) error {
	if err := q.syncLog(ctx); err != nil {
		return err
	}
	return q.Client.Delete(ctx, partition)
}
