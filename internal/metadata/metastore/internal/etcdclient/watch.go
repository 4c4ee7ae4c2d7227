package etcdclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/platform/retry"
)

const (
	// ProbeInterval is how long a watch may be silent before it requests a progress notification from its member.
	ProbeInterval = 2 * time.Second
	// ProbeTimeout is how long a watch waits for the answer to a probe.
	ProbeTimeout = 600 * time.Millisecond
	// maxUnansweredProbes is the number of probes after which a watch leaves its member. Counting probes, not time,
	// keeps a pause of this process from being blamed on the member.
	maxUnansweredProbes = 2
	// ProgressRetryInterval paces repeated progress requests. etcd drops those of a watch that is catching up.
	ProgressRetryInterval = 20 * time.Millisecond
)

// watch is the state of WatchPrefix that survives a change of member.
type watch struct {
	client *Client
	prefix string
	// revision is the newest revision whose events have all been applied.
	revision         int64
	progressRequests <-chan struct{}
	apply            func(events []*mvccpb.Event, revision int64) error
	// isProvisional is true while revision may be that of an unfinished restore.
	isProvisional bool
	// isCreated is true once the current stream has confirmed the watch.
	isCreated bool
	// isProgressPending is true from a progress request until a progress notification arrives.
	isProgressPending bool
	// fatalError ends WatchPrefix. Any other error only ends the stream to one member.
	fatalError error
	delay      retry.Backoff
}

// WatchPrefix calls apply with each event under prefix after afterRevision, once and in order, until ctx ends, apply
// fails, or the history is lost (ErrCompacted, ErrRolledBack). It never splits a revision. With each call, every event up to revision
// has been delivered; events is empty if the member only reported its progress.
//
// A send on progressRequests, which may be nil, makes the revision advance to the member's current one soon. The member
// may lag behind another, so a caller that waits for a revision repeats the request.
//
// isProvisional says that afterRevision was read during an unfinished restore. Another attempt at the restore can issue the same revisions,
// so such a watch ends with its first stream.
func (c *Client) WatchPrefix(ctx context.Context, prefix string, afterRevision int64, isProvisional bool, progressRequests <-chan struct{},
	apply func(events []*mvccpb.Event, revision int64) error,
) error {
	w := &watch{client: c, prefix: prefix, revision: afterRevision, isProvisional: isProvisional, progressRequests: progressRequests, apply: apply}
	for {
		e := c.getPreferredEndpoint()
		err := w.followMember(ctx, e)
		if w.fatalError != nil {
			return w.fatalError
		}
		if ctx.Err() == nil {
			c.reportFailure(e)
		}
		if w.isProvisional || !w.delay.Wait(ctx) {
			return NewUnavailableError(ctx, e, err)
		}
	}
}

// followMember applies the events from one member until it fails or stops answering.
func (w *watch) followMember(ctx context.Context, e *Endpoint) error {
	ctx, cancel := context.WithCancelCause(clientv3.WithRequireLeader(ctx))
	defer cancel(nil)
	stream, err := w.openStream(ctx, e, cancel)
	if err != nil {
		return err
	}
	w.isCreated = false
	responses := make(chan *pb.WatchResponse, 1)
	go receiveResponses(ctx, stream, responses, cancel)

	probe := time.NewTimer(ProbeInterval)
	defer probe.Stop()
	var retry <-chan time.Time
	for unansweredCount := 0; ; {
		if w.isProgressPending && retry == nil {
			retry = time.After(ProgressRetryInterval)
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case response := <-responses:
			if response.Created && response.Header.Revision < w.revision { // Usually the member only lags.
				if err := w.client.CheckNotRolledBack(ctx, w.revision); errors.Is(err, metaapi.ErrRolledBack) {
					w.fatalError = err
					return err
				}
			}
			if err := w.handleResponse(response); err != nil {
				return err
			}
			unansweredCount = 0
			probe.Reset(ProbeInterval)
			continue
		case <-probe.C:
			if unansweredCount++; unansweredCount > maxUnansweredProbes {
				return fmt.Errorf("watch of %s received no answer to %d probes", w.prefix, maxUnansweredProbes)
			}
			probe.Reset(ProbeTimeout)
		case <-w.progressRequests:
			if w.isProgressPending = true; unansweredCount == 0 {
				unansweredCount++ // The request doubles as a probe.
				probe.Reset(ProbeTimeout)
			}
		case <-retry:
			if retry = nil; !w.isProgressPending {
				continue
			}
		}
		request := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}
		if err := stream.Send(request); err != nil {
			return err
		}
	}
}

func (w *watch) openStream(ctx context.Context, e *Endpoint, cancel context.CancelCauseFunc) (pb.Watch_WatchClient, error) {
	timeout := time.AfterFunc(AttemptTimeout, func() { cancel(context.DeadlineExceeded) })
	defer timeout.Stop()
	stream, err := pb.NewWatchClient(e.Connection).Watch(ctx)
	if err != nil {
		return nil, err
	}
	// The watch starts at the applied revision, not after it, because etcd ignores progress requests while the start
	// revision is in the future. A start of 0 would mean the current revision.
	return stream, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{
		Key:           []byte(w.prefix),
		RangeEnd:      []byte(clientv3.GetPrefixRangeEnd(w.prefix)),
		StartRevision: max(w.revision, 1),
	}}})
}

func receiveResponses(ctx context.Context, stream pb.Watch_WatchClient, responses chan<- *pb.WatchResponse, cancel context.CancelCauseFunc) {
	for {
		response, err := stream.Recv()
		if err != nil {
			cancel(err)
			return
		}
		select {
		case responses <- response:
		case <-ctx.Done():
			return
		}
	}
}

func (w *watch) handleResponse(response *pb.WatchResponse) error {
	switch {
	case response.CompactRevision != 0:
		w.fatalError = metaapi.ErrCompacted
		return w.fatalError
	case response.Canceled:
		return fmt.Errorf("watch of %s was canceled: %s", w.prefix, response.CancelReason)
	case response.Created:
		w.isCreated = true
		return nil
	case !w.isCreated:
		// etcd holds events back until it has confirmed the watch, but not a progress notification, which would skip them.
		return nil
	}
	w.delay = retry.Backoff{}
	// The header of a response with events is the member's revision, which can be ahead of what it has delivered.
	events, revision := response.Events, response.Header.Revision
	if len(events) > 0 {
		revision = events[len(events)-1].Kv.ModRevision
	} else {
		w.isProgressPending = false
	}
	for len(events) > 0 && events[0].Kv.ModRevision <= w.revision {
		events = events[1:]
	}
	w.revision = max(w.revision, revision)
	w.isProvisional = w.isProvisional && !slices.ContainsFunc(events, func(event *mvccpb.Event) bool {
		return event.Type == mvccpb.DELETE && string(event.Kv.Key) == schema.RestoreKey
	})
	w.fatalError = w.apply(events, w.revision)
	return w.fatalError
}

// IsRevisionProvisional reports whether revision, which the caller has just read, belongs to an unfinished restore. It needs no quorum.
func (c *Client) IsRevisionProvisional(ctx context.Context, revision int64) (isProvisional bool, err error) {
	if clusterview.IsRestoredBetween(0, revision) {
		_, err = c.ScanPrefixStale(ctx, schema.RestoreKey, func([]*mvccpb.KeyValue) error {
			isProvisional = true
			return nil
		})
	}
	return isProvisional, err
}
