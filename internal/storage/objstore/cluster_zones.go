package objstore

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
)

// ClusterZones maps each location of a cluster that keeps several copies to its zone, or to "" if that is unknown.
type ClusterZones map[string]string

// Merge adds other to z. An unknown zone replaces no known one.
func (z ClusterZones) Merge(other ClusterZones) {
	for location, zone := range other {
		z[location] = cmp.Or(zone, z[location])
	}
}

// CheckLocations returns an error if locations are all in one zone, and the cluster has a store in another.
func (z ClusterZones) CheckLocations(locations []string) error {
	zone := z.findSoleZone(locations)
	if zone == "" {
		return nil
	}
	for _, other := range slices.Sorted(maps.Keys(z)) {
		if cmp.Or(z[other], zone) != zone {
			return fmt.Errorf("the object stores %q are all in zone %q, although %s is in zone %q", locations, zone, other, z[other])
		}
	}
	return nil
}

// findSoleZone returns the zone that all locations share, or "".
func (z ClusterZones) findSoleZone(locations []string) string {
	if len(locations) == 0 || slices.ContainsFunc(locations, func(location string) bool { return z[location] != z[locations[0]] }) {
		return ""
	}
	return z[locations[0]]
}

// SetClusterZones tells s of the cluster's stores, which can be more than its own endpoints. The caller must not change zones afterwards.
func (s *Store) SetClusterZones(zones ClusterZones) { s.clusterZones.Store(&zones) }

// CheckZones is [ClusterZones.CheckLocations] for the last [Store.SetClusterZones]. A zone that an endpoint has reported takes precedence.
func (s *Store) CheckZones(ctx context.Context, locations []string) error {
	known := s.clusterZones.Load()
	if known == nil || len(*known) < 2 {
		return nil
	}
	zones := ClusterZones{}
	for _, location := range slices.Concat(slices.Collect(maps.Keys(*known)), locations) {
		zones[location] = cmp.Or(s.GetZone(location), (*known)[location])
	}
	if zones.findSoleZone(locations) != "" && slices.Contains(slices.Collect(maps.Values(zones)), "") {
		recorded, err := s.loadRecordedZones(ctx)
		if err != nil {
			return fmt.Errorf("look up the zones of the object stores: %w", err)
		}
		for location, zone := range zones {
			zones[location] = cmp.Or(zone, recorded[location])
		}
	}
	return zones.CheckLocations(locations)
}
