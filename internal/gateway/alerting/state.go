package alerting

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	// maxActiveCount and maxActiveBytes bound the pending and firing instances of one rule.
	maxActiveCount = 200
	maxActiveBytes = 96 << 10
	// maxGrowthBytes is how far newer values may take them beyond that. An instance whose values do not fit fires without them.
	maxGrowthBytes = 32 << 10
	// maxHistoryCount bounds the resolved instances that have no undelivered notification.
	maxHistoryCount = 50
	// stateSlackBytes is room for the changes that do not trim a state: the marks of deliveries.
	stateSlackBytes = 32 << 10
)

// delivery is how far the notifications of an instance have come.
type delivery string

const (
	deliveredNothing    delivery = ""
	deliveredFiring     delivery = "firing"
	deliveredResolution delivery = "resolved"
	// deliverySilenced and deliveryOmitted are final, for a resolved instance that was silenced, or that had no destination.
	deliverySilenced delivery = "silenced"
	deliveryOmitted  delivery = "omitted"
)

// instance is the stored form of an api.AlertInstance. Its maps and slices are immutable.
type instance struct {
	Fingerprint string            `json:"fingerprint,omitempty"`
	Labels      map[string]string `json:"labels,omitempty"`
	Values      map[string]string `json:"values,omitempty"`
	ActiveAt    time.Time         `json:"active_at"`
	StartsAt    time.Time         `json:"starts_at,omitzero"`
	EndsAt      time.Time         `json:"ends_at,omitzero"`
	Delivery    delivery          `json:"delivery,omitempty"`
	// Tables and Snapshot are those from which Labels and Values were read.
	Tables   []tenant.Table `json:"tables,omitempty"`
	Snapshot int64          `json:"snapshot"`
}

func (i *instance) getState() api.AlertState {
	switch {
	case i.StartsAt.IsZero():
		return api.AlertPending
	case i.EndsAt.IsZero():
		return api.AlertFiring
	}
	return api.AlertResolved
}

func (i *instance) isActive() bool { return i.EndsAt.IsZero() }

// isUndelivered reports whether a destination is owed a notification of i, unless it is silenced.
func (i *instance) isUndelivered() bool {
	return !i.StartsAt.IsZero() && i.Delivery == deliveredNothing || !i.isActive() && i.Delivery == deliveredFiring
}

func (i *instance) eraseEventData() { i.Fingerprint, i.Labels, i.Values = "", nil, nil }

// anonymize removes the event data of i, but leaves it deliverable. The fingerprint of labels is event data, so a random one replaces it.
func (i *instance) anonymize(deletionSnapshot int64) {
	if len(i.Labels) > 0 {
		i.Fingerprint = fmt.Sprintf("%016x", rand.Uint64())
	}
	i.Labels, i.Values, i.Snapshot = nil, nil, deletionSnapshot
}

func (i *instance) describe() api.AlertInstance {
	return api.AlertInstance{
		State: i.getState(), Fingerprint: i.Fingerprint, Labels: i.Labels, Values: i.Values,
		ActiveAt: i.ActiveAt, StartsAt: i.StartsAt, EndsAt: i.EndsAt, IsErased: i.Fingerprint == "",
	}
}

// notifier has what a notification needs of its rule, so that the instances of a deleted rule can be resolved.
type notifier struct {
	Title       string `json:"title"`
	Description string `json:"description,omitempty"`
	ExternalURL string `json:"external_url"`
	// Labels are the rule's own, which are not event data.
	Labels map[string]string `json:"labels,omitempty"`
	api.AlertDestination
}

func (n notifier) hasDestination() bool { return n.AlertDestination != api.AlertDestination{} }

// State is the stored state of a rule, a document of metastore.AlertStateKind. It is also the rule's history, and its queue of notifications.
//
// Invariants:
//  1. No two active instances have one fingerprint, and the instances of one fingerprint are in the order of StartsAt.
//  2. Each transition has a later time than the previous ones, so Fingerprint and StartsAt identify an instance.
//  3. The key that saved the rule from which Notifier is may read the tables of every instance.
type State struct {
	// RuleCreatedAt tells the rule from an earlier one with its ID.
	RuleCreatedAt time.Time `json:"rule_created_at"`
	// ChangedAt is the time of the last transition.
	ChangedAt time.Time  `json:"changed_at"`
	Notifier  notifier   `json:"notifier"`
	Instances []instance `json:"instances"`
}

