package alerting

import (
	"slices"
	"time"
)

// An Alertmanager keeps only the last state of each set of labels, in memory, and its replicas do not share that state.
const (
	// Alerts are sent again after an interval that starts at minResendInterval with each transition, and doubles up to maxResendInterval.
	// While a resolution is repeated, it stops at resolutionResendInterval, so that a load balancer passes some repetition to each replica.
	minResendInterval, resolutionResendInterval, maxResendInterval = 2 * time.Second, 15 * time.Second, time.Minute
	// resolutionRepeatTime is how long a resolution is repeated, as the documentation of Alertmanager's API requires.
	resolutionRepeatTime = 5 * time.Minute
	// maxResolutionDeferral exceeds the sum of the defaults of group_wait and group_interval.
	maxResolutionDeferral = 6 * time.Minute
)

// resendSchedule says when an Alertmanager gets a rule's alerts again. The zero value is due.
type resendSchedule struct {
	sentAt   time.Time
	interval time.Duration
}

func (s *resendSchedule) isDue() bool { return time.Since(s.sentAt) >= s.interval }

// recordRequest gets the steps of a request that has succeeded.
func (s *resendSchedule) recordRequest(done []notification, isResend bool) {
	if isResend {
		s.sentAt, s.interval = time.Now(), min(max(2*s.interval, minResendInterval), maxResendInterval)
	}
	for _, step := range done {
		if step.outcome != step.Delivery {
			s.interval = minResendInterval
		} else if step.outcome == deliveredResolution {
			s.interval = min(s.interval, resolutionResendInterval)
		}
	}
}

// recordSendTime notes that an Alertmanager has just accepted i.Delivery.
func (i *instance) recordSendTime(now time.Time) {
	if now = now.UTC().Truncate(time.Second); i.Delivery == deliveredFiring {
		i.FiringSentAt = now
	} else if i.Delivery == deliveredResolution {
		i.ResolutionSentAt = now
	}
}

func (i *instance) isResolutionRepeated(now time.Time) bool {
	return i.Fingerprint != "" && i.Delivery == deliveredResolution && now.Before(i.ResolutionSentAt.Add(resolutionRepeatTime))
}

// hasSentSuccessor reports whether a later instance with the labels of the one at index is or will be sent, which a repetition would resolve.
func (s *State) hasSentSuccessor(index int, isSilenced func(*instance) bool) bool {
	return slices.ContainsFunc(s.Instances[index+1:], func(i instance) bool {
		return i.Fingerprint == s.Instances[index].Fingerprint && !i.StartsAt.IsZero() && i.Delivery != deliverySilenced && !isSilenced(&i)
	})
}

// isResolutionDeferred reports whether the instance at index must still fire at the Alertmanager, which notifies only periodically. A late
// incident fires there for as long as it has lasted. Of consecutive incidents with equal labels, the last one waits for all.
func (s *State) isResolutionDeferred(index int, now time.Time, isSilenced func(*instance) bool) bool {
	if s.Notifier.Alertmanager == "" || s.hasSentSuccessor(index, isSilenced) {
		return false
	}
	return slices.ContainsFunc(s.Instances[:index+1], func(i instance) bool {
		duration := min(i.EndsAt.Sub(i.StartsAt), maxResolutionDeferral)
		if i.isHealthAlert() { // It must page even for one window.
			duration = maxResolutionDeferral
		}
		return i.Fingerprint == s.Instances[index].Fingerprint && now.Before(i.FiringSentAt.Add(duration))
	})
}
