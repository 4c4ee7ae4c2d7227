package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/platform/retry"
)

const (
	// minSilence is how long a gateway may send no reply before it is probed, and again before the others are.
	minSilence = 100 * time.Millisecond
	// maxSilence bounds the doubling of that time while the gateway answers the probes of one slow call.
	maxSilence   = time.Second
	probeTimeout = 10 * time.Second
	// probeTimeRatio is how many times slower than another gateway's a probe may be.
	probeTimeRatio = 4
	// refusalPenalty is how long after a 503 the calls of that Route start at another gateway.
	refusalPenalty = time.Second
	// maxSilenceWithoutAlternative is how long a gateway may send no reply while the one that it is compared with fails calls.
	maxSilenceWithoutAlternative = 3 * time.Second
	// maxStreamSilence is the same for a call that cannot move to another gateway, because it has passed on a part of its reply.
	maxStreamSilence = time.Minute
)

var errUnresponsive = errors.New("the gateway does not answer /healthz, and another gateway does")

// Route is a class of calls that depend on the same nodes behind a gateway. A 503 says nothing about the calls of another Route: without
// the metastore's quorum, every gateway refuses queries and accepts events.
type Route int

// The values of Route.
const (
	DefaultRoute Route = iota
	IngestRoute
)

// Monitor moves calls away from a gateway that is frozen, down or unreachable, without waiting for their timeouts. It sends
// nothing while gateways reply. It is safe for concurrent use.
//
// Invariant: a gateway becomes unresponsive only after another one has answered, so a slow call fails no attempt. A slow network
// fails one only in favor of a gateway whose last call did not fail, or after maxSilenceWithoutAlternative.
type Monitor struct {
	httpClient *http.Client

	mutex    sync.Mutex
	gateways map[string]*gatewayHealth
}

type gatewayHealth struct {
	url string
	// The fields below are guarded by Monitor.mutex.
	lastReplyTime    time.Time
	lastRefusalTimes [IngestRoute + 1]time.Time
	isUnresponsive   bool
	// hasFailedLastCall reports that the last attempt got a 5xx. /healthz does not show that.
	hasFailedLastCall bool
	// cancelCheck is nil unless a check is running.
	cancelCheck context.CancelFunc
	// responsive ends when the gateway becomes unresponsive.
	responsive     context.Context
	cancelAttempts context.CancelFunc
}

// NewMonitor returns a monitor of the gateways at urls, which probes them through httpClient.
func NewMonitor(urls []string, httpClient *http.Client) *Monitor {
	m := &Monitor{httpClient: httpClient, gateways: map[string]*gatewayHealth{}}
	for _, url := range urls {
		g := &gatewayHealth{url: url}
		g.responsive, g.cancelAttempts = context.WithCancel(context.Background())
		m.gateways[url] = g
	}
	return m
}

// ChooseFirstIndex returns index, unless its gateway is unresponsive or has sent a 503 on route within refusalPenalty. Then it returns a random one
// of the other gateways for which neither holds, if any: the next in order would get twice the load of the rest. m may be nil.
func (m *Monitor) ChooseFirstIndex(urls []string, index int, route Route) int {
	if m == nil || m.isPreferred(m.gateways[urls[index]], route) {
		return index
	}
	m.startCheck(m.gateways[urls[index]])
	for _, candidate := range rand.Perm(len(urls)) {
		if m.isPreferred(m.gateways[urls[candidate]], route) {
			return candidate
		}
	}
	return index
}

func (m *Monitor) isPreferred(g *gatewayHealth, route Route) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return !g.isUnresponsive && time.Since(g.lastRefusalTimes[route]) >= refusalPenalty
}

