package alerting

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/alerting/notify"
	"github.com/zorvane/zorvane/internal/tenant"
)

// The labels that every notification has.
const (
	nameLabel   = "alertname"
	tenantLabel = "zorvane_tenant"
)

// erasedLabel occurs only in instances that the release of cluster version 3 has stored.
const erasedLabel = "zorvane_erased"

const (
	// minEvery is the width of the narrowest slice. Windows that end at its multiples cut no slice.
	minEvery, defaultEvery, maxEvery = 10 * time.Second, time.Minute, 24 * time.Hour
	defaultRange, maxRange           = 5 * time.Minute, 31 * 24 * time.Hour
	maxFor, maxDelay                 = 7 * 24 * time.Hour, 24 * time.Hour
	maxColumnCount, maxLabelCount    = 32, 16
	maxNameBytes                     = 128
)

// Rule is the stored form of a rule, a document of metastore.AlertKind.
type Rule struct {
	api.AlertRule
	// MeasureColumns has the indexes of the columns that are not labels.
	MeasureColumns []int `json:"measure_columns,omitempty"`
	// Tables are those that the statement reads, and KeyTables those that the key with the ID UpdatedBy may read.
	Tables    []tenant.Table  `json:"tables,omitempty"`
	KeyTables tenant.TableSet `json:"key_tables,omitempty"`
	CreatedAt time.Time       `json:"created_at"`
	UpdatedAt time.Time       `json:"updated_at"`
	UpdatedBy string          `json:"updated_by"`
	// PreviousDelay and PreviousEvery are the longest Delay and Every of the versions that this one has replaced within previousDelayLifetime.
	PreviousDelay tenant.Duration `json:"previous_delay,omitempty"`
	PreviousEvery tenant.Duration `json:"previous_every,omitempty"`
	// ExternalURL is the address of the web UI for the links in notifications.
	ExternalURL string `json:"external_url"`
}

// previousDelayLifetime is the time after which the stored progress is expected to have passed the save of a rule.
const previousDelayLifetime = time.Hour

// ReplaceVersion makes r the successor of previous.
func (r *Rule) ReplaceVersion(previous *Rule) {
	r.CreatedAt, r.PreviousDelay, r.PreviousEvery = previous.CreatedAt, previous.Delay, previous.Every
	if r.UpdatedAt.Sub(previous.UpdatedAt) < previousDelayLifetime {
		r.PreviousDelay, r.PreviousEvery = max(previous.Delay, previous.PreviousDelay), max(previous.Every, previous.PreviousEvery)
	}
}

// findGaplessEnd returns end, or an earlier time if a window of r that ends then would start after the last window of the replaced version.
func (r *Rule) findGaplessEnd(tenantID string, end time.Time) time.Time {
	if r.PreviousEvery <= r.Every {
		return end
	}
	previous := Rule{AlertRule: api.AlertRule{ID: r.ID, Every: r.PreviousEvery}}
	return getEarlierTime(end, previous.getSchedule(tenantID).findPreviousEnd(end).Add(r.Range.Duration()))
}

// AllowsTables reports whether a key that may use keyTables may read each of tables.
func AllowsTables(keyTables tenant.TableSet, tables []tenant.Table) bool {
	return !slices.ContainsFunc(tables, func(table tenant.Table) bool { return !keyTables.Allows(table) })
}

func (r *Rule) applyDefaults() {
	r.Every = cmp.Or(r.Every, tenant.Duration(min(max(cmp.Or(r.Range.Duration(), defaultRange), minEvery), defaultEvery)))
	r.Range = cmp.Or(r.Range, max(tenant.Duration(defaultRange), r.Every))
}

func (r *Rule) validate(columns []string, guard *notify.Guard) error {
	return cmp.Or(
		checkDuration("range", r.Range, time.Second, maxRange), checkDuration("every", r.Every, minEvery, maxEvery),
		checkDuration("for", r.For, 0, maxFor), checkDuration("delay", r.Delay, 0, maxDelay),
		r.checkNames(columns), checkDestination(r.AlertDestination, guard))
}

func checkDuration(name string, value tenant.Duration, least, greatest time.Duration) error {
	if duration := value.Duration(); duration < least || duration > greatest || duration%time.Second != 0 {
		return fmt.Errorf("%s is %v: expected whole seconds from %v to %v", name, value, tenant.Duration(least), tenant.Duration(greatest))
	}
	return nil
}

