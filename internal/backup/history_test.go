package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

func TestRestoreMarkerNeedsACopyInEveryReadQuorum(t *testing.T) {
	writeMarker := func(locationCount int) error {
		store, backends := objstoretest.NewStore(locationCount)
		backends[0].SetHook(refuseRequest)
		return history{storageID: "S", restoreGeneration: 1, logID: "A"}.fenceEarlierHistories(t.Context(), store)
	}
	require.ErrorContains(t, writeMarker(2), "1 of 2 endpoints failed")
	require.NoError(t, writeMarker(3))
}
