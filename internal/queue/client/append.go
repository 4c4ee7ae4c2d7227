package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/wire"
)

const (
	// maxAppendAttempts, with a pause after each pass over the members, outlasts a leadership
	// transfer but not an election.
	maxAppendAttempts = 3 * queue.ReplicaCount
	// maxAppendAge keeps a process that was paused from sending an old append on a new connection.
	maxAppendAge = 5 * time.Second
)

// Append implements queue.Client. It tries other members only while the record is certainly not stored.
func (c *Client) Append(ctx context.Context, partition uint32, tenant string, payload []byte) (queue.AppendResult, error) {
	return c.AppendPointer(ctx, partition, tenant, payload, queue.Reference{})
}

// AppendPointer implements queue.Client.
func (c *Client) AppendPointer(ctx context.Context, partition uint32, tenant string, payload []byte, reference queue.Reference) (queue.AppendResult, error) {
	request := wire.Request{Partition: partition, Tenant: queue.HashTenant(tenant), Reference: reference}
	reply, err := c.appendToLeader(ctx, request, payload)
	if err != nil {
		return queue.AppendResult{}, fmt.Errorf("append %d bytes to partition %d: %w", len(payload), partition, err)
	}
	return queue.AppendResult{
		Offset: reply.Status.End.Offset - 1, TrimmedOffset: reply.Status.Trimmed.Offset, BacklogBytes: reply.Status.BacklogBytes, NodeBytes: reply.NodeBytes,
	}, nil
}

func (c *Client) appendToLeader(ctx context.Context, request wire.Request, payload []byte) (wire.Reply, error) {
	if len(payload) > queue.MaxPayloadBytes {
		return wire.Reply{}, queue.ErrTooLarge
	}
	r, err := c.getRoute(request.Partition)
	if err != nil {
		return wire.Reply{}, err
	}
	c.checkRoute(r)
	start := time.Now()
	for attempt := 1; ; attempt++ {
		member := r.getLeader()
		var reply wire.Reply
		connection, err := r.endpoints[member].getConnection(ctx)
		if age := time.Since(start); age > maxAppendAge {
			return wire.Reply{}, fmt.Errorf("%w: no leader was found in %s", queue.ErrUnavailable, age)
		}
		// A pause can also precede start, and the timer of ctx may not have run since. It also stops while the machine is suspended.
		// A pause from here on silences the connection.
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline && clock.GetMaxElapsedTime(deadline) >= 0 {
			return wire.Reply{}, fmt.Errorf("%w: %w", queue.ErrUnavailable, context.DeadlineExceeded)
		}
		if err == nil {
			reply, err = connection.appendRecord(ctx, request, payload)
		}
		if err == nil {
			r.markLeader(member)
		}
		if !errors.Is(err, queue.ErrUnavailable) {
			return reply, err
		}
		if ctx.Err() != nil {
			return wire.Reply{}, fmt.Errorf("%w: %w", err, ctx.Err())
		}
		r.redirect(member, reply.Leader)
		if attempt == maxAppendAttempts || attempt%queue.ReplicaCount == 0 && c.sleep(ctx, minRetryDelay) != nil {
			r.isLeaderless.Store(true)
			return wire.Reply{}, err
		}
	}
}

// appendRecord sends a record, in pipelined fragments if it is large. Only the last request can
// create the record, so every failure before it is sent is certain.
func (c *connection) appendRecord(ctx context.Context, request wire.Request, payload []byte) (wire.Reply, error) {
	if len(payload) > wire.MaxFragmentBytes {
		request.UploadID = rand.Uint64() | 1
	}
	var fragmentReplies []<-chan wire.Reply
	for len(payload) > wire.MaxFragmentBytes {
		request.Operation, request.Payload = wire.OperationFragment, payload[:wire.MaxFragmentBytes]
		replies, err := c.sendAppend(ctx, &request)
		if err != nil {
			return wire.Reply{}, err
		}
		request.UploadOffset += wire.MaxFragmentBytes
		payload, fragmentReplies = payload[wire.MaxFragmentBytes:], append(fragmentReplies, replies)
		if refusal := pollFragmentReplies(fragmentReplies); refusal.Code != wire.CodeOK {
			return refusal, refusal.Code.ToError()
		}
	}
	request.Operation, request.Payload = wire.OperationAppend, payload
	replies, err := c.sendAppend(ctx, &request)
	if err != nil {
		return wire.Reply{}, err
	}
	select {
	case reply := <-replies:
		if reply.Code == wire.CodeUnavailable {
			// The cause may be an earlier fragment, whose refusal is more specific.
			if refusal := pollFragmentReplies(fragmentReplies); refusal.Code != wire.CodeOK {
				reply = refusal
			}
		}
		return reply, reply.Code.ToError()
	case <-ctx.Done():
		return wire.Reply{}, fmt.Errorf("%w: %w", queue.ErrOutcomeUnknown, ctx.Err())
	}
}

func (c *connection) sendAppend(ctx context.Context, request *wire.Request) (<-chan wire.Reply, error) {
	if err := ctx.Err(); err != nil {
		return nil, fmt.Errorf("%w: %w", queue.ErrUnavailable, err)
	}
	if failpoint.IsSet("disable/fair-scheduling") {
		return c.sendRequest(request, windowCredit{})
	}
	return c.sendInWindow(ctx, request)
}

// pollFragmentReplies returns the first failure that has arrived, or a reply with CodeOK.
func pollFragmentReplies(fragmentReplies []<-chan wire.Reply) wire.Reply {
	for _, replies := range fragmentReplies {
		select {
		case reply := <-replies:
			if reply.Code == wire.CodeOutcomeUnknown {
				reply.Code = wire.CodeUnavailable // a stored fragment is not a record
			}
			if reply.Code != wire.CodeOK {
				return reply
			}
		default:
		}
	}
	return wire.Reply{}
}