func checkDestination(destination api.AlertDestination, guard *notify.Guard) error {
	if destination.Webhook != "" && destination.Alertmanager != "" {
		return errors.New("the rule has both webhook and alertmanager: expected at most one")
	}
	for name, text := range map[string]string{"webhook": destination.Webhook, "alertmanager": destination.Alertmanager} {
		if err := guard.CheckURL(text); text != "" && err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return nil
}

// checkNames requires that the columns and labels have different names, in the form that the destination gets.
func (r *Rule) checkNames(columns []string) error {
	if len(columns) > maxColumnCount || len(r.Labels) > maxLabelCount {
		return fmt.Errorf("the rule has %d columns and %d labels: the limits are %d and %d", len(columns), len(r.Labels), maxColumnCount, maxLabelCount)
	}
	earlierNames := map[string]string{nameLabel: nameLabel, tenantLabel: tenantLabel, healthLabel: healthLabel}
	for _, name := range slices.Concat(columns, slices.Sorted(maps.Keys(r.Labels))) {
		converted := name
		if r.Alertmanager != "" {
			converted = notify.ConvertName(name)
		}
		switch earlier, exists := earlierNames[converted]; {
		case exists:
			return fmt.Errorf("the column or label %.100q conflicts with %.100q: rename it, with AS for a column", name, earlier)
		case name == "" || len(name) > maxNameBytes:
			return fmt.Errorf("the name of the column or label %.100q has %d bytes: expected 1 to %d; name a column with AS", name, len(name), maxNameBytes)
		}
		if value, isLabel := r.Labels[name]; isLabel && (value == "" || len(value) > maxTextBytes) {
			return fmt.Errorf("labels[%q] has %d bytes: expected 1 to %d", name, len(value), maxTextBytes)
		}
		earlierNames[converted] = name
	}
	return nil
}

// listWarnings returns the likely mistakes of a valid rule.
func (r *Rule) listWarnings() (warnings []string) {
	if r.Range < r.Every {
		warnings = append(warnings, fmt.Sprintf("range (%v) is shorter than every (%v), so the events between two windows are never evaluated", r.Range, r.Every))
	}
	return warnings
}

// schedule computes the ends of a rule's windows.
type schedule struct {
	every, delay time.Duration
	// phase spreads the rules with one interval over it.
	phase time.Duration
	// maxStep is the greatest distance between two windows that are evaluated while the rule is over maxCatchUpSteps behind.
	maxStep time.Duration
}

func (r *Rule) getSchedule(tenantID string) schedule {
	every := r.Every.Duration()
	return schedule{
		every: every, delay: r.Delay.Duration(),
		phase:   time.Duration(xxh3.HashString(strings.Join([]string{tenantID, r.ID}, "/"))%uint64(every/minEvery)) * minEvery,
		maxStep: max((r.Range.Duration() / 2).Truncate(every), every),
	}
}

// findLastEnd returns the last end of a window that is not after instant.
func (s schedule) findLastEnd(instant time.Time) time.Time {
	return instant.Add(-s.phase).Truncate(s.every).Add(s.phase).UTC()
}

// findPreviousEnd returns the last end of a window that is before instant.
func (s schedule) findPreviousEnd(instant time.Time) time.Time {
	return s.findLastEnd(instant.Add(-time.Nanosecond))
}

// findLastDueEnd returns the end of the last window that is due at instant.
func (s schedule) findLastDueEnd(instant time.Time) time.Time {
	return s.findLastEnd(instant.Add(-s.delay))
}

// maxCatchUpSteps is the number of missed windows that are all evaluated. As many older ones are evaluated maxStep apart, and the rest are skipped.
const maxCatchUpSteps = 120

// findCatchUpEnd returns end, which is that of the first window that is not done, or a later one if windows must be skipped.
func (s schedule) findCatchUpEnd(end, now time.Time) time.Time {
	oldest := s.findLastDueEnd(now).Add(-maxCatchUpSteps * s.every)
	if !end.Before(oldest) {
		return end
	}
	return getEarlierTime(getLatestTime(s.findLastEnd(end.Add(s.maxStep-s.every)), oldest.Add(-maxCatchUpSteps*s.maxStep)), oldest)
}

// findNextEnd returns the end of the window that follows the one that ends at previous, which may be of another schedule.
func (s schedule) findNextEnd(previous, now time.Time) time.Time {
	if isClockSetBack(previous, now) {
		previous = now.Add(-s.delay)
	}
	return s.findLastEnd(previous).Add(s.every)
}

// isClockSetBack reports whether a window that is done ends at a time that the clocks of two gateways cannot explain.
func isClockSetBack(doneEnd, now time.Time) bool { return doneEnd.Sub(now) > lateAfter }

func getEarlierTime(a, b time.Time) time.Time {
	return slices.MinFunc([]time.Time{a, b}, time.Time.Compare)
}

func getLatestTime(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }
