package alerting

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/tenant"
)

// getTenantLocked returns the runner of a tenant, and creates it if there is none. It returns nil if the tenant's shard is not claimed.
func (e *Evaluator) getTenantLocked(ref tenant.Ref) *tenantRunner {
	if owned := e.shards[getShardIndex(ref.ID)]; e.tenants[ref] == nil && owned != nil && !e.Views.GetView().IsTenantDeleted(ref) {
		t := newTenantRunner(e, ref, owned)
		if owner, err := t.getTenant(); err == nil {
			t.deletionSnapshot = owner.DeletionSnapshot
		}
		e.tenants[ref] = t
	}
	return e.tenants[ref]
}

// documentUpdate is documents of one kind that wait to be decoded. applyLocked needs the tenant's mutex.
type documentUpdate struct {
	documents   metastore.EncodedDocuments
	isSnapshot  bool
	applyLocked func(t *tenantRunner, definitions map[string]json.RawMessage, isSnapshot bool)
	// pendingSince bounds the tenant's progress until the update is applied.
	pendingSince time.Time
}

// enqueueUpdatesLocked gives each tenant its changes. A snapshot goes to every tenant that has a runner.
func (e *Evaluator) enqueueUpdatesLocked(changes map[tenant.Ref]metastore.EncodedDocuments, update documentUpdate) {
	recipients := map[*tenantRunner]bool{}
	if update.isSnapshot {
		for _, t := range e.tenants {
			recipients[t] = true
		}
	}
	for ref := range changes {
		if t := e.getTenantLocked(ref); t != nil {
			recipients[t] = true
		}
	}
	for t := range recipients {
		t.mutex.Lock()
		if update.documents, update.pendingSince = changes[t.ref], e.GetTime().Add(-lateAfter); !t.hasLoadedRules {
			update.pendingSince = t.shard.getResumeTime(t.ref.ID)
		}
		if t.updates = append(t.updates, update); len(t.updates) == 1 {
			t.tasks.Go(t.applyUpdates)
		}
		t.mutex.Unlock()
	}
}

// applyUpdates applies the tenant's updates in order, until none is left. It retries while the key of its documents is unavailable.
func (t *tenantRunner) applyUpdates() {
	for delay, isDone := (retry.Backoff{}), false; !isDone; {
		t.mutex.Lock()
		update := t.updates[0]
		t.mutex.Unlock()
		definitions, err := t.Store.DecodeDocuments(t.lifetime, t.ref, update.documents)
		t.mutex.Lock()
		if err == nil {
			update.applyLocked(t, definitions, update.isSnapshot)
			t.updates = slices.Delete(t.updates, 0, 1)
		}
		isDone = len(t.updates) == 0
		t.mutex.Unlock()
		if err == nil {
			continue
		} else if delay == (retry.Backoff{}) && t.lifetime.Err() == nil {
			t.node.Logger.Warn("cannot decode a tenant's alert documents", "tenant", t.ref.ID, "error", err)
		}
		if !delay.Wait(t.lifetime) {
			return
		}
	}
}

// applyStatesLocked creates a runner for each state. The next snapshot of the rules starts them.
func (t *tenantRunner) applyStatesLocked(definitions map[string]json.RawMessage, _ bool) {
	for id, definition := range definitions {
		if definition == nil {
			continue
		}
		if state, err := decodeState(definition, t.ref.ID, id); err != nil {
			t.node.Logger.Error("skipped an alert state that cannot be decoded", "tenant", t.ref.ID, "id", id, "error", err)
		} else {
			t.getRunnerLocked(id).state = state
		}
	}
}

// startFollowers follows the silences of the claimed shards and, once it has them, the rules.
func (e *Evaluator) startFollowers(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	var followers sync.WaitGroup
	e.stopFollowers = func() {
		cancel()
		followers.Wait()
	}
	shards := e.shards
	isSelected := func(owner tenant.Ref) bool { return shards[getShardIndex(owner.ID)] != nil }
	followRules := sync.OnceFunc(func() {
		followers.Go(func() { e.Store.FollowDocuments(ctx, metastore.AlertKind, isSelected, e.enqueueRules) })
	})
	followers.Go(func() {
		e.Store.FollowDocuments(ctx, metastore.SilenceKind, isSelected, func(changes map[tenant.Ref]metastore.EncodedDocuments, isSnapshot bool) {
			e.mutex.Lock()
			e.enqueueUpdatesLocked(changes, documentUpdate{isSnapshot: isSnapshot, applyLocked: (*tenantRunner).applySilencesLocked})
			e.mutex.Unlock()
			followRules()
		})
	})
}

func (e *Evaluator) enqueueRules(changes map[tenant.Ref]metastore.EncodedDocuments, isSnapshot bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.enqueueUpdatesLocked(changes, documentUpdate{isSnapshot: isSnapshot, applyLocked: (*tenantRunner).applyRulesLocked})
	for _, owned := range e.shards {
		if owned != nil {
			owned.hasRules = true
		}
	}
}

func (t *tenantRunner) applyRulesLocked(definitions map[string]json.RawMessage, isSnapshot bool) {
	for id, definition := range definitions {
		t.getRunnerLocked(id).setRuleLocked(definition)
	}
	if t.hasLoadedRules = true; isSnapshot {
		for id, runner := range t.rules {
			runner.setRuleLocked(definitions[id])
		}
	}
}

func (t *tenantRunner) applySilencesLocked(definitions map[string]json.RawMessage, isSnapshot bool) {
	silences := slices.DeleteFunc(slices.Clone(t.silences), func(s Silence) bool {
		_, isChanged := definitions[s.ID]
		return isSnapshot || isChanged
	})
	for _, definition := range definitions {
		var silence Silence
		if json.Unmarshal(definition, &silence) == nil { // It fails for a deletion.
			silences = append(silences, silence)
		}
	}
	t.silences = silences
}
