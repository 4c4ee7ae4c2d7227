package alerting

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/query/queryclient"
)

const (
	// acknowledgementMargin covers the time between an event's arrival, which is its default _time, and its acknowledgement.
	acknowledgementMargin = 250 * time.Millisecond
	// maxRetryDelay bounds the pause after a failed evaluation or write.
	maxRetryDelay = 5 * time.Second
	// maxFinalDeliveryTime is how long the notifications of a deleted rule, or for a former destination, are tried.
	maxFinalDeliveryTime = 24 * time.Hour
	// deliveryPollInterval is how often a rule that waits for its notifications checks whether they are delivered.
	deliveryPollInterval = time.Second
)

var errStateFull = apierror.New(apierror.Unavailable, "notifications_undelivered", "the rule waits until its destination accepts the earlier notifications, which fill its state")

// ruleRunner evaluates one rule, and delivers its notifications.
//
// Invariant: a transition of a row is stored, under the shard's claim, before it is in state. So no notification reports one that a
// later owner lacks.
type ruleRunner struct {
	tenant *tenantRunner
	id     string
	// refreshRequests has room for one signal that the tenant has deleted events.
	refreshRequests chan struct{}

	// updateMutex serializes the changes of state, and guards the fields below. It is locked before tenant.mutex.
	updateMutex sync.Mutex
	// isUnsaved is true if the stored state may differ from state, and needsReload if it may be newer.
	isUnsaved, needsReload bool
	// unsavedChanges are those of applyUnsavedChange since the last write that has succeeded.
	unsavedChanges []func(*State)

	// tenant.mutex guards the fields below.

	// rule is nil once it is deleted. definition is its stored form.
	rule       *Rule
	definition json.RawMessage
	// A change of state needs both mutexes.
	state State
	// interrupt restarts the evaluation with the current rule.
	interrupt                context.CancelFunc
	isStarted, isMaintaining bool
	// deliveryRequests has a channel for each destination with a goroutine. It has room for one signal that state has changed.
	deliveryRequests map[api.AlertDestination]chan struct{}
	// dueAt is when the first evaluation that is not done was or will be due. nextEnd is that minus the delay, and zero until the rule has started.
	dueAt, nextEnd time.Time
	// minDueAt is the earliest time from which lateness counts. dueAt can precede it after an edit or a move.
	minDueAt time.Time
	outcome
	// defects has the defects and warnings of the statement of rule.
	defects          []string
	undeliveredCount int
	// withheldCount is the number of notifications that a full state had no room for. It stays until the rule has caught up.
	withheldCount int
	deliveryErr   error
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
	return &ruleRunner{
		tenant: t, id: id, refreshRequests: make(chan struct{}, 1), deliveryRequests: map[api.AlertDestination]chan struct{}{},
		interrupt: func() {}, dueAt: t.shard.getResumeTime(t.ref.ID),
	}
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
		r.resumeLocked(rule)
	}
	r.rule, r.definition, r.outcome, r.defects = rule, definition, outcome{}, nil
	if r.interrupt(); !r.isStarted {
		r.isStarted = true
		r.tenant.tasks.Go(r.run)
	}
}

// resumeLocked sets dueAt and nextEnd for a new version of the rule, so that the windows that an earlier one has not evaluated stay due.
func (r *ruleRunner) resumeLocked(rule *Rule) {
	delay, s := rule.Delay.Duration(), rule.getSchedule(r.tenant.ref.ID)
	// A new owner repeats the last window before the stored progress, so only the following one can be late.
	findMinDueAt := func(limit time.Time) time.Time {
		return getLatestTime(r.dueAt, getEarlierTime(s.findPreviousEnd(r.nextEnd).Add(s.every+delay), limit))
	}
	switch {
	case r.rule != nil && r.rule.CreatedAt.Equal(rule.CreatedAt):
		r.minDueAt = getEarlierTime(getLatestTime(r.dueAt, r.minDueAt), rule.UpdatedAt)
		r.nextEnd = rule.findGaplessEnd(r.tenant.ref.ID, getEarlierTime(r.nextEnd, rule.UpdatedAt.Add(-delay)))
	case r.isStarted:
		r.nextEnd = rule.CreatedAt.Add(-delay)
	case r.state.RuleCreatedAt.Equal(rule.CreatedAt) && !r.state.BacklogStart.IsZero():
		r.nextEnd = r.state.BacklogStart
	case r.dueAt.After(rule.UpdatedAt):
		r.nextEnd = r.dueAt.Add(-delay)
		r.minDueAt = findMinDueAt(r.tenant.GetTime())
	default: // The previous owner may have stored its progress under an earlier version.
		r.nextEnd = getLatestTime(r.dueAt, rule.CreatedAt).Add(-max(delay, rule.PreviousDelay.Duration()))
		r.minDueAt = findMinDueAt(rule.UpdatedAt)
		r.nextEnd = rule.findGaplessEnd(r.tenant.ref.ID, r.nextEnd)
	}
	if r.state.RuleCreatedAt.Equal(rule.CreatedAt) && !isClockSetBack(r.state.WindowEnd, r.tenant.GetTime()) {
		r.nextEnd = getLatestTime(r.nextEnd, r.state.WindowEnd)
	}
	r.dueAt = r.nextEnd.Add(delay)
}

