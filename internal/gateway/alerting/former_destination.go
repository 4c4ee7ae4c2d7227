package alerting

import (
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/api"
)

// maxFormerDestinationCount bounds the size of a state. Beyond it, the resolutions of the oldest former destination are dropped.
const maxFormerDestinationCount = 4

// formerDestination was replaced while it had firings, whose resolutions it still gets.
type formerDestination struct {
	// ID is positive, and ascends within a state.
	ID int `json:"id"`
	api.AlertDestination
}

// findFormerID returns 0 if destination is not a former one.
func (s *State) findFormerID(destination api.AlertDestination) int {
	for _, former := range s.FormerDestinations {
		if former.AlertDestination == destination {
			return former.ID
		}
	}
	return 0
}

func (s *State) listDestinations() []api.AlertDestination {
	destinations := []api.AlertDestination{s.Notifier.AlertDestination}
	for _, former := range s.FormerDestinations {
		destinations = append(destinations, former.AlertDestination)
	}
	return destinations
}

// removeFormerID reports whether i had id.
func (i *instance) removeFormerID(id int) bool {
	if !slices.Contains(i.FormerDestinationIDs, id) {
		return false
	}
	i.FormerDestinationIDs = omitID(i.FormerDestinationIDs, id)
	return true
}

func omitID(ids []int, id int) []int {
	return slices.DeleteFunc(slices.Clone(ids), func(other int) bool { return other == id })
}

// isFormerResolutionRepeated reports whether RepeatedDestinationIDs still get the resolution of i.
func (i *instance) isFormerResolutionRepeated(now time.Time) bool {
	return i.Fingerprint != "" && len(i.RepeatedDestinationIDs) > 0 && now.Before(i.FormerResolutionSentAt.Add(resolutionRepeatTime))
}

// markFormerDelivery records that destination, which is not the current one, has accepted a notification of i.
func (s *State) markFormerDelivery(destination api.AlertDestination, i *instance, outcome delivery, now time.Time) {
	id := s.findFormerID(destination)
	if outcome == deliveredResolution {
		if i.removeFormerID(id) && destination.Alertmanager != "" {
			i.RepeatedDestinationIDs, i.FormerResolutionSentAt = append(slices.Clip(i.RepeatedDestinationIDs), id), now.UTC().Truncate(time.Second)
		}
	} else if outcome == deliveredFiring && !slices.Contains(i.FormerDestinationIDs, id) {
		if id == 0 {
			for _, former := range s.FormerDestinations {
				id = former.ID
			}
			id++
			s.FormerDestinations = append(s.FormerDestinations, formerDestination{ID: id, AlertDestination: destination})
		}
		i.FormerDestinationIDs = append(slices.Clip(i.FormerDestinationIDs), id)
	}
}

// replaceDestination makes next the destination of the instances that fire or are undelivered. It does not change s.Notifier.
func (s *State) replaceDestination(next api.AlertDestination, now time.Time) {
	previous, nextID := s.Notifier.AlertDestination, s.findFormerID(next)
	if next == previous {
		return
	}
	for index := range s.Instances {
		i := &s.Instances[index]
		if i.Delivery == deliveredFiring {
			s.markFormerDelivery(previous, i, deliveredFiring, now)
		}
		i.RepeatedDestinationIDs = omitID(i.RepeatedDestinationIDs, nextID)
		if wasFormer := i.removeFormerID(nextID); i.isActive() {
			i.Delivery = deliveredNothing
			if wasFormer && next.Webhook != "" { // An Alertmanager may have forgotten the firing.
				i.Delivery = deliveredFiring
			}
		} else if wasFormer {
			i.Delivery = deliveredFiring
		}
		i.FiringSentAt, i.ResolutionSentAt = time.Time{}, time.Time{}
	}
}

// planFormerResolutions returns the steps for a former destination. With resends, they include the repetitions for an Alertmanager.
func (s *State) planFormerResolutions(destination api.AlertDestination, now time.Time, resends bool) (planned []notification) {
	id := s.findFormerID(destination)
	for _, i := range s.Instances {
		isRepetition := resends && i.isFormerResolutionRepeated(now) && slices.Contains(i.RepeatedDestinationIDs, id)
		if !i.isActive() && (isRepetition || slices.Contains(i.FormerDestinationIDs, id)) && !s.isErasureDue(&i, now) {
			if i.Delivery = deliveredFiring; isRepetition { // In a step, Delivery is that of its destination.
				i.Delivery = deliveredResolution
			}
			planned = append(planned, notification{instance: i, outcome: deliveredResolution})
		}
	}
	return planned
}

// abandonResolutions drops the resolutions for a former destination of the instances that ended before endedBefore.
func (s *State) abandonResolutions(destination api.AlertDestination, endedBefore time.Time) {
	for index, id := 0, s.findFormerID(destination); index < len(s.Instances); index++ {
		if i := &s.Instances[index]; !i.isActive() && i.EndsAt.Before(endedBefore) && i.removeFormerID(id) {
			s.droppedCount++
		}
	}
}

// trimFormerDestinations removes those that have all of their resolutions and repetitions, and the oldest ones beyond the limit.
func (s *State) trimFormerDestinations(now time.Time) {
	for index := range s.Instances {
		if i := &s.Instances[index]; !i.isFormerResolutionRepeated(now) {
			i.RepeatedDestinationIDs, i.FormerResolutionSentAt = nil, time.Time{}
		}
	}
	s.FormerDestinations = slices.DeleteFunc(s.FormerDestinations, func(former formerDestination) bool {
		return !slices.ContainsFunc(s.Instances, func(i instance) bool {
			return slices.Contains(i.FormerDestinationIDs, former.ID) || slices.Contains(i.RepeatedDestinationIDs, former.ID)
		})
	})
	for ; len(s.FormerDestinations) > maxFormerDestinationCount; s.FormerDestinations = s.FormerDestinations[1:] {
		for index := range s.Instances {
			i, id := &s.Instances[index], s.FormerDestinations[0].ID
			if i.RepeatedDestinationIDs = omitID(i.RepeatedDestinationIDs, id); i.removeFormerID(id) {
				s.droppedCount++
			}
		}
	}
}