func (s State) clone() State {
	s.Instances = slices.Clone(s.Instances)
	return s
}

// encodeJSON is for values whose encoding cannot fail.
func encodeJSON(value any) json.RawMessage {
	data, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("BUG: encode %T: %v", value, err))
	}
	return data
}

// encode returns nil for a state without instances, which is not stored.
func (s *State) encode() json.RawMessage {
	if len(s.Instances) == 0 {
		return nil
	}
	return encodeJSON(s)
}

// isStoredAs reports whether s and other have the same stored form.
func (s *State) isStoredAs(other *State) bool {
	return len(s.Instances)+len(other.Instances) == 0 || reflect.DeepEqual(s, other)
}

// adoptRule makes s the state of a rule that may have been changed or created again.
func (s *State) adoptRule(rule *Rule) {
	s.Instances = slices.DeleteFunc(s.Instances, func(i instance) bool { return !AllowsTables(rule.KeyTables, i.Tables) })
	if !s.RuleCreatedAt.Equal(rule.CreatedAt) {
		s.Instances = slices.DeleteFunc(s.Instances, func(i instance) bool { return !i.isActive() && !i.isUndelivered() })
		s.resolveAll(rule.CreatedAt)
		s.RuleCreatedAt = rule.CreatedAt
	}
	for index := range s.Instances {
		if i := &s.Instances[index]; i.isActive() && s.Notifier.AlertDestination != rule.AlertDestination {
			i.Delivery = deliveredNothing
		}
	}
	s.Notifier = notifier{Title: rule.Title, Description: rule.Description, ExternalURL: rule.ExternalURL, Labels: rule.Labels, AlertDestination: rule.AlertDestination}
}

func (s *State) resolveAll(now time.Time) { s.applyResult(&Rule{}, &result{}, now, 0) }

// applyResult makes the transitions for the result of the window that ends at end. It returns the number of rows beyond the limits.
// An instance that was read before deletionSnapshot gets the row's values, which shows that its labels still occur.
func (s *State) applyResult(rule *Rule, current *result, end time.Time, deletionSnapshot int64) (truncatedCount int) {
	now := getLatestTime(end, rule.UpdatedAt, s.ChangedAt.Add(time.Millisecond)).UTC().Truncate(time.Millisecond)
	newRows := make(map[string]*row, len(current.rows))
	for index := range current.rows {
		newRows[current.rows[index].fingerprint] = &current.rows[index]
	}
	var instances []instance
	refreshed := map[int]*row{} // By index in instances.
	for _, i := range s.Instances {
		switch matched := newRows[i.Fingerprint]; {
		case !i.isActive():
		case matched != nil && slices.Equal(i.Tables, rule.Tables):
			delete(newRows, i.Fingerprint)
			if i.StartsAt.IsZero() { // The window is earlier if the clock was set back.
				i.ActiveAt = getEarlierTime(i.ActiveAt, end)
			}
			fires := i.StartsAt.IsZero() && end.Sub(i.ActiveAt) >= rule.For.Duration()
			if fires {
				i.StartsAt, s.ChangedAt = now, now
			}
			if fires || i.Snapshot < deletionSnapshot {
				i.Values, i.Snapshot, refreshed[len(instances)] = nil, current.snapshot, matched
			}
		case i.StartsAt.IsZero():
			s.ChangedAt = now
			continue
		default:
			i.EndsAt, s.ChangedAt = now, now
		}
		instances = append(instances, i)
	}
	if s.Instances = instances; len(refreshed)+len(newRows) == 0 {
		return 0
	}
	activeCount, activeBytes := s.measureActive()
	for index, matched := range refreshed {
		if byteCount := len(encodeJSON(matched.values)); activeBytes+byteCount <= maxActiveBytes+maxGrowthBytes {
			s.Instances[index].Values, activeBytes = matched.values, activeBytes+byteCount
		}
	}
	for _, added := range current.rows {
		if newRows[added.fingerprint] == nil {
			continue
		}
		i := instance{Fingerprint: added.fingerprint, Labels: added.labels, Values: added.values, ActiveAt: end, Tables: rule.Tables, Snapshot: current.snapshot}
		if rule.For == 0 {
			i.StartsAt = now
		}
		if truncatedCount == 0 {
			activeCount, activeBytes = activeCount+1, activeBytes+len(encodeJSON(i))
		}
		if activeCount > maxActiveCount || activeBytes > maxActiveBytes {
			truncatedCount++
		} else {
			s.Instances, s.ChangedAt = append(s.Instances, i), now
		}
	}
	return truncatedCount
}

