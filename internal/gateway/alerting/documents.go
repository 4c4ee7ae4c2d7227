package alerting

import (
	"context"
	"encoding/json"
	"slices"
	"sync"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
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

// loadStatesLocked creates a runner for each state. The next snapshot of the rules starts them.
func (e *Evaluator) loadStatesLocked(states map[tenant.Ref][]metastore.Document) {
	for ref, documents := range states {
		for _, document := range documents {
			var state State
			if err := json.Unmarshal(document.Definition, &state); err != nil {
				e.node.Logger.Error("skipped an alert state that cannot be decoded", "tenant", ref.ID, "id", document.ID, "error", err)
			} else if t := e.getTenantLocked(ref); t != nil {
				t.mutex.Lock()
				t.getRunnerLocked(document.ID).state = state
				t.mutex.Unlock()
			}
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
		followers.Go(func() { e.Store.FollowDocuments(ctx, metastore.AlertKind, isSelected, e.applyRules) })
	})
	followers.Go(func() {
		e.Store.FollowDocuments(ctx, metastore.SilenceKind, isSelected, func(changes []metastore.DocumentChange, isSnapshot bool) {
			e.applySilences(changes, isSnapshot)
			followRules()
		})
	})
}

// groupChangesLocked returns the last definition of each ID, by tenant. For a snapshot, it has every tenant that has a runner.
func (e *Evaluator) groupChangesLocked(changes []metastore.DocumentChange, isSnapshot bool) map[*tenantRunner]map[string]json.RawMessage {
	groups := map[*tenantRunner]map[string]json.RawMessage{}
	if isSnapshot {
		for _, t := range e.tenants {
			groups[t] = map[string]json.RawMessage{}
		}
	}
	for _, change := range changes {
		if t := e.getTenantLocked(change.Owner); t != nil {
			if groups[t] == nil {
				groups[t] = map[string]json.RawMessage{}
			}
			groups[t][change.ID] = change.Definition
		}
	}
	return groups
}

func (e *Evaluator) applyRules(changes []metastore.DocumentChange, isSnapshot bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for t, definitions := range e.groupChangesLocked(changes, isSnapshot) {
		t.mutex.Lock()
		for id, definition := range definitions {
			t.getRunnerLocked(id).setRuleLocked(definition)
		}
		if isSnapshot {
			for id, runner := range t.rules {
				runner.setRuleLocked(definitions[id])
			}
		}
		t.mutex.Unlock()
	}
	for _, owned := range e.shards {
		if owned != nil {
			owned.hasRules = true
		}
	}
}

func (e *Evaluator) applySilences(changes []metastore.DocumentChange, isSnapshot bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for t, definitions := range e.groupChangesLocked(changes, isSnapshot) {
		t.mutex.Lock()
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
		t.mutex.Unlock()
	}
}
