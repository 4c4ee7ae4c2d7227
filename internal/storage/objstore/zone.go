package objstore

import (
	"context"
	"fmt"
	"slices"
	"strings"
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

// addSecondZone repeats a put of name in another zone if hedges left all of its copies in one, and returns the sorted locations.
// The loss of that zone would lose acknowledged events or the newest change log, so this cannot wait for the inventory.
//
// With three zones, the loss of one leaves two, so a failure here fails the put. With two, commits must go on in the one that
// remains, and the inventory adds the copy later.
func (s *Store) addSecondZone(ctx context.Context, name string, put hedgedOperation, locations []string) ([]string, error) {
	if !s.CanAddZone(locations) {
		s.isSecondZoneDown.Store(false)
		return locations, nil
	}
	isRequired := s.countUploadZones() >= 3
	// Otherwise each commit, and each sync of the change log, waits for secondZoneTimeout.
	shouldSkipSuspects := !isRequired && (!strings.HasPrefix(name, BackupPrefix) || s.isSecondZoneDown.Load())
	put.endpoints = slices.DeleteFunc(slices.Clone(put.endpoints), func(e *endpoint) bool {
		return !s.isSecondZone(e, locations) || shouldSkipSuspects && e.isSuspect()
	})
	if put.primaryCount, put.requiredCount = len(put.endpoints), 1; put.primaryCount == 0 {
		return locations, nil
	}
	if !isRequired {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, secondZoneTimeout)
		defer cancel()
	}
	added, err := put.run(ctx)
	s.isSecondZoneDown.Store(err != nil)
	if err != nil && isRequired {
		return nil, fmt.Errorf("put a copy of object %s outside zone %q: %w", name, s.GetZone(locations[0]), err)
	}
	return slices.Sorted(slices.Values(append(added, locations...))), nil
}

// countUploadZones counts the zones of the endpoints that [Store.RestrictUploads] has not excluded.
func (s *Store) countUploadZones() int {
	zones := map[string]bool{}
	for _, e := range s.endpoints {
		if backend, isS3 := e.Backend.(*checkedBackend); !isS3 || !backend.isExcluded.Load() {
			zones[e.Backend.GetZone()] = true
		}
	}
	delete(zones, "")
	return len(zones)
}

// isSecondZone reports whether a copy on target would put an object whose locations are in one zone into two.
func (s *Store) isSecondZone(target *endpoint, locations []string) bool {
	if s.copyCount < 2 || len(locations) == 0 {
		return false
	}
	zone, targetZone := s.GetZone(locations[0]), target.Backend.GetZone()
	return zone != "" && targetZone != "" && zone != targetZone && !slices.ContainsFunc(locations, func(location string) bool { return s.GetZone(location) != zone })
}
