package alerting

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/tenant"
)

// queryCapacity is the total weight of a tenant's running queries. Each weighs a share that follows the tenant's current limit.
const queryCapacity = 1 << 30

const (
	// endedSilenceLifetime covers the difference between the clocks of gateways, and the delay of a delivery.
	endedSilenceLifetime = time.Minute
	// maxSilenceExtension bounds the time for which an ended silence is kept for a rule that is behind.
	maxSilenceExtension = 24 * time.Hour
)

// tenantRunner has what the rules of one tenant share. No rule waits for anything of another tenant, except for the fair turns at
// the CPU and the metastore.
type tenantRunner struct {
	*Evaluator
	ref   tenant.Ref
	shard *shard
	// lifetime ends with the claim of the shard, or once the tenant is deleted or has no documents.
	lifetime context.Context
	cancel   context.CancelFunc

	watermark     watermark
	states        stateWriter
	querySlots    *semaphore.Weighted
	sendSlots     sendSlots
	deletedTables deletedTableCache
	// silenceMaintenance is held while maintainSilences writes.
	silenceMaintenance sync.Mutex

	mutex    sync.Mutex // Guards the fields below, and the mutable ones of each ruleRunner.
	rules    map[string]*ruleRunner
	silences []Silence
	// updates are not applied yet. While there are any, one goroutine runs applyUpdates.
	updates        []documentUpdate
	hasLoadedRules bool
	// deletionSnapshot is the tenant's DeletionSnapshot as of the last view.
	deletionSnapshot int64
}

func newTenantRunner(e *Evaluator, ref tenant.Ref, owned *shard) *tenantRunner {
	t := &tenantRunner{Evaluator: e, ref: ref, shard: owned, querySlots: semaphore.NewWeighted(queryCapacity), rules: map[string]*ruleRunner{}}
	t.lifetime, t.cancel = context.WithCancel(owned.lifetime)
	t.states.writeBatch = func(definitions map[string]json.RawMessage) error {
		err := t.noteFencing(e.Store.WriteAlertStates(t.lifetime, owned.claim, ref, definitions))
		if err == nil {
			e.metrics.stateWrites.Add(float64(len(definitions)))
		}
		return err
	}
	return t
}

// noteFencing returns err. If that is metaapi.ErrFenced, it first stops the shard.
func (t *tenantRunner) noteFencing(err error) error {
	if errors.Is(err, metaapi.ErrFenced) {
		t.shard.cancel()
	}
	return err
}

// getTenant returns the tenant's current record.
func (t *tenantRunner) getTenant() (*tenant.Tenant, error) {
	owner, exists := t.Views.GetView().GetTenant(t.ref.ID)
	if !exists || owner.Ref() != t.ref {
		return nil, apierror.New(apierror.Unavailable, "tenant_not_found", "the evaluating gateway does not know tenant %q yet", t.ref.ID)
	}
	return owner, nil
}

// evaluateWindow runs the query of rule once the events that were acknowledged before instant are visible.
// The tenant's rules use at most half of its query_concurrency.
func (t *tenantRunner) evaluateWindow(ctx context.Context, rule *Rule, end, instant time.Time) (*result, error) {
	owner, err := t.getTenant()
	if err != nil {
		return nil, err
	}
	if owner.IsSuspended {
		return nil, apierror.New(apierror.Unavailable, "tenant_suspended", "tenant %q is suspended", owner.ID)
	}
	snapshot, err := t.watermark.waitUntil(ctx, instant, func() error { return t.watermark.advance(t.lifetime, t.runScheduledQuery, owner) })
	if err != nil {
		return nil, apierror.New(apierror.Unavailable, apierror.From(err).Code, "acknowledged events may be missing: %v", err)
	}
	weight := int64(queryCapacity / ((owner.Limits.QueryConcurrency + 1) / 2))
	if err := t.querySlots.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	defer t.querySlots.Release(weight)
	current, err := t.queryWindow(ctx, t.runScheduledQuery, owner, rule, end, max(snapshot, owner.DeletionSnapshot))
	if err != nil {
		return nil, err
	}
	return current, t.watermark.checkNotRestored(snapshot, current.snapshot)
}

// getRunnerLocked returns the runner of a rule, and creates one that is not started if there is none.
func (t *tenantRunner) getRunnerLocked(id string) *ruleRunner {
	if t.rules[id] == nil {
		t.rules[id] = newRuleRunner(t, id)
	}
	return t.rules[id]
}

// applyDeletionSnapshot notifies every rule if the tenant has deleted events since the last call.
func (t *tenantRunner) applyDeletionSnapshot(snapshot int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if snapshot > t.deletionSnapshot {
		t.deletionSnapshot = snapshot
		for _, runner := range t.rules {
			runner.noteDeletionLocked()
		}
	}
}

func (t *tenantRunner) requestMaintenance() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, runner := range t.rules {
		runner.requestMaintenanceLocked()
	}
}

// maintainSilences deletes the silences whose end every rule has passed by endedSilenceLifetime, and erases the deleted values of the
// others, unless an earlier call is still doing so.
func (t *tenantRunner) maintainSilences() {
	now := t.GetTime()
	t.mutex.Lock()
	silences, deletionSnapshot, isLoaded, progress := t.silences, t.deletionSnapshot, t.hasLoadedRules, now
	for _, runner := range t.rules {
		if runner.rule != nil {
			progress = getEarlierTime(progress, getLatestTime(runner.nextEnd, now.Add(-maxSilenceExtension)))
		}
	}
	t.mutex.Unlock()
	hasEnded := func(s *Silence) bool { return progress.Sub(s.EndsAt) > endedSilenceLifetime }
	mayErase := t.Views.GetView().ClusterVersion >= release.ClusterVersion4
	silences = slices.DeleteFunc(slices.Clone(silences), func(s Silence) bool { return !hasEnded(&s) && (!mayErase || !s.predates(deletionSnapshot)) })
	if len(silences) == 0 || !isLoaded || !t.silenceMaintenance.TryLock() {
		return
	}
	t.tasks.Go(func() {
		defer t.silenceMaintenance.Unlock()
		for _, silence := range silences {
			if !hasEnded(&silence) {
				_ = t.eraseSilenceMatchers(silence, deletionSnapshot) // The next call repeats a failed attempt.
				continue
			}
			// A failed deletion is repeated by the next call.
			_ = t.Store.UpdateDocument(t.lifetime, metastore.SilenceKind, t.ref, silence.ID, func(stored json.RawMessage) (json.RawMessage, error) {
				var current Silence
				if json.Unmarshal(stored, &current) == nil && hasEnded(&current) {
					return nil, nil
				}
				return stored, nil
			})
		}
	})
}

// getProgress returns the time, at most limit, before which every evaluation that was due is done. hasRules is false if there is none to do.
func (t *tenantRunner) getProgress(limit time.Time) (progress time.Time, hasRules bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	progress = limit
	for _, runner := range t.rules {
		if runner.rule != nil && (runner.state.BacklogStart.IsZero() || !runner.isLateLocked()) {
			progress = getEarlierTime(progress, runner.dueAt)
		}
	}
	if len(t.updates) > 0 {
		progress = getEarlierTime(progress, t.updates[0].pendingSince)
	}
	return progress, len(t.rules)+len(t.updates) > 0
}
