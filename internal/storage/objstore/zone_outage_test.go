package objstore_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

func TestChangeLogStopsWaitingForALostSecondZone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, backends := objstoretest.NewStore(3)
		for index, backend := range backends {
			backend.SetZone(string("aab"[index]))
		}
		putObjects := func(prefix string) (lastLocations []string, lastDuration time.Duration) {
			for index := range 20 {
				time.Sleep(time.Second)
				start := time.Now()
				locations, err := store.Put(t.Context(), fmt.Sprint(objstore.BackupPrefix, prefix, index), []byte("data"))
				require.NoError(t, err)
				lastLocations, lastDuration = locations, time.Since(start)
			}
			return lastLocations, lastDuration
		}
		backends[2].SetHook(func(ctx context.Context, _ objstoretest.Operation, _ string) error {
			<-ctx.Done()
			return ctx.Err()
		})
		_, simulatedDuration := putObjects("during")
		require.Less(t, simulatedDuration, 3*time.Second)
		backends[2].SetHook(nil)
		locations, _ := putObjects("after")
		require.Contains(t, locations, store.Locations()[2])
	})
}
