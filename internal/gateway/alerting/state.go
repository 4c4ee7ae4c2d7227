package alerting

import (
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	// maxActiveCount and maxActiveBytes bound the pending and firing instances of one rule.
	maxActiveCount = 200
	maxActiveBytes = 96 << 10
	// maxGrowthBytes is how far newer values may take them beyond that. An instance whose values do not fit fires without them.
	maxGrowthBytes = 32 << 10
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
	// FiringSentAt and ResolutionSentAt are when an Alertmanager first accepted each.
	FiringSentAt     time.Time `json:"firing_sent_at,omitzero"`
	ResolutionSentAt time.Time `json:"resolution_sent_at,omitzero"`
	// FormerDestinationIDs has those of State.FormerDestinations that have accepted the firing, and not yet the resolution.
	FormerDestinationIDs []int `json:"former_destination_ids,omitempty"`
	// RepeatedDestinationIDs has the former Alertmanagers that have accepted the resolution, the last one at FormerResolutionSentAt, and get it again.
	RepeatedDestinationIDs []int     `json:"repeated_destination_ids,omitempty"`
	FormerResolutionSentAt time.Time `json:"former_resolution_sent_at,omitzero"`
	// Labels and Values were read from Tables, and no deletion up to Snapshot has affected them since.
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

// mayAdoptTables reports whether i may get values from tables. The key that has set a former destination may lack a further table.
func (i *instance) mayAdoptTables(tables []tenant.Table) bool {
	return len(i.FormerDestinationIDs) == 0 || !slices.ContainsFunc(tables, func(table tenant.Table) bool { return !slices.Contains(i.Tables, table) })
}

func (i *instance) eraseEventData() { i.Fingerprint, i.Labels, i.Values = "", nil, nil }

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
	ChangedAt time.Time `json:"changed_at"`
	// WindowEnd is the end of the last window that is done. A change of it alone is not stored.
	WindowEnd time.Time `json:"window_end,omitzero"`
	// BacklogStart is set once the rule is late by maxLateness, until it has caught up. The windows that end before it are done.
	// The next owner then resumes from it, so that the rule does not hold back the progress of its tenant.
	BacklogStart       time.Time           `json:"backlog_start,omitzero"`
	Notifier           notifier            `json:"notifier"`
	FormerDestinations []formerDestination `json:"former_destinations,omitempty"`
	ErasureDeadlines   []erasureDeadline   `json:"erasure_deadlines,omitempty"`
	Instances          []instance          `json:"instances"`

	// droppedCount is the number of instances whose notifications the current change has given up.
	droppedCount int
	// recoveredAt is the end of the last window with a complete, current result, or zero if the health alert has had a cause since.
	recoveredAt time.Time
}

// decodeState returns the zero state for a nil definition.
func decodeState(definition json.RawMessage, tenantID, ruleID string) (s State, err error) {
	if definition != nil {
		err = json.Unmarshal(definition, &s)
	}
	for index := range s.Instances {
		// The release of cluster version 3 sent an instance with a random fingerprint under these labels, which its resolution must repeat.
		if i := &s.Instances[index]; len(i.Labels) == 0 && i.Fingerprint != "" && i.Fingerprint != computeFingerprint(tenantID, ruleID, nil) {
			i.Labels = map[string]string{erasedLabel: i.Fingerprint}
			maps.Copy(i.Labels, s.Notifier.Labels)
		}
	}
	return s, err
}

