package alerting

import (
	"bytes"
	"context"
	"encoding/json"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/query/queryclient"
)

const (
	// acknowledgementMargin covers the time between an event's arrival, which is its default _time, and its acknowledgement.
	acknowledgementMargin = 250 * time.Millisecond
	// maxRetryDelay bounds the pause after a failed evaluation or write.
	maxRetryDelay = 5 * time.Second
	// maxFinalDeliveryTime is how long the notifications of a deleted rule, or with deleted event data, are tried.
	maxFinalDeliveryTime = time.Hour
	// finalDeliveryPollInterval is how often a deleted rule checks whether they are delivered.
	finalDeliveryPollInterval = time.Second
)

// ruleRunner evaluates one rule, and delivers its notifications.
//
// Invariant: a transition is stored, under the shard's claim, before it is in state. So no notification reports one that a later owner lacks.
type ruleRunner struct {
	tenant *tenantRunner
	id     string
	// deliveryRequests has room for one signal that state or the silences have changed.
	deliveryRequests chan struct{}
	// updateMutex serializes the changes of state. It is locked before tenant.mutex.
	updateMutex sync.Mutex
	// isUnsaved, which updateMutex guards, is true if the stored state may differ from state.
	isUnsaved bool

	// tenant.mutex guards the fields below.

	// rule is nil once it is deleted. definition is its stored form.
	rule       *Rule
	definition json.RawMessage
	state      State
	// interrupt restarts the evaluation with the current rule.
	interrupt               context.CancelFunc
	isStarted, isDelivering bool
	// dueAt is when the first evaluation that is not done was or will be due.
	dueAt time.Time
	outcome
	undeliveredCount int
	deliveryErr      error
}

// outcome describes the evaluations of the current version of a rule.
type outcome struct {
	evaluatedThrough time.Time
	truncatedCount   int
	warnings         []string
	// err is that of the last attempt.
	err error
}

func newRuleRunner(t *tenantRunner, id string) *ruleRunner {
	return &ruleRunner{tenant: t, id: id, deliveryRequests: make(chan struct{}, 1), interrupt: func() {}, dueAt: t.shard.getResumeTime(t.ref.ID)}
}

// setRuleLocked starts the runner, or restarts it if the rule has changed. definition is nil for a deleted rule.
func (r *ruleRunner) setRuleLocked(definition json.RawMessage) {
	if r.isStarted && bytes.Equal(definition, r.definition) {
		return
	}
	var rule *Rule
	if definition != nil {
		if err := json.Unmarshal(definition, &rule); err != nil {
			r.tenant.node.Logger.Error("skipped an alert rule that cannot be decoded", "tenant", r.tenant.ref.ID, "id", r.id, "error", err)
			return
		}
		r.dueAt = getLatestTime(r.dueAt, rule.UpdatedAt)
		if r.rule != nil { // A changed rule starts in the present.
			r.dueAt = rule.UpdatedAt
		}
	}
	r.rule, r.definition, r.outcome = rule, definition, outcome{}
	if r.interrupt(); !r.isStarted {
		r.isStarted = true
		r.tenant.tasks.Go(r.run)
	}
}

func (r *ruleRunner) run() {
	t := r.tenant
	for t.lifetime.Err() == nil {
		ctx, cancel := context.WithCancel(t.lifetime)
		t.mutex.Lock()
		rule, dueAt := r.rule, r.dueAt
		r.interrupt = cancel
		t.mutex.Unlock()
		if rule != nil {
			r.evaluateRule(ctx, rule, dueAt)
		} else if r.retire(ctx) {
			cancel()
			return
		}
		cancel()
	}
}

// retryUntilDone calls attempt until that returns nil or ctx ends, and reports the first.
func (r *ruleRunner) retryUntilDone(ctx context.Context, attempt func() error) bool {
	for delay := maxRetryDelay / 16; ; delay = min(2*delay, maxRetryDelay) {
		err := attempt()
		if err == nil {
			return true
		}
		r.recordOutcome(ctx, func() { r.err = err })
		if !retry.Sleep(ctx, delay/2+rand.N(delay/2)) {
			return false
		}
	}
}

// recordOutcome calls record under the tenant's mutex, unless the runner was interrupted.
func (r *ruleRunner) recordOutcome(ctx context.Context, record func()) {
	r.tenant.mutex.Lock()
	defer r.tenant.mutex.Unlock()
	if ctx.Err() == nil {
		record()
	}
}

