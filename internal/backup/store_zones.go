package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
)

const storeZonesRecordName = "store-zones"

// storeZones maps locations to zones. It lacks the locations that have none.
type storeZones map[string]string

// areInOneZone reports whether locations share a zone, and another exists. Each log object is then in a second zone.
func (z storeZones) areInOneZone(locations []string) bool {
	zones := map[string]bool{}
	for _, zone := range z {
		zones[zone] = true
	}
	return len(zones) > 1 && !slices.ContainsFunc(locations, func(location string) bool { return z[location] == "" || z[location] != z[locations[0]] })
}

// readStoreZones returns the stored zones, which are not nil, and their record.
func readStoreZones(ctx context.Context, client *metastore.Client) (metastore.StateRecord, storeZones, error) {
	record, err := client.GetRecord(ctx, storeZonesRecordName)
	stored := storeZones{}
	if err == nil && record.Revision != 0 {
		err = json.Unmarshal(record.Value, &stored)
	}
	if err != nil {
		return record, nil, fmt.Errorf("read record %s: %w", storeZonesRecordName, err)
	}
	return record, stored, nil
}

// LookUpStoreZones returns the zones that the object stores have reported to the controllers, by location.
func LookUpStoreZones(ctx context.Context, client *metastore.Client) (map[string]string, error) {
	_, zones, err := readStoreZones(ctx, client)
	return zones, err
}

// updateStoreZones merges the zones that the stores report with the stored ones. A controller that started during the loss of a zone
// has heard nothing from that zone's stores.
func (w *logWriter) updateStoreZones(ctx context.Context) error {
	isChanged := func(location string) bool {
		zone := w.Store.GetZone(location)
		return zone != "" && zone != w.zones[location]
	}
	if w.zones != nil && !slices.ContainsFunc(w.Store.Locations(), isChanged) {
		return nil
	}
	record, stored, err := readStoreZones(ctx, w.Metastore)
	if err != nil {
		return err
	}
	merged := storeZones{}
	for _, location := range w.Store.Locations() {
		if zone := cmp.Or(w.Store.GetZone(location), stored[location]); zone != "" {
			merged[location] = zone
		}
	}
	if !maps.Equal(merged, stored) {
		record.Value, _ = json.Marshal(merged) // A map of strings cannot fail.
		if _, err := w.leadership.SwapRecord(ctx, record); err != nil {
			return err
		}
	}
	w.zones = merged
	return nil
}
