package objstore

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvane/zorvane/internal/platform/retry"
)

const (
	// AbsentObject names no object. A request for it costs a twelfth of a listing.
	AbsentObject = ProbePrefix + "absent"
	// linkCheckInterval is how long a request may be unanswered before its endpoint is probed.
	linkCheckInterval = 500 * time.Millisecond
	linkProbeTimeout  = 2 * time.Second
	// idleProbeInterval is the time without a request after which an endpoint is probed.
	idleProbeInterval = 30 * time.Second
	// maxConfirmationCount bounds the locations about which one check asks other nodes.
	maxConfirmationCount = 3
)

var errLinkDown = fmt.Errorf("%w to this node, but does to others", errUnresponsive)

// linkState is what a node knows of its path to one endpoint. Times are nanoseconds since processStart.
type linkState struct {
	lastReply atomic.Int64
	// firstUnanswered is the start of the first request since lastReply, or 0.
	firstUnanswered atomic.Int64
	// cutoff is nil unless [Store.MonitorLinks] runs. Its context ends while requests to the endpoint are to fail at once.
	cutoff atomic.Pointer[cancelableContext]
}

type cancelableContext struct {
	context.Context
	cancel context.CancelFunc
}

func (l *linkState) setDown(isDown bool) {
	switch cutoff := l.cutoff.Load(); {
	case isDown:
		cutoff.cancel()
	case cutoff == nil || cutoff.Err() != nil:
		ctx, cancel := context.WithCancel(context.Background())
		l.cutoff.Store(&cancelableContext{ctx, cancel})
	}
}

// isAnswer reports whether a request that ended with err shows that the node can use the endpoint.
func isAnswer(err error) bool {
	return err == nil || errors.Is(err, ErrNotFound) || errors.Is(err, errThrottled) || errors.Is(err, ErrNoSpace)
}