// evaluateRule evaluates the windows of rule in order until ctx ends. The first is the last one that was due at resumeAt.
func (r *ruleRunner) evaluateRule(ctx context.Context, rule *Rule, resumeAt time.Time) {
	var changedAt time.Time
	if !r.retryUntilDone(ctx, func() error {
		return r.updateState(func(s *State, _ int64) {
			changedAt = s.ChangedAt
			s.adoptRule(rule)
		})
	}) {
		return
	}
	s := rule.getSchedule(r.tenant.ref.ID)
	end := getEarlierTime(getLatestTime(s.findLastDueEnd(resumeAt), s.findLastEnd(changedAt)), s.findLastDueEnd(r.tenant.GetTime()))
	if next, hasSkipped := s.findNextEnd(end, r.tenant.GetTime()); hasSkipped {
		end = next
		r.tenant.metrics.skips.Inc()
	}
	for {
		dueAt := end.Add(s.delay)
		r.recordOutcome(ctx, func() { r.dueAt = dueAt })
		instant := time.Now().Add(dueAt.Add(acknowledgementMargin).Sub(r.tenant.GetTime()))
		if !retry.Sleep(ctx, time.Until(instant)) {
			return
		}
		var hasTimedOut, hasSkipped bool
		if !r.retryUntilDone(ctx, func() (err error) {
			hasTimedOut, err = r.evaluateWindow(ctx, rule, end, instant, hasTimedOut)
			return err
		}) {
			return
		}
		if hasTimedOut { // A query that times out would keep the rule behind.
			end = s.findLastDueEnd(r.tenant.GetTime())
		}
		if end, hasSkipped = s.findNextEnd(end, r.tenant.GetTime()); hasSkipped {
			r.tenant.metrics.skips.Inc()
		}
	}
}

// evaluateWindow makes one attempt at a window. It returns an error if the attempt should be repeated, and hasTimedOut if the query exceeds query_timeout.
//
// The object store has answered after each timeout, but an outage of it may have ended just before. So a timeout is final only if the
// previous attempt had one too.
func (r *ruleRunner) evaluateWindow(ctx context.Context, rule *Rule, end, instant time.Time, hasPreviousTimedOut bool) (hasTimedOut bool, _ error) {
	metrics := r.tenant.metrics
	current, err := r.tenant.evaluateWindow(ctx, rule, end, instant)
	if ctx.Err() != nil {
		return false, ctx.Err()
	}
	if err != nil && !isTemporary(err) {
		metrics.evaluations.WithLabelValues("error").Inc()
		if hasTimedOut = apierror.HasCode(err, queryclient.CodeTimeout); hasTimedOut && !hasPreviousTimedOut {
			return true, err
		}
		r.recordOutcome(ctx, func() { r.err = err })
		return hasTimedOut, r.updateState(func(*State, int64) {})
	}
	var truncatedCount int
	if err == nil {
		err = r.updateState(func(s *State, deletionSnapshot int64) {
			truncatedCount = s.applyResult(rule, current, end, deletionSnapshot)
		})
	}
	if err != nil {
		metrics.evaluations.WithLabelValues("no_data").Inc()
		return false, err
	}
	metrics.evaluations.WithLabelValues("ok").Inc()
	metrics.evaluationDelay.Observe(time.Since(instant).Seconds())
	r.recordOutcome(ctx, func() {
		r.outcome = outcome{evaluatedThrough: end, truncatedCount: truncatedCount, warnings: current.warnings}
	})
	return false, nil
}

func isTemporary(err error) bool {
	return slices.Contains([]apierror.Class{apierror.Unavailable, apierror.Throttled, apierror.Fenced}, apierror.From(err).Class)
}

// updateState applies change to a copy of the state, stores that if it differs, and then makes it current.
func (r *ruleRunner) updateState(change func(s *State, deletionSnapshot int64)) error {
	r.updateMutex.Lock()
	defer r.updateMutex.Unlock()
	t := r.tenant
	t.mutex.Lock()
	previous, deletionSnapshot, silences := r.state, t.deletionSnapshot, t.silences
	t.mutex.Unlock()
	next := previous.clone()
	change(&next, deletionSnapshot)
	now := t.GetTime()
	next.settleHistory(deletionSnapshot, now.Add(-maxFinalDeliveryTime), func(i *instance) bool { return isSilenced(silences, r.id, i, now) })
	if r.isUnsaved || !next.isStoredAs(&previous) {
		droppedCount := next.trim()
		err := t.states.writeState(r.id, next.encode())
		if r.isUnsaved = err != nil; err != nil {
			return err
		}
		t.metrics.notifications.WithLabelValues("dropped").Add(float64(droppedCount))
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	r.state = next
	r.requestDeliveryLocked()
	return nil
}

// retire resolves the instances of a deleted rule, and deletes its state once they are delivered. It reports whether it has removed the runner.
func (r *ruleRunner) retire(ctx context.Context) bool {
	for isDeleted := false; !isDeleted; {
		if !r.retryUntilDone(ctx, func() error {
			return r.updateState(func(s *State, _ int64) {
				s.resolveAll(r.tenant.GetTime())
				s.Instances = slices.DeleteFunc(s.Instances, func(i instance) bool {
					return !i.isUndelivered() || r.tenant.GetTime().Sub(s.ChangedAt) > maxFinalDeliveryTime
				})
				isDeleted = len(s.Instances) == 0
			})
		}) || !isDeleted && !retry.Sleep(ctx, finalDeliveryPollInterval) {
			return false
		}
	}
	isRemoved := false
	r.recordOutcome(ctx, func() {
		delete(r.tenant.rules, r.id)
		isRemoved = true
	})
	return isRemoved
}
