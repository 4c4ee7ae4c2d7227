package backup

import (
	"context"

	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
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

func (q guardedQueue) runAfterSync(ctx context.Context, operation func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, recovery.TrimTimeout)
	defer cancel()
	if err := q.syncLog(ctx); err != nil {
		return err
	}
	return operation(ctx)
}

func (q guardedQueue) Trim(ctx context.Context, partition uint32, position queue.Position) error {
	return q.runAfterSync(ctx, func(ctx context.Context) error { return q.Client.Trim(ctx, partition, position) })
}

func (q guardedQueue) Seal(ctx context.Context, partition uint32, payload []byte) (status queue.Status, err error) {
	err = q.runAfterSync(ctx, func(ctx context.Context) (err error) {
		status, err = q.Client.Seal(ctx, partition, payload)
		return err
	})
	return status, err
}

func (q guardedQueue) Delete(ctx context.Context, partition uint32) error {
	return q.runAfterSync(ctx, func(ctx context.Context) error { return q.Client.Delete(ctx, partition) })
}
