package maintenance

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

// A full-size cluster replaces 200 objects a second. With versioning, a deletion is two requests of about 40 ms.
func TestDeletionFromOneBucketOutpacesAFullSizeCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, backends := objstoretest.NewStore(1)
		backends[0].SetHook(func(context.Context, objstoretest.Operation, string) error {
			time.Sleep(80 * time.Millisecond)
			return nil
		})
		objects := make([]string, 6000)
		for index := range objects {
			objects[index] = fmt.Sprint("packs/", index)
		}
		start := time.Now()
		require.NoError(t, (&Dependencies{Objects: store}).deleteObjects(t.Context(), "memory-0", objects))
		require.Equal(t, len(objects), backends[0].CountRequests(objstoretest.Delete))
		require.Greater(t, float64(len(objects))/time.Since(start).Seconds(), 3*200.0)
	})
}