// runAttempt runs attempt, and ends it if the link is declared down.
func (l *linkState) runAttempt(ctx context.Context, attempt func(context.Context) error) error {
	cutoff := l.cutoff.Load()
	if cutoff == nil {
		return attempt(ctx)
	} else if cutoff.Err() != nil {
		return errLinkDown
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(cutoff, cancel)()
	l.firstUnanswered.CompareAndSwap(0, int64(time.Since(processStart)))
	err := attempt(ctx)
	if isAnswer(err) {
		l.recordReply()
	} else if cutoff.Err() != nil {
		return errLinkDown
	}
	return err
}

func (l *linkState) recordReply() {
	l.lastReply.Store(int64(time.Since(processStart)))
	l.firstUnanswered.Store(0)
}

func (l *linkState) needsProbe() bool {
	now, firstUnanswered := time.Since(processStart), time.Duration(l.firstUnanswered.Load())
	return firstUnanswered != 0 && now-firstUnanswered >= linkCheckInterval || now-time.Duration(l.lastReply.Load()) >= idleProbeInterval
}

// LinkMonitor configures [Store.MonitorLinks].
type LinkMonitor struct {
	// IsReadOnly is true if the node uploads nothing.
	IsReadOnly bool
	// IsReachedByOthers reports whether another node gets an answer from location.
	IsReachedByOthers func(ctx context.Context, location string) bool
	// Report receives, after each check, why the node cannot work with the store, or nil.
	Report func(error)
}

// MonitorLinks finds out whether this node has lost so many endpoints that other nodes should do its work. Its requests to those
// endpoints then fail at once. It runs until ctx ends.
//
// Invariant: an outage of the store itself is not reported, since no other node could do better.
func (s *Store) MonitorLinks(ctx context.Context, monitor LinkMonitor) {
	for _, e := range s.endpoints {
		e.link.setDown(false)
	}
	var silent []*endpoint
	for {
		probed := slices.DeleteFunc(slices.Clone(s.endpoints), func(e *endpoint) bool { return !e.link.needsProbe() && !slices.Contains(silent, e) })
		var impairment error
		silent, _ = s.findSilentEndpoints(ctx, probed)
		if s.isImpairedWithout(silent, monitor.IsReadOnly) && isAnyReachedByOthers(ctx, silent, monitor) {
			// The store may have returned between the first probe and the others' request.
			var cause error
			if silent, cause = s.findSilentEndpoints(ctx, silent); s.isImpairedWithout(silent, monitor.IsReadOnly) {
				impairment = fmt.Errorf("it gets no work, because it cannot use %d of %d object stores, unlike a catalog: %w", len(silent), len(s.endpoints), cause)
			}
		}
		if ctx.Err() != nil {
			return
		}
		for _, e := range s.endpoints {
			e.link.setDown(impairment != nil && slices.Contains(silent, e))
		}
		monitor.Report(impairment)
		retry.Sleep(ctx, linkCheckInterval)
	}
}

// CheckReadable returns an error if so many endpoints do not answer within linkProbeTimeout that an object may have no readable copy.
func (s *Store) CheckReadable(ctx context.Context) error {
	if silent, cause := s.findSilentEndpoints(ctx, s.endpoints); s.isImpairedWithout(silent, true) {
		return fmt.Errorf("%d of %d object stores do not answer: %w", len(silent), len(s.endpoints), cause)
	}
	return nil
}

// findSilentEndpoints returns those of endpoints that answer neither a probe nor any other request meanwhile, and one of their errors.
func (s *Store) findSilentEndpoints(ctx context.Context, endpoints []*endpoint) (silent []*endpoint, cause error) {
	start := int64(time.Since(processStart))
	ctx, cancel := context.WithTimeout(ctx, linkProbeTimeout)
	defer cancel()
	errs := make([]error, len(endpoints))
	var group sync.WaitGroup
	for index, e := range endpoints {
		group.Go(func() { errs[index] = s.probeLink(ctx, e) })
	}
	group.Wait()
	for index, e := range endpoints {
		if errs[index] == nil {
			e.link.recordReply()
		} else if e.link.lastReply.Load() < start {
			silent, cause = append(silent, e), fmt.Errorf("probe %s: %w", e.Location, errs[index])
		}
	}
	return silent, cause
}

func (s *Store) probeLink(ctx context.Context, e *endpoint) error {
	probe := hedgedOperation{
		endpoints: []*endpoint{{Endpoint: e.Endpoint, traffic: e.traffic}}, primaryCount: 1, requiredCount: 1, latency: s.getLatency,
		attempt: func(ctx context.Context, e *endpoint, _ *transfer, _ bool) (func(), error) {
			body, err := e.Backend.Get(ctx, AbsentObject, 0, 1)
			if err == nil {
				return nil, body.Close()
			} else if isAnswer(err) {
				return nil, nil
			}
			return nil, err
		},
	}
	_, err := probe.run(ctx)
	return err
}

// isImpairedWithout reports whether, without the endpoints silent, an object may have no readable copy, or an upload must fail.
func (s *Store) isImpairedWithout(silent []*endpoint, isReadOnly bool) bool {
	var locations []string
	for _, e := range silent {
		locations = append(locations, e.Location)
	}
	// If the stores span zones, so do the copies of each object.
	return len(locations) >= s.copyCount && !s.CanAddZone(locations) || !isReadOnly && !s.CanUploadWithout(locations)
}

// isAnyReachedByOthers has the timeout of a probe. With a longer one, a store that is slow for every node would count as a failed link.
func isAnyReachedByOthers(ctx context.Context, endpoints []*endpoint, monitor LinkMonitor) bool {
	ctx, cancel := context.WithTimeout(ctx, linkProbeTimeout)
	defer cancel()
	var isReached atomic.Bool
	var group sync.WaitGroup
	for _, index := range rand.Perm(len(endpoints))[:min(len(endpoints), maxConfirmationCount)] {
		group.Go(func() {
			if monitor.IsReachedByOthers(ctx, endpoints[index].Location) {
				isReached.Store(true)
				cancel()
			}
		})
	}
	group.Wait()
	return isReached.Load()
}
