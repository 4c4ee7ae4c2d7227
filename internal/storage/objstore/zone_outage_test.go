package objstore_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

func TestPutNeedsASecondZoneIfOneExists(t *testing.T) {
	for name, c := range map[string]struct {
		reportedZone, recordedZone string
		lookupError                error
		isRefused                  bool
	}{
		"reported zone":      {reportedZone: "b", isRefused: true},
		"recorded zone":      {recordedZone: "b", isRefused: true},
		"failed lookup":      {lookupError: errors.New("no quorum"), isRefused: true},
		"same recorded zone": {recordedZone: "a"},
		"outdated record":    {reportedZone: "a", recordedZone: "b"},
		"no zone":            {},
	} {
		synctest.Test(t, func(t *testing.T) {
			store, backends := objstoretest.NewStore(3)
			for index, zone := range []string{"a", "a", c.reportedZone} {
				backends[index].SetZone(zone)
			}
			store.SetZoneLookup(func(context.Context) (map[string]string, error) {
				return map[string]string{store.Locations()[2]: c.recordedZone}, c.lookupError
			})
			backends[2].SetHook(func(context.Context, objstoretest.Operation, string) error { return errors.New("connection refused") })
			for _, object := range []string{"packs/1", objstore.PayloadPrefix + "1", objstore.BackupPrefix + "1", objstore.BackupPrefix + "2"} {
				_, err := store.Put(t.Context(), object, []byte("data"))
				require.Equal(t, c.isRefused, err != nil, "%s, %s: %v", name, object, err)
			}
			if backends[2].SetHook(nil); c.isRefused && c.lookupError == nil {
				locations, err := store.Put(t.Context(), "packs/2", []byte("data"))
				require.NoError(t, err, name)
				require.Contains(t, locations, store.Locations()[2], name)
			}
		})
	}
}