func (s State) clone() State {
	s.Instances, s.FormerDestinations, s.ErasureDeadlines = slices.Clone(s.Instances), slices.Clone(s.FormerDestinations), slices.Clone(s.ErasureDeadlines)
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

// isStoredAs reports whether the stored form of other can stand for s.
func (s *State) isStoredAs(other State) bool {
	other.WindowEnd, other.recoveredAt = s.WindowEnd, s.recoveredAt
	return len(s.Instances)+len(other.Instances) == 0 || reflect.DeepEqual(*s, other)
}

// dropInstances removes the instances that satisfy isDropped, and counts those of which a destination expects a notification.
func (s *State) dropInstances(isDropped func(*instance) bool) {
	s.Instances = slices.DeleteFunc(s.Instances, func(i instance) bool {
		if !isDropped(&i) {
			return false
		}
		if i.isActive() || i.isUndelivered() || len(i.FormerDestinationIDs) > 0 {
			s.droppedCount++
		}
		return true
	})
}

// adoptRule makes s the state of a rule that may have been changed or created again.
func (s *State) adoptRule(rule *Rule, now time.Time) {
	s.dropInstances(func(i *instance) bool { return !AllowsTables(rule.KeyTables, i.Tables) })
	if !s.RuleCreatedAt.Equal(rule.CreatedAt) {
		s.resolveAll(rule.CreatedAt, now)
		s.RuleCreatedAt, s.WindowEnd, s.BacklogStart = rule.CreatedAt, time.Time{}, time.Time{}
	}
	s.replaceDestination(rule.AlertDestination, now)
	s.Notifier = notifier{Title: rule.Title, Description: rule.Description, ExternalURL: rule.ExternalURL, Labels: rule.Labels, AlertDestination: rule.AlertDestination}
}

// resolveAll resolves the instances of a deleted rule at end, and removes its history.
func (s *State) resolveAll(end, now time.Time) {
	s.applyResult(&Rule{}, &result{}, end, 0)
	s.resolveHealthAlert(end)
	s.Instances = slices.DeleteFunc(s.Instances, func(i instance) bool { return i.getObligation(now) == noObligation })
}

// discardPendingInstances restarts the count of the rule's For after a window without a result, which may have lacked their rows.
func (s *State) discardPendingInstances() {
	s.Instances = slices.DeleteFunc(s.Instances, func(i instance) bool { return i.StartsAt.IsZero() })
}

// applyResult makes the transitions for the result of the window that ends at end. It returns the number of rows without an instance.
// An instance that was read before deletionSnapshot, or from other tables, gets the row's values, which shows that its labels still occur.
func (s *State) applyResult(rule *Rule, current *result, end time.Time, deletionSnapshot int64) (truncatedCount int) {
	now := getLatestTime(end, s.ChangedAt.Add(time.Millisecond))
	if end.Add(rule.Every.Duration() + rule.Delay.Duration()).After(rule.UpdatedAt) { // An earlier window was overdue at the save, and keeps its time.
		now = getLatestTime(now, rule.UpdatedAt)
	}
	now = now.UTC().Truncate(time.Millisecond)
	newRows := make(map[string]*row, len(current.rows))
	for index := range current.rows {
		newRows[current.rows[index].fingerprint] = &current.rows[index]
	}
	var instances []instance
	refreshed := map[int]*row{} // By index in instances.
	for _, i := range s.Instances {
		switch matched := newRows[i.Fingerprint]; {
		case !i.isActive() || i.isHealthAlert():
		case matched != nil && i.mayAdoptTables(rule.Tables):
			delete(newRows, i.Fingerprint)
			if i.StartsAt.IsZero() { // The window is earlier if the clock was set back.
				i.ActiveAt = getEarlierTime(i.ActiveAt, end)
			}
			fires := i.StartsAt.IsZero() && end.Sub(i.ActiveAt) >= rule.For.Duration()
			if fires {
				i.StartsAt, s.ChangedAt = now, now
			}
			if fires || i.Snapshot < deletionSnapshot || !slices.Equal(i.Tables, rule.Tables) {
				i.Values, i.Tables, i.Snapshot, refreshed[len(instances)] = nil, rule.Tables, current.snapshot, matched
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
		return current.mergedCount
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
	return truncatedCount + current.mergedCount
}

func (s *State) measureActive() (count, byteCount int) {
	for index := range s.Instances {
		if i := &s.Instances[index]; i.isActive() && !i.isHealthAlert() {
			count, byteCount = count+1, byteCount+len(encodeJSON(i))
		}
	}
	return count, byteCount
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
// The health alert is not a row of the result, so it is only in the history, which has the resolved instances.
func (s *State) DescribeInstances(rule *Rule, reader Reader, silences []Silence, now time.Time, excluded api.AlertState) []api.AlertInstance {
	described := []api.AlertInstance{}
	for _, i := range slices.Backward(s.Instances) {
		if i.getState() == excluded || excluded == api.AlertResolved && i.isHealthAlert() ||
			!AllowsTables(reader.KeyTables, i.Tables) || !s.RuleCreatedAt.Equal(rule.CreatedAt) {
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
