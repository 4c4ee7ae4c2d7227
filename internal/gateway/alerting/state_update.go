package alerting

import (
	"fmt"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/apierror"
)

// changeInput is what a change of a state may depend on.
type changeInput struct {
	now              time.Time
	deletionSnapshot int64
}

// updateState applies change, unless that is nil, to a copy of the state. It stores the copy if it differs, and then makes it current.
func (r *ruleRunner) updateState(change func(*State, changeInput) error) error {
	r.updateMutex.Lock()
	defer r.updateMutex.Unlock()
	if err := r.reloadState(); err != nil {
		return err
	}
	t, now := r.tenant, r.tenant.GetTime()
	t.mutex.Lock()
	previous, deletionSnapshot, silences, nextEnd := r.state, t.deletionSnapshot, r.listSilencesLocked(), r.nextEnd
	t.mutex.Unlock()
	next := previous.clone()
	if next.predates(deletionSnapshot) {
		deleted, err := t.getDeletedTables(deletionSnapshot)
		if err != nil {
			return err
		}
		next.exemptOtherTables(deleted, deletionSnapshot)
	}
	if change != nil {
		if err := change(&next, changeInput{now, deletionSnapshot}); err != nil {
			return err
		}
	}
	if !next.recoveredAt.IsZero() && !next.isHealthAlertWaiting(func(i *instance) bool { return isSilenced(silences, r.id, i, now) }) {
		next.resolveHealthAlert(next.recoveredAt)
	}
	next.omitUndeliverable()
	next.eraseDeletedData(deletionSnapshot, now, t.erasureTimeout)
	next.trimFormerDestinations(now)
	if r.isUnsaved || next.droppedCount > 0 || !next.isStoredAs(previous) {
		next.trim(now)
		droppedCount := next.droppedCount
		if next.droppedCount = 0; droppedCount > 0 {
			next.fireHealthAlert(t.ref.ID, r.id, causeDropped, getEarlierTime(now, getLatestTime(nextEnd, next.WindowEnd, next.ChangedAt)))
		}
		err := t.states.writeState(r.id, next.encode())
		if r.isUnsaved, r.needsReload = err != nil, err != nil; err != nil {
			return err
		}
		r.unsavedChanges = nil
		t.metrics.notifications.WithLabelValues("dropped").Add(float64(droppedCount))
	}
	r.publishState(next)
	return nil
}

// publishState makes state current. REQUIRES: updateMutex.
func (r *ruleRunner) publishState(state State) {
	r.tenant.mutex.Lock()
	defer r.tenant.mutex.Unlock()
	r.state = state
	r.requestDeliveryLocked()
}

// reloadState reads the state again after a failed write, which may have been applied. REQUIRES: updateMutex.
func (r *ruleRunner) reloadState() error {
	if !r.needsReload {
		return nil
	}
	t := r.tenant
	document, err := t.Store.GetDocument(t.lifetime, metastore.AlertStateKind, t.ref, r.id)
	if err != nil && apierror.From(err).Class != apierror.NotFound {
		return fmt.Errorf("read the state after a failed write: %w", err)
	}
	stored, err := decodeState(document.Definition, t.ref.ID, r.id)
	if err != nil || document.Definition == nil { // The next write replaces a state that cannot be decoded.
		stored = State{RuleCreatedAt: r.state.RuleCreatedAt, ChangedAt: r.state.ChangedAt, Notifier: r.state.Notifier}
	}
	if stored.RuleCreatedAt.Equal(r.state.RuleCreatedAt) {
		stored.WindowEnd = getLatestTime(stored.WindowEnd, r.state.WindowEnd)
	}
	for _, change := range r.unsavedChanges {
		change(&stored)
	}
	r.needsReload = false
	r.publishState(stored)
	return nil
}

// applyUnsavedChange applies change to the current state before it is stored, and reports whether it had an effect.
// REQUIRES: change has no effect on a state that has it.
func (r *ruleRunner) applyUnsavedChange(change func(*State)) bool {
	r.updateMutex.Lock()
	defer r.updateMutex.Unlock()
	next := r.state.clone()
	if change(&next); next.isStoredAs(r.state) {
		return false
	}
	r.isUnsaved, r.unsavedChanges = true, append(r.unsavedChanges, change)
	r.publishState(next)
	return true
}

func (r *ruleRunner) isLateLocked() bool {
	return r.rule != nil && !r.nextEnd.IsZero() && r.tenant.GetTime().Sub(getLatestTime(r.dueAt, r.minDueAt)) > maxLateness
}

// requestMaintenanceLocked starts maintainState if the state may need a change that cannot wait for the rule's next result.
func (r *ruleRunner) requestMaintenanceLocked() {
	if r.rule != nil && !r.isMaintaining && (r.isLateLocked() || r.state.predates(r.tenant.deletionSnapshot)) {
		r.isMaintaining = true
		r.tenant.tasks.Go(func() {
			r.maintainState()
			r.tenant.mutex.Lock()
			defer r.tenant.mutex.Unlock()
			r.isMaintaining = false
		})
	}
}

// maintainState fires the health alert of a late rule, and erases deleted data. The next request repeats a failed attempt.
func (r *ruleRunner) maintainState() {
	t := r.tenant
	var lateEnd time.Time
	err := r.updateState(func(s *State, _ changeInput) error {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if r.isLateLocked() && s.RuleCreatedAt.Equal(r.rule.CreatedAt) {
			if lateEnd = r.nextEnd; s.BacklogStart.IsZero() {
				s.BacklogStart = lateEnd
			}
			s.fireHealthAlert(t.ref.ID, r.id, causeLate, lateEnd)
		}
		return nil
	})
	if err != nil && !lateEnd.IsZero() && isRefusal(err) {
		// The tenant exceeds its share of the metastore, which is the reason for the lateness.
		r.applyUnsavedChange(func(s *State) { s.fireHealthAlert(t.ref.ID, r.id, causeLate, lateEnd) })
	}
}

func isRefusal(err error) bool {
	class := apierror.From(err).Class
	return class == apierror.Invalid || class == apierror.Throttled
}