// runAttempt calls send, which sends a request to url, unless that gateway is unresponsive. If apiCall is repeatable, the
// context of send ends when the gateway becomes unresponsive. m may be nil.
func (m *Monitor) runAttempt(ctx context.Context, url string, apiCall call, send func(context.Context) ([]byte, error)) ([]byte, error) {
	if m == nil {
		return send(ctx)
	}
	m.mutex.Lock()
	g := m.gateways[url]
	responsive, isUnresponsive := g.responsive, g.isUnresponsive
	m.mutex.Unlock()
	if isUnresponsive {
		m.startCheck(g)
		return nil, errUnresponsive
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if apiCall.isRepeatable() {
		defer context.AfterFunc(responsive, func() {
			if apiCall.hasOutput == nil || !apiCall.hasOutput.Load() || m.waitForLongSilence(ctx, g) {
				cancel(errUnresponsive)
			}
		})()
	}
	defer time.AfterFunc(minSilence, func() { m.watchSlowAttempt(ctx, g) }).Stop()
	body, err := send(ctx)
	if err == nil || GetStatus(err) != 0 {
		m.recordReply(g)
		m.mutex.Lock()
		if g.hasFailedLastCall = GetStatus(err) >= http.StatusInternalServerError; GetStatus(err) == http.StatusServiceUnavailable {
			g.lastRefusalTimes[apiCall.route] = time.Now()
		}
		m.mutex.Unlock()
	} else if ctx.Err() == nil {
		m.startCheck(g)
	}
	return body, err
}

// waitForLongSilence returns true once g has sent no reply for maxStreamSilence, and false if ctx ends first.
func (m *Monitor) waitForLongSilence(ctx context.Context, g *gatewayHealth) bool {
	for retry.Sleep(ctx, maxSilence) {
		m.mutex.Lock()
		isSilent := g.isUnresponsive && time.Since(g.lastReplyTime) > maxStreamSilence
		m.mutex.Unlock()
		if isSilent {
			return true
		}
	}
	return false
}

func (m *Monitor) watchSlowAttempt(ctx context.Context, g *gatewayHealth) {
	for interval := minSilence; ctx.Err() == nil; interval = min(2*interval, maxSilence) {
		m.startCheck(g)
		select {
		case <-time.After(interval):
		case <-ctx.Done():
		}
	}
}

func (m *Monitor) recordReply(g *gatewayHealth) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	g.lastReplyTime = time.Now()
	if g.cancelCheck != nil {
		// The check can no longer mark g as unresponsive. If its probe was lost, it would block the next check for probeTimeout.
		g.cancelCheck()
	}
	if g.isUnresponsive {
		g.isUnresponsive = false
		g.responsive, g.cancelAttempts = context.WithCancel(context.Background())
	}
}

// startCheck does nothing if g has just replied or is being checked.
func (m *Monitor) startCheck(g *gatewayHealth) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if g.cancelCheck != nil || time.Since(g.lastReplyTime) < minSilence {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	g.cancelCheck = cancel
	go func() {
		m.checkGateway(ctx, g)
		cancel()
		time.Sleep(minSilence) // It paces the probes of a gateway that refuses connections.
		m.mutex.Lock()
		defer m.mutex.Unlock()
		g.cancelCheck = nil
	}()
}

// checkGateway probes g. If that is slow or fails, it probes the others for comparison.
func (m *Monitor) checkGateway(ctx context.Context, g *gatewayHealth) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	start := time.Now()
	compareWithOthers := func() {
		var group sync.WaitGroup
		for _, other := range m.gateways {
			if other != g {
				group.Go(func() { m.compareGateways(ctx, g, other, start) })
			}
		}
		group.Wait()
	}
	timer := time.AfterFunc(minSilence, compareWithOthers)
	if hasReplied := m.probeGateway(ctx, g); timer.Stop() && !hasReplied && !m.isUnresponsive(g) {
		// Otherwise every call would first dial a gateway that is down, which costs a busy client more than its requests do.
		defer time.AfterFunc(maxSilence, cancel).Stop()
		compareWithOthers()
	}
}

func (m *Monitor) isUnresponsive(g *gatewayHealth) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return g.isUnresponsive
}

// compareGateways marks g as unresponsive if other answers a probe, and g has sent no reply since start and for several times as long.
func (m *Monitor) compareGateways(ctx context.Context, g, other *gatewayHealth, start time.Time) {
	probeStart := time.Now()
	if !m.probeGateway(ctx, other) {
		return
	}
	time.Sleep(time.Since(probeStart) * (probeTimeRatio - 1))
	for !m.finishComparison(g, other, start) {
		time.Sleep(minSilence)
	}
}

// finishComparison returns false if g is silent, but gets more time because other is no alternative to it.
func (m *Monitor) finishComparison(g, other *gatewayHealth, start time.Time) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !g.lastReplyTime.Before(start) || other.isUnresponsive || g.isUnresponsive {
		return true
	}
	if other.hasFailedLastCall && time.Since(start) < maxSilenceWithoutAlternative {
		return false
	}
	g.isUnresponsive = true
	g.cancelAttempts()
	return true
}

// probeGateway reports whether g replies, with any status.
func (m *Monitor) probeGateway(ctx context.Context, g *gatewayHealth) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(g.url, "/")+"/healthz", nil)
	if err != nil {
		return false
	}
	reply, err := m.httpClient.Do(request)
	if err != nil {
		return false
	}
	_ = reply.Body.Close()
	m.recordReply(g)
	return true
}
