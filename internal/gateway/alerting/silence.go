package alerting

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/tenant"
)

// Silence is the stored form of a silence, a document of metastore.SilenceKind.
type Silence struct {
	api.Silence
	// KeyTables are those of the key that saved it. It applies only to the instances of rules that read no others, and only a key with all of them may see it.
	KeyTables tenant.TableSet `json:"key_tables,omitempty"`
}

// NewSilence applies the defaults to definition, and validates it.
func NewSilence(definition api.Silence, keyTables tenant.TableSet, now time.Time) (Silence, error) {
	s := Silence{Silence: definition, KeyTables: keyTables}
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
	return s, nil
}

func (s *Silence) matches(ruleID string, i *instance, now time.Time) bool {
	if now.Before(s.StartsAt) || !now.Before(s.EndsAt) || !AllowsTables(s.KeyTables, i.Tables) {
		return false
	}
	for name, expected := range s.Matchers {
		if name == nameLabel && expected != ruleID || name != nameLabel && name != tenantLabel && expected != i.Labels[name] {
			return false
		}
	}
	return true
}

// isSilenced reports whether a silence holds back the firing of i. The resolution of a delivered firing is never held back.
func isSilenced(silences []Silence, ruleID string, i *instance, now time.Time) bool {
	return i.Delivery == deliveredNothing && slices.ContainsFunc(silences, func(s Silence) bool { return s.matches(ruleID, i, now) })
}