func (s *State) measureActive() (count, byteCount int) {
	for index := range s.Instances {
		if i := &s.Instances[index]; i.isActive() {
			count, byteCount = count+1, byteCount+len(encodeJSON(i))
		}
	}
	return count, byteCount
}

// settleHistory ends the deliveries that have no destination, and removes the event data that was read before deletionSnapshot. Of that
// data, it keeps only what the destination needs to resolve an instance that it was sent, and only for those that ended after keepAfter.
// An instance that was not sent yet is still owed, without its event data.
func (s *State) settleHistory(deletionSnapshot int64, keepAfter time.Time, isSilenced func(*instance) bool) {
	for index := range s.Instances {
		i := &s.Instances[index]
		isDeleted := !i.isActive() && i.Snapshot < deletionSnapshot
		switch {
		case i.isActive() || !i.isUndelivered():
		case !s.Notifier.hasDestination() || isDeleted && i.Delivery == deliveredFiring && i.EndsAt.Before(keepAfter):
			i.Delivery = deliveryOmitted
		case isDeleted && isSilenced(i): // Without its labels, it would no longer match the silence.
			i.Delivery = deliverySilenced
		case isDeleted && i.Delivery == deliveredNothing:
			i.anonymize(deletionSnapshot)
			continue
		}
		if isDeleted && i.isUndelivered() {
			i.Values = nil
		} else if isDeleted {
			i.eraseEventData()
		}
	}
}

// trim removes the oldest resolved instances beyond the limits, first those without an undelivered notification. It returns the number of others.
func (s *State) trim() (droppedCount int) {
	excessBytes, excessCount := len(s.encode())+stateSlackBytes-metastore.AlertStateKind.MaxBytes, -maxHistoryCount
	var resolved []*instance
	for index := range s.Instances {
		if i := &s.Instances[index]; !i.isActive() {
			if resolved = append(resolved, i); !i.isUndelivered() {
				excessCount++
			}
		}
	}
	slices.SortStableFunc(resolved, func(a, b *instance) int { return a.EndsAt.Compare(b.EndsAt) })
	for _, isUndelivered := range []bool{false, true} {
		for _, i := range resolved {
			if i.isUndelivered() == isUndelivered && !i.ActiveAt.IsZero() && (excessBytes > 0 || excessCount > 0) {
				excessBytes, excessCount, i.ActiveAt = excessBytes-len(encodeJSON(i)), excessCount-1, time.Time{}
				if isUndelivered {
					droppedCount++
				}
			}
		}
	}
	s.Instances = slices.DeleteFunc(s.Instances, func(i instance) bool { return i.ActiveAt.IsZero() })
	return droppedCount
}

// HasUndeliveredInstances reports whether silences can affect the result of DescribeInstances.
func (s *State) HasUndeliveredInstances() bool {
	return slices.ContainsFunc(s.Instances, func(i instance) bool { return i.isUndelivered() })
}

// Reader is the API key for which instances are described.
type Reader struct {
	Tenant    *tenant.Tenant
	KeyTables tenant.TableSet
}

// DescribeInstances returns the instances of rule that reader may see and whose state is not excluded, newest first.
func (s *State) DescribeInstances(rule *Rule, reader Reader, silences []Silence, now time.Time, excluded api.AlertState) []api.AlertInstance {
	described := []api.AlertInstance{}
	for _, i := range slices.Backward(s.Instances) {
		if i.getState() == excluded || !AllowsTables(reader.KeyTables, i.Tables) || !s.RuleCreatedAt.Equal(rule.CreatedAt) {
			continue
		}
		var notification string
		switch {
		case i.StartsAt.IsZero() || i.Delivery == deliveryOmitted:
		case i.Delivery == deliverySilenced || isSilenced(silences, rule.ID, &i, now):
			notification = "silenced"
		case !i.isUndelivered():
			notification = "delivered"
		case s.Notifier.hasDestination():
			notification = "waiting"
		}
		if i.Snapshot < reader.Tenant.DeletionSnapshot {
			i.eraseEventData()
		}
		described = append(described, i.describe())
		described[len(described)-1].Notification = notification
	}
	return described
}
