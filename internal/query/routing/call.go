package routing

import (
	"context"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/platform/tuning"
)

// CodeNoWorker is the code of the error for a call that no worker of the shard answered.
const CodeNoWorker = "query_worker_unavailable"

// CodeRedirected is the code of ErrRedirected.
const CodeRedirected = "query_redirected"

// ErrRedirected is a worker's refusal to repeat long work of the first available worker of the shard, which still answers it.
var ErrRedirected = apierror.New(apierror.Unavailable, CodeRedirected, "the tenant's first query worker still responds")

// CodeWorkerStopped is the code of ErrWorkerStopped.
const CodeWorkerStopped = "query_worker_stopped"

// ErrWorkerStopped ends the queries that outlast a worker's drain. It says nothing about the query or about the other workers.
var ErrWorkerStopped = apierror.New(apierror.Unavailable, CodeWorkerStopped, "the query worker was stopped while the query ran")

const (
	// MaxAttempts is the number of workers that one call tries.
	MaxAttempts = 3
	// maxRefusals is the number of workers that must report an unavailable dependency before the call fails.
	// One may be cut off by itself; when two agree, a third would only add to the wait.
	maxRefusals = 2
	// abandonTimeout is how long a call waits for a worker that fails every probe.
	abandonTimeout = 5 * time.Second
	// maxHedgedAge is the age up to which an overdue probe is reason enough to repeat a call. An older call has done much work, and
	// repeating that at each short pause of an overloaded worker would add to the overload.
	maxHedgedAge = 500 * time.Millisecond
)

// Call runs call on the first healthy worker of shard. It goes on to the next one if the error is of class
// Unavailable, or if a probe of the worker fails or is overdue. A slow call to a worker that answers probes
// is left alone.
//
// After a failed probe the earlier attempt keeps running, since the worker may only be overloaded.
// Exactly one attempt's result is returned; the others are cancelled and may end after Call returns.
//
// After an ErrWorkerStopped, Call chooses again among all other workers, since those that it has tried may have restarted.
//
// After an ErrRedirected, Call tries the workers in the order of shard whatever their health, and each only once all running
// attempts have failed. call must not let those be redirected.
func Call[T any](ctx context.Context, r *Router, shard []Node, call func(context.Context, Node) (T, error)) (T, error) {
	return callWorkers(ctx, r, shard, maxHedgedAge, call)
}

// CallForThroughput is Call for work whose cost matters more than its latency. Slow probes neither move nor repeat it.
func CallForThroughput[T any](ctx context.Context, r *Router, shard []Node, call func(context.Context, Node) (T, error)) (T, error) {
	return callWorkers(ctx, r, shard, 0, call)
}

func callWorkers[T any](ctx context.Context, r *Router, shard []Node, hedgedAge time.Duration, call func(context.Context, Node) (T, error)) (T, error) {
	type event struct {
		attempt int
		isFinal bool // false for a failed probe
		value   T
		err     error
	}
	var zero T
	candidates, _ := r.sortNodes(shard, hedgedAge > 0)
	candidates = candidates[:min(len(candidates), MaxAttempts)]
	if len(candidates) == 0 {
		return zero, apierror.New(apierror.Unavailable, CodeNoWorker, "no query worker is registered")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	events := make(chan event, 1)
	sendEvent := func(sent event) {
		select {
		case events <- sent:
		case <-ctx.Done():
		}
	}
	runAttempt := func(attempt int, node Node) {
		tuning.GrowStack()
		if r.isUnreachable(node) {
			sendEvent(event{attempt: attempt, isFinal: true, err: newNoResponseError(node)})
			return
		}
		attemptCtx, abandon := context.WithCancel(ctx)
		defer abandon()
		monitor := time.AfterFunc(minProbeInterval, func() {
			r.monitorCall(attemptCtx, node, hedgedAge, func() { sendEvent(event{attempt: attempt}) })
			abandon()
		})
		defer monitor.Stop()
		value, err := call(attemptCtx, node)
		if err == nil {
			r.recordSuccess(node)
		} else if attemptCtx.Err() != nil {
			err = newNoResponseError(node)
		}
		sendEvent(event{attempt: attempt, isFinal: true, value: value, err: err})
	}

	go runAttempt(0, candidates[0])
	isRedirected := false
	for startedCount, endedCount, refusalCount := 1, 0, 0; ; {
		var next event
		select {
		case <-ctx.Done():
		case next = <-events:
		}
		if ctx.Err() != nil {
			return zero, ctx.Err()
		}
		if next.isFinal {
			failure := apierror.From(next.err)
			if failure == nil || failure.Class != apierror.Unavailable {
				return next.value, next.err
			}
			switch failure.Code {
			case CodeRedirected:
				if !isRedirected {
					candidates, isRedirected = listRedirectedCandidates(shard, candidates[:startedCount], candidates[next.attempt]), true
				}
			case CodeWorkerStopped:
				others, _ := r.SortByHealth(slices.DeleteFunc(slices.Clone(shard), func(node Node) bool { return node == candidates[next.attempt] }))
				candidates = slices.Concat(candidates[:startedCount], others[:min(len(others), MaxAttempts)])
			case rpc.CodeUnreachable, CodeNoWorker:
			default:
				if refusalCount++; refusalCount == maxRefusals {
					return zero, next.err
				}
			}
			endedCount++
		}
		for _, node := range shard { // The cause may be this node's own network.
			r.startProbe(node)
		}
		if startedCount < len(candidates) && (endedCount == startedCount || !isRedirected && next.attempt == startedCount-1) {
			go runAttempt(startedCount, candidates[startedCount])
			startedCount++
		}
		if endedCount == startedCount {
			return zero, next.err
		}
	}
}

// listRedirectedCandidates returns started, followed by the workers to try after redirecting, one of them, has returned ErrRedirected.
func listRedirectedCandidates(shard, started []Node, redirecting Node) []Node {
	remaining := slices.DeleteFunc(slices.Clone(shard), func(node Node) bool {
		return node != redirecting && (!node.IsAvailable() || slices.Contains(started, node))
	})
	return slices.Concat(started, remaining[:min(len(remaining), MaxAttempts)])
}

func newNoResponseError(node Node) error {
	return apierror.New(apierror.Unavailable, CodeNoWorker, "query worker %s does not respond", node.Name)
}

// monitorCall probes node until ctx ends, or the node is unreachable or has failed every probe for abandonTimeout. It
// calls onFirstFailure at most once, which up to hedgedAge includes an overdue probe.
func (r *Router) monitorCall(ctx context.Context, node Node, hedgedAge time.Duration, onFirstFailure func()) {
	start := time.Now().Add(-minProbeInterval)
	lastResponse, hasFailed := start, false
	for interval := minProbeInterval; ctx.Err() == nil; interval = min(2*interval, maxProbeInterval) {
		switch {
		case r.isResponsive(node, !hasFailed && time.Since(start) < hedgedAge):
			lastResponse = time.Now()
		case r.isUnreachable(node):
			return
		case !hasFailed:
			hasFailed = true
			onFirstFailure()
		case time.Since(lastResponse) > abandonTimeout:
			return
		}
		select {
		case <-ctx.Done():
		case <-time.After(interval):
		}
	}
}
