package alerting

import (
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/api"
)

// notification is one step in the delivery of an instance.
type notification struct {
	instance
	// outcome is the Delivery of the instance after the step.
	outcome delivery
}

// planNotifications returns the next step for each fingerprint that has one, so that a destination gets those of one fingerprint in order.
// With resends, it also repeats what an Alertmanager must keep getting.
func (s *State) planNotifications(ruleID string, silences []Silence, now time.Time, resends bool) (planned []notification) {
	fingerprints, isSilenced := map[string]bool{}, func(i *instance) bool { return isSilenced(silences, ruleID, i, now) }
	for index, i := range s.Instances {
		step, isRepetition := notification{instance: i, outcome: deliveredFiring}, !i.isUndelivered()
		switch {
		case fingerprints[i.Fingerprint] || i.StartsAt.IsZero():
			continue
		case isRepetition && !i.isActive():
			if step.outcome = deliveredResolution; !resends || !i.isResolutionRepeated(now) || s.hasSentSuccessor(index, isSilenced) {
				continue
			}
		case isSilenced(&i):
			if step.outcome = deliverySilenced; i.isActive() {
				continue
			}
		case i.Delivery == deliveredFiring && !i.isActive():
			if isRepetition = s.isResolutionDeferred(index, now, isSilenced); !isRepetition {
				step.outcome = deliveredResolution
			}
		}
		if (resends || !isRepetition) && !s.isErasureDue(&i, now) {
			planned = append(planned, step)
		}
		fingerprints[i.Fingerprint] = true
	}
	return planned
}

// findInstance returns the instance of step, or nil if that was removed or erased.
func (s *State) findInstance(step notification) *instance {
	for index := range s.Instances {
		if i := &s.Instances[index]; i.Fingerprint == step.Fingerprint && i.StartsAt.Equal(step.StartsAt) {
			return i
		}
	}
	return nil
}

// maySend reports whether a step that was planned from an earlier state may still go to destination.
func (s *State) maySend(destination api.AlertDestination, step notification, now time.Time) bool {
	i := s.findInstance(step)
	return i != nil && !s.isErasureDue(i, now) && (destination == s.Notifier.AlertDestination || step.outcome == deliveredResolution)
}

// markDelivered applies the outcomes of the steps that destination has accepted to the instances that still exist.
func (s *State) markDelivered(destination api.AlertDestination, done []notification, now time.Time) {
	for _, step := range done {
		switch i := s.findInstance(step); {
		case i == nil:
		case destination != s.Notifier.AlertDestination:
			s.markFormerDelivery(destination, i, step.outcome, now)
		case i.Delivery == step.Delivery && step.outcome != step.Delivery:
			if i.Delivery = step.outcome; destination.Alertmanager != "" {
				i.recordSendTime(now)
			}
		}
	}
}

// hasDeliveries reports whether a notification for destination is or may become due without a change of s.
func (s *State) hasDeliveries(destination api.AlertDestination, now time.Time) bool {
	if destination != s.Notifier.AlertDestination {
		return len(s.planFormerResolutions(destination, now, true)) > 0
	}
	return s.Notifier.hasDestination() && slices.ContainsFunc(s.Instances, func(i instance) bool {
		return i.isUndelivered() || destination.Alertmanager != "" && (i.getState() == api.AlertFiring || i.isResolutionRepeated(now))
	})
}

// omitUndeliverable ends the deliveries of the resolved instances of a rule without a destination.
func (s *State) omitUndeliverable() {
	for index := range s.Instances {
		if i := &s.Instances[index]; !i.isActive() && i.isUndelivered() && !s.Notifier.hasDestination() {
			i.Delivery = deliveryOmitted
		}
	}
}
