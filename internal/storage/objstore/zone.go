package objstore

import (
	"context"
	"slices"
	"time"
)

const secondZoneTimeout = 3 * time.Second

// GetZone returns the zone that a location last reported, or "" if it has none or has not answered yet.
func (s *Store) GetZone(location string) string {
	if e, err := s.findEndpoint(location); err == nil {
		return e.Backend.GetZone()
	}
	return ""
}

// CanAddZone reports whether locations are all in one zone, and an endpoint that is not in excluded is in another.
func (s *Store) CanAddZone(locations []string, excluded ...string) bool {
	return slices.ContainsFunc(s.endpoints, func(e *endpoint) bool { return s.isSecondZone(e, locations) && !slices.Contains(excluded, e.Location) })
}

// addSecondZone repeats a put in another zone if hedges left all of its copies in one, and returns the sorted locations. The loss
// of that zone would lose acknowledged events or the newest change log, so this cannot wait for the inventory, which handles a failure here.
func (s *Store) addSecondZone(ctx context.Context, put hedgedOperation, locations []string) []string {
	put.endpoints = slices.DeleteFunc(slices.Clone(put.endpoints), func(e *endpoint) bool { return !s.isSecondZone(e, locations) })
	if put.primaryCount, put.requiredCount = len(put.endpoints), 1; put.primaryCount == 0 {
		return locations
	}
	ctx, cancel := context.WithTimeout(ctx, secondZoneTimeout)
	defer cancel()
	added, _ := put.run(ctx)
	return slices.Sorted(slices.Values(append(added, locations...)))
}

// isSecondZone reports whether a copy on target would put an object whose locations are in one zone into two.
func (s *Store) isSecondZone(target *endpoint, locations []string) bool {
	if s.copyCount < 2 || len(locations) == 0 {
		return false
	}
	zone, targetZone := s.GetZone(locations[0]), target.Backend.GetZone()
	return zone != "" && targetZone != "" && zone != targetZone && !slices.ContainsFunc(locations, func(location string) bool { return s.GetZone(location) != zone })
}
