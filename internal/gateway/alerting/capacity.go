package alerting

import (
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
)

const (
	// maxHistoryCount bounds the resolved instances with noObligation.
	maxHistoryCount = 50
	// stateSlackBytes is room for the changes that cannot wait, such as an edit of the rule.
	stateSlackBytes = 32 << 10
	// healthAlertBytes is room for the health alert that reports a drop, with the 16 labels of a rule.
	healthAlertBytes = 18 << 10
	// deliveryMarkBytes is how much an instance grows until its resolution is delivered.
	deliveryMarkBytes = 96
)

// obligation is what a state must still do with an instance. The lower ones are removed first.
type obligation int

const (
	noObligation obligation = iota
	// repetitionObligation is the repetition of a resolution to an Alertmanager.
	repetitionObligation
	// formerObligation is a resolution for a former destination.
	formerObligation
	// deliveryObligation is a notification of a resolved instance for the current destination.
	deliveryObligation
	// activeObligation is that of a pending or firing instance, and of an undelivered health alert.
	activeObligation
)

func (i *instance) getObligation(now time.Time) obligation {
	switch {
	case i.isActive() || i.isHealthAlert() && i.isUndelivered():
		return activeObligation
	case i.isUndelivered():
		return deliveryObligation
	case len(i.FormerDestinationIDs) > 0:
		return formerObligation
	case i.isResolutionRepeated(now) || i.isFormerResolutionRepeated(now):
		return repetitionObligation
	}
	return noObligation
}

// countBacklog returns the number of instances that a delivery would make removable.
func (s *State) countBacklog(now time.Time) (count int) {
	for index := range s.Instances {
		if s.Instances[index].getObligation(now) == deliveryObligation {
			count++
		}
	}
	return count
}

func (s *State) countTransitionsAfter(instant time.Time) (count int) {
	for index := range s.Instances {
		if i := &s.Instances[index]; !i.isHealthAlert() && (i.StartsAt.After(instant) || i.EndsAt.After(instant)) {
			count++
		}
	}
	return count
}

// isOverfull reports whether the instances that must not be removed leave less than stateSlackBytes.
func (s *State) isOverfull(now time.Time) bool {
	required := s.clone()
	required.Instances = slices.DeleteFunc(required.Instances, func(i instance) bool { return i.getObligation(now) < deliveryObligation })
	return len(required.encode())+len(required.Instances)*deliveryMarkBytes > metastore.AlertStateKind.MaxBytes-stateSlackBytes
}

// trim removes the oldest resolved instances beyond the limits. It drops a notification only if the state could not be stored otherwise.
func (s *State) trim(now time.Time) {
	freeBytes, excessCount := metastore.AlertStateKind.MaxBytes-len(s.encode()), -maxHistoryCount
	var resolved []*instance
	for index := range s.Instances {
		if i := &s.Instances[index]; !i.isActive() {
			if resolved = append(resolved, i); i.getObligation(now) == noObligation {
				excessCount++
			}
		}
	}
	slices.SortStableFunc(resolved, func(a, b *instance) int { return a.EndsAt.Compare(b.EndsAt) })
	for level := range activeObligation {
		requiredBytes := stateSlackBytes
		if level >= formerObligation {
			requiredBytes = healthAlertBytes
		}
		for _, i := range resolved {
			if i.getObligation(now) == level && (freeBytes < requiredBytes || excessCount > 0) {
				freeBytes, excessCount, i.ActiveAt = freeBytes+len(encodeJSON(i)), excessCount-1, time.Time{}
			}
		}
	}
	s.dropInstances(func(i *instance) bool { return i.ActiveAt.IsZero() })
}