// noteDeletionLocked makes the state forget the events that the tenant has deleted. An active instance needs a new result for that.
func (r *ruleRunner) noteDeletionLocked() {
	if activeCount, _ := r.state.measureActive(); activeCount == 0 {
		r.requestMaintenanceLocked()
	}
	signal(r.refreshRequests)
}

func (r *ruleRunner) run() {
	t := r.tenant
	for t.lifetime.Err() == nil {
		ctx, cancel := context.WithCancel(t.lifetime)
		t.mutex.Lock()
		rule, nextEnd := r.rule, r.nextEnd
		r.interrupt = cancel
		t.mutex.Unlock()
		if rule != nil {
			r.evaluateRule(ctx, rule, nextEnd)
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

// startRule adopts rule, and returns the end of its first window: the last one that ends by resumeEnd, but none before the last one that is done.
func (r *ruleRunner) startRule(rule *Rule, s schedule, resumeEnd time.Time) (end time.Time, _ error) {
	err := r.updateState(func(state *State, input changeInput) error {
		if state.WindowEnd.IsZero() && len(state.Instances) > 0 { // The release of cluster version 3 stores none.
			state.WindowEnd = getEarlierTime(s.findLastEnd(state.ChangedAt), s.findLastDueEnd(input.now))
		}
		state.adoptRule(rule, input.now)
		if end = getLatestTime(s.findLastEnd(resumeEnd), state.WindowEnd); isClockSetBack(end, input.now) {
			end = s.findLastDueEnd(input.now)
		}
		// Under a longer delay, the progress would let the next owner start before WindowEnd.
		r.isUnsaved = r.isUnsaved || len(state.Instances) > 0 && state.WindowEnd.After(s.findLastDueEnd(input.now))
		return nil
	})
	return end, err
}

// evaluateRule evaluates the windows of rule in order until ctx ends.
func (r *ruleRunner) evaluateRule(ctx context.Context, rule *Rule, resumeEnd time.Time) {
	t, s := r.tenant, rule.getSchedule(r.tenant.ref.ID)
	var end, previousEnd, minEnd time.Time
	if !r.retryUntilDone(ctx, func() (err error) {
		end, err = r.startRule(rule, s, resumeEnd)
		return err
	}) {
		return
	}
	r.maintainState() // The previous owner may have sent a health alert that it could not store.
	// An earlier release may have saved the rule, with a defect or with other labels. A statement that no longer compiles fails in each window.
	analyzed := *rule
	if analysis, err := t.analyzeRule(ctx, t.ref.ID, rule); err == nil {
		analyzed.MeasureColumns = analysis.measureColumns
		r.recordOutcome(ctx, func() { r.defects = slices.Concat(analysis.defects, analysis.warnings) })
	}
	for nextEnd := getLatestTime(end, resumeEnd); ; nextEnd = end {
		r.recordOutcome(ctx, func() { r.nextEnd, r.dueAt = nextEnd, nextEnd.Add(s.delay) })
		if r.waitUntilDue(ctx, end.Add(s.delay), !previousEnd.IsZero()) {
			end = previousEnd
		}
		w := &window{schedule: s, rule: rule, minEnd: minEnd}
		if t.Views.GetView().ClusterVersion >= release.ClusterVersion4 { // Before, the labels would change with each move between releases.
			w.rule = &analyzed
		}
		w.setEnd(end, t.GetTime())
		if ctx.Err() != nil || !r.retryUntilDone(ctx, func() error { return r.evaluateWindow(ctx, w) }) {
			return
		}
		now := t.GetTime()
		previousEnd, end, minEnd = w.end, s.findNextEnd(w.end, now), time.Time{}
		// A rule whose queries take longer than its interval would stay at the limit of the catch-up, so it goes on in the present.
		if now.Sub(w.attemptTime) > s.every && s.findCatchUpEnd(end, w.attemptTime).Equal(end) && s.findCatchUpEnd(end, now).After(end) {
			minEnd = s.findLastDueEnd(now)
		}
	}
}

// waitUntilDue returns when the window that is due at dueAt can be evaluated, or ctx ends. With mayRefresh, a deletion of events ends the
// wait early, with the result true.
func (r *ruleRunner) waitUntilDue(ctx context.Context, dueAt time.Time, mayRefresh bool) (isRefresh bool) {
	timer := time.NewTimer(dueAt.Add(acknowledgementMargin).Sub(r.tenant.GetTime()))
	defer timer.Stop()
	for {
		select {
		case <-timer.C:
			return false
		case <-r.refreshRequests:
			if mayRefresh && dueAt.After(r.tenant.GetTime()) {
				return true
			}
		case <-ctx.Done():
			return false
		}
	}
}

// window is the evaluation of one window, with what its attempts share.
type window struct {
	schedule
	rule *Rule
	// The windows that end before minEnd are skipped.
	end, minEnd time.Time
	// instant is when the window became due, on the monotonic clock, and attemptTime when its last attempt began.
	instant, attemptTime time.Time
	// hasTimedOut is true if the last attempt has exceeded query_timeout.
	hasTimedOut bool
	// dropsBacklog lets the result replace the undelivered notifications.
	dropsBacklog bool
}

func (w *window) setEnd(end, now time.Time) {
	w.end, w.hasTimedOut, w.instant = end, false, time.Now().Add(min(0, end.Add(w.delay+acknowledgementMargin).Sub(now)))
}

// skipWindows continues the rule with the window that ends at end, unless that is w.
func (r *ruleRunner) skipWindows(ctx context.Context, w *window, end time.Time) error {
	if !end.After(w.end) {
		return nil
	}
	if err := r.recordMissingResult(w, causeSkipped, end.Add(-w.every)); err != nil {
		return err
	}
	r.tenant.metrics.skips.Inc()
	w.setEnd(end, r.tenant.GetTime())
	r.recordOutcome(ctx, func() { r.nextEnd, r.dueAt = end, end.Add(w.delay) })
	return nil
}

// recordMissingResult reports that the windows from w through the one that ends at lastEnd get no result.
func (r *ruleRunner) recordMissingResult(w *window, cause healthCause, lastEnd time.Time) error {
	return r.updateState(func(s *State, input changeInput) error {
		s.adoptRule(w.rule, input.now)
		s.discardPendingInstances()
		s.fireHealthAlert(r.tenant.ref.ID, r.id, cause, w.end)
		s.WindowEnd = lastEnd
		return nil
	})
}

// evaluateWindow makes one attempt at w, or at a later window if the rule is too far behind. It returns an error if the attempt should be repeated.
func (r *ruleRunner) evaluateWindow(ctx context.Context, w *window) error {
	t := r.tenant
	w.attemptTime = t.GetTime()
	if err := r.skipWindows(ctx, w, getLatestTime(w.minEnd, w.findCatchUpEnd(w.end, w.attemptTime))); err != nil {
		return err
	}
	current, err := t.evaluateWindow(ctx, w.rule, w.end, w.instant)
	hasPreviousTimedOut := w.hasTimedOut
	switch w.hasTimedOut = apierror.HasCode(err, queryclient.CodeTimeout); {
	case ctx.Err() != nil:
		return ctx.Err()
	case err == nil:
		err = r.recordResult(ctx, w, current)
	case !isTemporary(err):
		// The object store has answered after each timeout, but an outage of it may have ended just before. So only the second one is final.
		if t.metrics.evaluations.WithLabelValues("error").Inc(); w.hasTimedOut && !hasPreviousTimedOut {
			return err
		}
		r.recordOutcome(ctx, func() { r.err = err })
		err = r.recordMissingResult(w, causeFailed, w.end)
	}
	if err != nil {
		t.metrics.evaluations.WithLabelValues("no_data").Inc()
	}
	return err
}

// recordResult makes the transitions of w. If they do not fit the state, it waits for deliveries, and then returns errStateFull.
func (r *ruleRunner) recordResult(ctx context.Context, w *window, current *result) error {
	var truncatedCount, backlogCount, withheldCount int
	var lateness time.Duration
	err := r.updateState(func(s *State, input changeInput) error {
		s.adoptRule(w.rule, input.now)
		if w.dropsBacklog {
			s.dropInstances(func(i *instance) bool { return i.getObligation(input.now) == deliveryObligation })
		}
		previousChangedAt := s.ChangedAt
		backlogCount, s.WindowEnd = s.countBacklog(input.now), w.end
		truncatedCount = s.applyResult(w.rule, current, w.end, input.deletionSnapshot)
		if backlogCount > 0 && !s.ChangedAt.Equal(previousChangedAt) && s.isOverfull(input.now) {
			withheldCount = s.countTransitionsAfter(previousChangedAt)
			return errStateFull
		}
		if lateness = input.now.Sub(w.findNextEnd(w.end, input.now).Add(w.delay)); lateness < 0 {
			s.BacklogStart = time.Time{}
		}
		if truncatedCount > 0 {
			s.fireHealthAlert(r.tenant.ref.ID, r.id, causeTruncated, w.end)
		} else if lateness < maxLateness/2 {
			s.recoveredAt = w.end
		}
		return nil
	})
	if errors.Is(err, errStateFull) {
		r.recordOutcome(ctx, func() { r.withheldCount = withheldCount })
		r.waitForDeliveries(ctx, w, backlogCount/2)
	}
	if err != nil {
		return err
	}
	r.tenant.metrics.evaluations.WithLabelValues("ok").Inc()
	r.tenant.metrics.evaluationDelay.Observe(time.Since(w.instant).Seconds())
	r.recordOutcome(ctx, func() {
		r.outcome = outcome{evaluatedThrough: w.end, truncatedCount: truncatedCount, warnings: current.warnings}
		if lateness < 0 {
			r.withheldCount = 0
		}
	})
	return nil
}

// waitForDeliveries returns once the backlog has at most maxCount instances. A destination that has accepted the health alert, but nothing
// else for maxLateness, may refuse the backlog for good. That is dropped once the rule would have to skip windows for it.
func (r *ruleRunner) waitForDeliveries(ctx context.Context, w *window, maxCount int) {
	previousCount, progressTime := 0, time.Now()
	for isDone := false; !isDone; {
		r.recordOutcome(ctx, func() {
			now, alert := r.tenant.GetTime(), r.state.findHealthAlert()
			count := r.state.countBacklog(now)
			if count != previousCount || r.deliveryErr == nil || alert == nil || alert.Delivery != deliveredFiring {
				previousCount, progressTime = count, time.Now()
			}
			w.dropsBacklog = time.Since(progressTime) > maxLateness && w.findCatchUpEnd(w.end, now).After(w.end)
			r.err, isDone = errStateFull, w.dropsBacklog || count <= maxCount
		})
		isDone = isDone || !retry.Sleep(ctx, deliveryPollInterval)
	}
}

func isTemporary(err error) bool {
	return slices.Contains([]apierror.Class{apierror.Unavailable, apierror.Throttled, apierror.Fenced}, apierror.From(err).Class)
}

// retire resolves the instances of a deleted rule, and deletes its state once they are delivered. It reports whether it has removed the runner.
func (r *ruleRunner) retire(ctx context.Context) bool {
	for isDeleted := false; !isDeleted; {
		if !r.retryUntilDone(ctx, func() error {
			return r.updateState(func(s *State, input changeInput) error {
				if s.resolveAll(input.now, input.now); input.now.Sub(s.ChangedAt) > maxFinalDeliveryTime {
					r.tenant.metrics.notifications.WithLabelValues("dropped").Add(float64(len(s.Instances)))
					s.Instances = nil
				}
				isDeleted = len(s.Instances) == 0
				return nil
			})
		}) || !isDeleted && !retry.Sleep(ctx, deliveryPollInterval) {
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
