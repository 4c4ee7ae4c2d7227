package alerting

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/alerting/notify"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/tenant"
)

// Silence is the stored form of a silence, a document of metastore.SilenceKind.
type Silence struct {
	api.Silence
	// KeyTables are those of the key that saved it. It applies only to the instances of rules that read no others, and only a key with all of them may see it.
	KeyTables tenant.TableSet `json:"key_tables,omitempty"`
	// No deletion up to Snapshot has affected the values of Matchers, which are often copied from an instance.
	Snapshot int64 `json:"snapshot,omitempty"`
	// HashedMatchers has the other matchers, with a hash of Salt and the value. They are written from cluster version 4 on.
	HashedMatchers map[string]string `json:"hashed_matchers,omitempty"`
	Salt           string            `json:"salt,omitempty"`

	// isExtended marks one rule's copy of a silence that has ended, while a window that ends before it is not done.
	isExtended bool
}

// NewSilence applies the defaults to definition, and validates it.
func NewSilence(definition api.Silence, owner *tenant.Tenant, keyTables tenant.TableSet, now time.Time) (Silence, error) {
	s := Silence{Silence: definition, KeyTables: keyTables, Snapshot: owner.DeletionSnapshot}
	s.StartsAt = cmp.Or(s.StartsAt, now.Truncate(time.Second)).UTC()
	s.EndsAt, s.Duration = cmp.Or(s.EndsAt, s.StartsAt.Add(s.Duration.Duration())).UTC(), 0
	switch {
	case len(s.Matchers) == 0:
		return s, errors.New(`matchers is empty: expected labels and their values, as in {"alertname": "errors"}`)
	case definition.EndsAt.IsZero() == (definition.Duration == 0):
		return s, errors.New("expected exactly one of ends_at and duration")
	case !s.EndsAt.After(getLatestTime(s.StartsAt, now)):
		return s, fmt.Errorf("the silence ends at %s: expected a time in the future, and after starts_at", s.EndsAt.Format(time.RFC3339))
	}
	for name, expected := range s.Matchers {
		if name == "" || strings.TrimSpace(name) != name || strings.ContainsAny(name[len(name)-1:], "!=~<>") {
			return s, fmt.Errorf("the matcher %.100q is not the name of a label: a silence supports only equality, without operators or spaces", name)
		}
		if name == tenantLabel && expected != owner.ID {
			return s, fmt.Errorf("the matcher %s is %.100q, but each of the tenant's alerts has %q", tenantLabel, expected, owner.ID)
		} else if expected == erasedValue {
			return s, fmt.Errorf("the matcher %.100q is %s, which stands for a value that a deletion has hidden: expected that value", name, erasedValue)
		}
	}
	return s, nil
}

// GetRuleID returns the ID of the only rule that s applies to, or "".
func (s *Silence) GetRuleID() string { return s.Matchers[nameLabel] }

// CheckSilenceLabels returns an error if s requires a label that no instance of rule can have.
func (e *Evaluator) CheckSilenceLabels(ctx context.Context, tenantID string, s *Silence, rule *Rule) error {
	analysis, err := e.analyzeRule(ctx, tenantID, rule)
	if err != nil { // A rule that does not compile has no known labels.
		return ctx.Err()
	}
	names := rule.listLabelNames(analysis)
	for name, expected := range s.Matchers {
		if expected != "" && !slices.ContainsFunc(names, func(label string) bool { return label == name || notify.ConvertName(label) == name }) {
			return apierror.New(apierror.Invalid, "invalid_silence", "alert %q has no label %.100q, so nothing would be silenced: its labels are %s", rule.ID, name, strings.Join(names, ", "))
		}
	}
	return nil
}

// findLabel returns the value of the label that has name, here or in an Alertmanager.
func findLabel(labels map[string]string, name string) string {
	if value, exists := labels[name]; exists || !strings.Contains(name, "_") {
		return value
	}
	for _, original := range slices.Sorted(maps.Keys(labels)) {
		if len(original)+1 >= len(name) && notify.ConvertName(original) == name {
			return labels[original]
		}
	}
	return ""
}

// covers reports whether s is in force at now and began before the end of i, or was in force during all of i so far.
// A rule that catches up finds i only after the end of s.
func (s *Silence) covers(i *instance, now time.Time) bool {
	switch {
	case now.Before(s.EndsAt):
		return !now.Before(s.StartsAt) && (i.isActive() || i.EndsAt.After(s.StartsAt))
	case i.StartsAt.Before(s.StartsAt) || i.isHealthAlert():
		return false
	case i.isActive():
		return s.isExtended
	}
	return !i.EndsAt.After(s.EndsAt)
}

// listSilencesLocked returns the tenant's silences as they apply to the rule.
func (r *ruleRunner) listSilencesLocked() []Silence {
	silences := r.tenant.silences
	if now := r.tenant.GetTime(); r.rule != nil && slices.ContainsFunc(silences, func(s Silence) bool { return s.EndsAt.After(r.nextEnd) && !s.EndsAt.After(now) }) {
		silences = slices.Clone(silences)
		for index := range silences {
			silences[index].isExtended = silences[index].EndsAt.After(r.nextEnd)
		}
	}
	return silences
}

func (s *Silence) matches(ruleID string, i *instance, now time.Time) bool {
	if !s.covers(i, now) || !AllowsTables(s.KeyTables, i.Tables) {
		return false
	}
	if expected, exists := s.Matchers[nameLabel]; exists && expected != ruleID {
		return false
	}
	for name, expected := range s.Matchers {
		if name != nameLabel && name != tenantLabel && expected != findLabel(i.Labels, name) {
			return false
		}
	}
	for name, expected := range s.HashedMatchers {
		if expected != s.hashValue(findLabel(i.Labels, name)) {
			return false
		}
	}
	return true
}

// isSilenced reports whether a silence holds back the firing of i. The resolution of a delivered firing is never held back.
func isSilenced(silences []Silence, ruleID string, i *instance, now time.Time) bool {
	return i.Delivery == deliveredNothing && slices.ContainsFunc(silences, func(s Silence) bool { return s.matches(ruleID, i, now) })
}
