// Package client implements queue.Client over raw streams to the queue nodes.
package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/wire"
)

const (
	// attemptTimeout moves an idempotent call on from a member that does not answer.
	attemptTimeout = 1500 * time.Millisecond
	minRetryDelay  = 10 * time.Millisecond
	maxRetryDelay  = 200 * time.Millisecond
)

// Client is a queue.Client. Share one per process: it coalesces the appends to each node.
type Client struct {
	rpc      *rpc.Client
	topology queue.Topology
	// ctx ends at Close, and with it every connection and background goroutine.
	ctx    context.Context
	cancel context.CancelFunc

	mutex     sync.RWMutex // guards the fields below
	endpoints map[endpointKey]*endpoint
	routes    map[uint32]*route
	// pruneThreshold is the number of routes at which those of removed partitions are dropped.
	pruneThreshold int
}

var _ queue.Client = (*Client)(nil)

// New returns a client. It connects to a node when it first needs to.
func New(rpcClient *rpc.Client, topology queue.Topology) *Client {
	c := &Client{rpc: rpcClient, topology: topology, endpoints: map[endpointKey]*endpoint{}, routes: map[uint32]*route{}}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	return c
}

// Close closes all connections and fails the calls in progress.
func (c *Client) Close() { c.cancel() }

// Trim implements queue.Client.
func (c *Client) Trim(ctx context.Context, partition uint32, position queue.Position) error {
	_, err := c.callLeader(ctx, "trim", wire.Request{Operation: wire.OperationTrim, Partition: partition, Position: position})
	return err
}

// RaiseFloor implements queue.Client.
func (c *Client) RaiseFloor(ctx context.Context, partition uint32, floor uint64) (queue.Status, error) {
	backlog, err := c.callLeader(ctx, "raise the floor of", wire.Request{Operation: wire.OperationRaiseFloor, Partition: partition, Reference: queue.Reference{PayloadEpoch: floor}})
	return backlog.Status, err
}

// Seal implements queue.Client.
func (c *Client) Seal(ctx context.Context, partition uint32, payload []byte) (queue.Status, error) {
	if len(payload) > queue.MaxSealPayloadBytes {
		return queue.Status{}, fmt.Errorf("seal payload of %d bytes exceeds %d: %w", len(payload), queue.MaxSealPayloadBytes, queue.ErrTooLarge)
	}
	backlog, err := c.callLeader(ctx, "seal", wire.Request{Operation: wire.OperationSeal, Partition: partition, Payload: payload})
	return backlog.Status, err
}

// Delete implements queue.Client.
func (c *Client) Delete(ctx context.Context, partition uint32) error {
	_, err := c.callLeader(ctx, "delete", wire.Request{Operation: wire.OperationDelete, Partition: partition})
	if errors.Is(err, queue.ErrDeleted) {
		return nil
	}
	return err
}

// Status implements queue.Client.
func (c *Client) Status(ctx context.Context, partition uint32) (queue.Status, error) {
	backlog, err := c.GetBacklog(ctx, partition, queue.Position{})
	return backlog.Status, err
}

// GetBacklog implements queue.Client.
func (c *Client) GetBacklog(ctx context.Context, partition uint32, committed queue.Position) (queue.Backlog, error) {
	return c.callLeader(ctx, "get the status of", wire.Request{Operation: wire.OperationStatus, Partition: partition, Position: committed})
}

// FlushPartition implements queue.Client.
func (c *Client) FlushPartition(ctx context.Context, partition uint32, committed queue.Position) (queue.Backlog, error) {
	return c.callLeader(ctx, "flush", wire.Request{Operation: wire.OperationFlush, Partition: partition, Position: committed})
}

func (c *Client) callLeader(ctx context.Context, action string, request wire.Request) (queue.Backlog, error) {
	reply, err := c.retryRequest(ctx, &request, func(target *endpoint) (wire.Reply, error) {
		attemptCtx, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		return target.call(attemptCtx, request)
	})
	if err != nil {
		return queue.Backlog{}, fmt.Errorf("%s partition %d: %w", action, request.Partition, err)
	}
	return queue.Backlog{Status: reply.Status, Tail: reply.Tail, UsedPercent: reply.UsedPercent, BudgetBytes: reply.BudgetBytes}, nil
}

// retryRequest repeats an idempotent request until a member gives a final answer or ctx ends.
func (c *Client) retryRequest(ctx context.Context, request *wire.Request, attempt func(*endpoint) (wire.Reply, error)) (wire.Reply, error) {
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		r, err := c.getRoute(request.Partition)
		for i := 0; r != nil && i < queue.ReplicaCount && ctx.Err() == nil; i++ {
			member := r.getLeader()
			var reply wire.Reply
			if reply, err = attempt(r.endpoints[member]); err == nil {
				if reply.Code == wire.CodePastEnd {
					reply.Code = c.confirmPastEnd(ctx, request)
				}
				if err = reply.Code.ToError(); !isRetryable(reply.Code) {
					r.markLeader(member)
					return reply, err
				}
			}
			if ctx.Err() == nil {
				r.redirect(member, reply.Leader)
			}
		}
		if sleepErr := c.sleep(ctx, delay); sleepErr != nil {
			return wire.Reply{}, fmt.Errorf("%w: %w", cmp.Or(err, queue.ErrUnavailable), sleepErr)
		}
	}
}

func isRetryable(code wire.Code) bool {
	return code == wire.CodeUnavailable || code == wire.CodeOutcomeUnknown || code == wire.CodeOverloaded
}

// confirmPastEnd distinguishes a position that does not exist from one that a deposed leader has not seen.
func (c *Client) confirmPastEnd(ctx context.Context, request *wire.Request) wire.Code {
	if status, err := c.Status(ctx, request.Partition); err == nil && status.End.Offset < request.Position.Offset {
		return wire.CodeDiverged
	}
	return wire.CodeUnavailable
}

func (c *Client) sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-c.ctx.Done():
		return errors.New("queue client is closed")
	}
}
