package etcdclient

import (
	"context"
	"fmt"
	"sync"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/metaapi"
)

// maxBatchOperations keeps a batch of values of up to 8 KiB far below metaapi.MaxRequestBytes.
const maxBatchOperations = 256

// batcher joins the operations of concurrent callers in one transaction, since a call costs a member far more than an operation
// does. One batch is in flight at a time, so a lone caller does not wait.
//
// Invariant: a batch is sent after each of its calls began, so each call is linearizable.
type batcher struct {
	mutex     sync.Mutex
	pending   []*batchedCall
	isRunning bool
}

type batchedCall struct {
	operations []clientv3.Op
	// abandoned is closed once the caller no longer waits.
	abandoned <-chan struct{}
	done      chan struct{}
	response  *clientv3.TxnResponse
	err       error
}

// ReadBatched is a linearizable read of keys at one revision, which shares a call with concurrent ones. Use it for small values.
func (c *Client) ReadBatched(ctx context.Context, keys ...string) (*clientv3.TxnResponse, error) {
	return c.reads.runOperations(ctx, c, buildReads(keys))
}

// WriteBatched applies a small operation in one revision with those of concurrent calls, which must write other keys.
// It may apply the operation more than once, and after it has returned.
func (c *Client) WriteBatched(ctx context.Context, operation clientv3.Op) error {
	_, err := c.writes.runOperations(ctx, c, []clientv3.Op{operation})
	return err
}

func (b *batcher) runOperations(ctx context.Context, client *Client, operations []clientv3.Op) (*clientv3.TxnResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	call := &batchedCall{operations: operations, abandoned: ctx.Done(), done: make(chan struct{})}
	b.mutex.Lock()
	if b.pending = append(b.pending, call); !b.isRunning {
		b.isRunning = true
		go b.sendBatches(client)
	}
	b.mutex.Unlock()
	select {
	case <-call.done:
		return call.response, call.err
	case <-ctx.Done():
		return nil, fmt.Errorf("%w: %w: %s", metaapi.ErrUnavailable, ctx.Err(), client.getPreferredEndpoint().URL)
	}
}

func (b *batcher) sendBatches(client *Client) {
	for {
		calls, operations := b.takeBatch()
		if len(calls) == 0 {
			return
		}
		response, err := client.RunTransaction(client.lifetime, nil, operations, nil)
		offset := 0
		for _, call := range calls {
			if call.err = err; err == nil {
				call.response = &clientv3.TxnResponse{Header: response.Header, Succeeded: true, Responses: response.Responses[offset:][:len(call.operations)]}
			}
			offset += len(call.operations)
			close(call.done)
		}
	}
}

// takeBatch returns the oldest calls that are still awaited. If there are none, the caller must stop sending.
func (b *batcher) takeBatch() (calls []*batchedCall, operations []clientv3.Op) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for ; len(b.pending) > 0 && len(operations) < maxBatchOperations; b.pending = b.pending[1:] {
		select {
		case <-b.pending[0].abandoned:
		default:
			calls, operations = append(calls, b.pending[0]), append(operations, b.pending[0].operations...)
		}
	}
	if len(b.pending) == 0 {
		b.pending = nil
	}
	b.isRunning = len(calls) > 0
	return calls, operations
}
