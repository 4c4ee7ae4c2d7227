package backup

import (
	"context"

	"github.com/zorvane/zorvane/internal/queue"
)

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
