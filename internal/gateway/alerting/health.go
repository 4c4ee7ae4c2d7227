package alerting

import (
	"maps"
	"math"
	"time"
)

// The health alert of a rule is a reserved instance. It fires when the destination may lack a transition of a run without faults.
const (
	healthLabel, healthLabelValue = "zorvane_health", "degraded"
	// healthSnapshot identifies the health alert. It has no event data, so no deletion is newer.
	healthSnapshot = math.MaxInt64
	// maxLateness is how long after it was due a window may lack a result before the health alert fires.
	maxLateness = 5 * time.Minute
)

// healthCause is the name of an annotation of the health alert. Its text has no event data, and so no error message.
type healthCause string

const (
	causeLate      healthCause = "no_result"
	causeFailed    healthCause = "failed_windows"
	causeSkipped   healthCause = "skipped_windows"
	causeTruncated healthCause = "truncated_rows"
	causeDropped   healthCause = "dropped_notifications"
)

var healthCauseTexts = map[healthCause]string{
	causeLate:      "A window has had no result for 5 minutes since it was due. The rule's reason says why.",
	causeFailed:    "The query of a window has failed, and is not repeated. A test run over that time shows the error.",
	causeSkipped:   "The rule was over 120 runs behind, and has skipped windows.",
	causeTruncated: "A result has rows without an instance: they exceed the limit on instances, or have the labels of another row.",
	causeDropped:   "Notifications were dropped before they were delivered. An alert that this rule has sent may get no resolution.",
}

func (i *instance) isHealthAlert() bool { return i.Snapshot == healthSnapshot }

// findHealthAlert returns the last health alert, or nil.
func (s *State) findHealthAlert() (last *instance) {
	for index := range s.Instances {
		if i := &s.Instances[index]; i.isHealthAlert() {
			last = i
		}
	}
	return last
}

// fireHealthAlert adds cause to the health alert. Unless that fires already, it starts at since, the end of the first affected window.
func (s *State) fireHealthAlert(tenantID, ruleID string, cause healthCause, since time.Time) {
	alert := s.findHealthAlert()
	if s.recoveredAt = (time.Time{}); alert == nil || !alert.isActive() {
		if since = getLatestTime(since, s.RuleCreatedAt); alert != nil {
			since = getLatestTime(since, alert.EndsAt.Add(time.Millisecond))
		}
		since = since.UTC().Truncate(time.Millisecond)
		labels := map[string]string{}
		maps.Copy(labels, s.Notifier.Labels)
		labels[healthLabel] = healthLabelValue
		s.Instances = append(s.Instances, instance{
			Fingerprint: computeFingerprint(tenantID, ruleID, labels), Labels: labels, ActiveAt: since, StartsAt: since, Snapshot: healthSnapshot,
			Values: map[string]string{"summary": "Notifications of the rule " + ruleID + " may be missing or late"},
		})
		// The release of cluster version 3 resolves it like any instance, at a time after ChangedAt.
		alert, s.ChangedAt = &s.Instances[len(s.Instances)-1], getLatestTime(s.ChangedAt, since.Add(-time.Millisecond))
	}
	alert.Values = maps.Clone(alert.Values)
	alert.Values[string(cause)] = healthCauseTexts[cause]
}

func (s *State) resolveHealthAlert(end time.Time) {
	if alert := s.findHealthAlert(); alert != nil && alert.isActive() {
		alert.EndsAt = getLatestTime(end, alert.StartsAt.Add(time.Millisecond)).UTC().Truncate(time.Millisecond)
	}
}

// isHealthAlertWaiting reports whether the destination still lacks the firing of the health alert. That is not resolved meanwhile, so
// that an absent destination accumulates no health alerts.
func (s *State) isHealthAlertWaiting(isSilenced func(*instance) bool) bool {
	alert := s.findHealthAlert()
	return alert != nil && alert.Delivery == deliveredNothing && s.Notifier.hasDestination() && !isSilenced(alert)
}
