package objstore

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"
)

const zoneLookupTimeout = 3 * time.Second

// SetZoneLookup sets the source of the zones, by location, of the endpoints that have not answered this process. Call it before any upload.
func (s *Store) SetZoneLookup(lookUpZones func(context.Context) (map[string]string, error)) {
	s.lookUpZones = lookUpZones
}

// GetZone returns the zone that a location last reported, or "" if it has none or has not answered yet.
func (s *Store) GetZone(location string) string {
	if e, err := s.findEndpoint(location); err == nil {
		return e.Backend.GetZone()
	}
	return ""
}

// ListZones returns the zone of each location that has reported one.
func (s *Store) ListZones() map[string]string {
	zones := map[string]string{}
	for _, e := range s.endpoints {
		if zone := e.Backend.GetZone(); zone != "" {
			zones[e.Location] = zone
		}
	}
	return zones
}

// CanAddZone reports whether locations are all in one zone, and an endpoint that is not in excluded is in another.
func (s *Store) CanAddZone(locations []string, excluded ...string) bool {
	return slices.ContainsFunc(s.endpoints, func(e *endpoint) bool { return s.isSecondZone(e, locations) && !slices.Contains(excluded, e.Location) })
}

// addSecondZone repeats a put of name in another zone if hedges left all of its copies in one, and returns the sorted locations.
// The loss of that zone would lose acknowledged events or the newest change log, so this cannot wait for the inventory.
// If the other zones are down, the put fails until one returns or their endpoints are removed.
func (s *Store) addSecondZone(ctx context.Context, name string, put hedgedOperation, locations []string) ([]string, error) {
	zone := s.findSoleZone(locations)
	if zone == "" {
		return locations, nil
	}
	targets, err := s.selectOutsideZone(ctx, put.endpoints, zone)
	var added []string
	if len(targets) > 0 {
		put.endpoints, put.primaryCount, put.requiredCount = targets, len(targets), 1
		added, err = put.run(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("put a copy of object %s outside zone %q: %w", name, zone, err)
	}
	return slices.Sorted(slices.Values(append(added, locations...))), nil
}

// selectOutsideZone returns those of endpoints that are in another zone, and that [Store.RestrictUploads] has not excluded.
// With an error, it omits those whose zone is unknown.
func (s *Store) selectOutsideZone(ctx context.Context, endpoints []*endpoint, zone string) ([]*endpoint, error) {
	endpoints = slices.DeleteFunc(slices.Clone(endpoints), func(e *endpoint) bool {
		backend, isS3 := e.Backend.(*checkedBackend)
		return isS3 && backend.isExcluded.Load()
	})
	var recorded map[string]string
	var err error
	if slices.ContainsFunc(endpoints, func(e *endpoint) bool { return e.Backend.GetZone() == "" }) {
		recorded, err = s.loadRecordedZones(ctx)
	}
	return slices.DeleteFunc(endpoints, func(e *endpoint) bool { return cmp.Or(e.Backend.GetZone(), recorded[e.Location], zone) == zone }), err
}

// loadRecordedZones caches the first result of s.lookUpZones. A zone changes only with a restart of its endpoint, which then reports it.
func (s *Store) loadRecordedZones(ctx context.Context) (map[string]string, error) {
	if zones, isCached := s.recordedZones.Load().(map[string]string); isCached || s.lookUpZones == nil {
		return zones, nil
	}
	ctx, cancel := context.WithTimeout(ctx, zoneLookupTimeout)
	defer cancel()
	zones, err := s.lookUpZones(ctx)
	if err == nil {
		s.recordedZones.Store(zones)
	}
	return zones, err
}

// findSoleZone returns the zone that all locations share. It returns "" if there is none, or if objects have only one copy.
func (s *Store) findSoleZone(locations []string) string {
	if s.copyCount < 2 || len(locations) == 0 {
		return ""
	}
	zone := s.GetZone(locations[0])
	if slices.ContainsFunc(locations, func(location string) bool { return s.GetZone(location) != zone }) {
		return ""
	}
	return zone
}

// isSecondZone reports whether a copy on target would put an object whose locations are in one zone into two.
func (s *Store) isSecondZone(target *endpoint, locations []string) bool {
	zone, targetZone := s.findSoleZone(locations), target.Backend.GetZone()
	return zone != "" && targetZone != "" && zone != targetZone
}

// CanUploadWithout reports whether an upload can succeed on the endpoints other than locations.
func (s *Store) CanUploadWithout(locations []string) bool {
	others := slices.DeleteFunc(s.Locations(), func(location string) bool { return slices.Contains(locations, location) })
	return len(others) >= s.copyCount && !s.CanAddZone(others)
}
