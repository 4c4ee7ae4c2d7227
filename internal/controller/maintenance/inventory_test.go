package maintenance_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/controller/storagetest"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

// An upload that takes less than objstore.SlowPutDuration does not check its copies, so the listings must follow its end.
func TestListingsWaitForTheUploadsThatBeganBeforeAStoreRestarted(t *testing.T) {
	c, _, _ := storagetest.StartWithTwoTenants(t)
	getMarkerTime, getListingTime := sync.OnceValue(time.Now), sync.OnceValue(time.Now)
	storagetest.SetHook(c, func(_ context.Context, operation objstoretest.Operation, prefix string) error {
		if operation == objstoretest.List && prefix == objstore.StartMarkerPrefix {
			getMarkerTime()
		} else if operation == objstoretest.List && prefix == packmeta.PackObjectPrefix {
			getListingTime()
		}
		return nil
	})
	isReady := storagetest.AddStartMarker(t, c.Backends[0], "1")
	c.StartCatalog()
	c.WaitUntil("the store is ready", isReady)
	require.GreaterOrEqual(t, getListingTime().Sub(getMarkerTime()), objstore.SlowPutDuration)
}
