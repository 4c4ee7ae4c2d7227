package alerting

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/tenant"
)

// erasedValue is shown instead of the value of a matcher that is stored as a hash.
const erasedValue = "[erased]"

// isEventLabel reports whether a label with name can be event data.
func isEventLabel(name string) bool { return !slices.Contains(metastore.ReservedAlertLabels, name) }

func (s *Silence) hashValue(value string) string {
	return fmt.Sprintf("%.8x", sha256.Sum256([]byte(s.Salt+value)))
}

// Describe returns the public form of s.
func (s *Silence) Describe() api.Silence {
	described := s.Silence
	described.Matchers = map[string]string{}
	maps.Copy(described.Matchers, s.Matchers)
	for name := range s.HashedMatchers {
		described.Matchers[name] = erasedValue
	}
	return described
}

// predates reports whether a matcher of s may have a value that the deletion at deletionSnapshot has deleted.
func (s *Silence) predates(deletionSnapshot int64) bool {
	return s.Snapshot < deletionSnapshot && slices.ContainsFunc(slices.Collect(maps.Keys(s.Matchers)), isEventLabel)
}

// silencedRule is a rule to which a silence may apply, with its instances.
type silencedRule struct {
	*Rule
	instances []instance
}

// eraseMatchers advances s past the deletions up to deletionSnapshot that the active instances of rules have passed. A value that such
// a deletion may have deleted is replaced by its hash, unless a rule or a later instance has it too. So s silences what it did before.
func (s *Silence) eraseMatchers(rules []silencedRule, deleted deletedTables, deletionSnapshot int64) {
	isAffected := deleted == nil || s.GetRuleID() == "" || len(rules) == 0
	for _, rule := range rules {
		isAffected = isAffected || slices.ContainsFunc(rule.Tables, func(table tenant.Table) bool { return deleted[table] > s.Snapshot })
		for _, i := range rule.instances {
			if i.isActive() {
				deletionSnapshot = min(deletionSnapshot, i.Snapshot)
			}
		}
	}
	if deletionSnapshot <= s.Snapshot {
		return
	}
	s.Snapshot = deletionSnapshot
	for name, value := range s.Matchers {
		if !isAffected || !isEventLabel(name) || value == "" || slices.ContainsFunc(rules, func(rule silencedRule) bool {
			return findLabel(rule.Labels, name) == value ||
				slices.ContainsFunc(rule.instances, func(i instance) bool { return i.Snapshot >= s.Snapshot && findLabel(i.Labels, name) == value })
		}) {
			continue
		}
		if s.HashedMatchers == nil {
			s.HashedMatchers, s.Salt = map[string]string{}, rand.Text()
		}
		s.HashedMatchers[name] = s.hashValue(value)
		delete(s.Matchers, name)
	}
}

// eraseSilenceMatchers applies eraseMatchers to the stored form of a silence. It takes a turn at the CPU, since it reads each instance.
func (t *tenantRunner) eraseSilenceMatchers(silence Silence, deletionSnapshot int64) error {
	deleted, err := t.getDeletedTables(deletionSnapshot)
	if err != nil {
		return err
	}
	slot, err := t.cpuSlots.NewJob(t.ref.ID, tenant.DefaultWeight).Acquire(t.lifetime)
	if err != nil {
		return err
	}
	var rules []silencedRule
	t.mutex.Lock()
	for id, runner := range t.rules {
		if runner.rule != nil && (silence.GetRuleID() == "" || silence.GetRuleID() == id) {
			rules = append(rules, silencedRule{runner.rule, runner.state.Instances})
		}
	}
	t.mutex.Unlock()
	previous := encodeJSON(silence)
	silence.Matchers, silence.HashedMatchers = maps.Clone(silence.Matchers), maps.Clone(silence.HashedMatchers)
	silence.eraseMatchers(rules, deleted, deletionSnapshot)
	slot.Release()
	return t.Store.UpdateDocument(t.lifetime, metastore.SilenceKind, t.ref, silence.ID, func(stored json.RawMessage) (json.RawMessage, error) {
		var current Silence
		_ = json.Unmarshal(stored, &current) // It fails for a deleted silence.
		if !slices.Equal(encodeJSON(current), previous) {
			return stored, nil
		} else if next := encodeJSON(silence); metastore.SilenceKind.CheckSize(next) == nil {
			return next, nil
		}
		return nil, nil // The hashes do not fit. Without the silence, no page is missed.
	})
}
