package backup

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

func TestQuorumListingIncludesASlowerLocationButNotAnUnresponsiveOne(t *testing.T) {
	store, _ := objstoretest.NewStore(2)
	for delay, expected := range map[time.Duration][]string{extraListingTimeout / 2: {"object"}, time.Hour: nil} {
		synctest.Test(t, func(t *testing.T) {
			names, err := listQuorum(t.Context(), store, storeZones{}, func(ctx context.Context, location string) ([]string, error) {
				if location == store.Locations()[0] || !retry.Sleep(ctx, delay) { // The first has lost its disk.
					return nil, ctx.Err()
				}
				return []string{"object"}, nil
			})
			require.NoError(t, err)
			require.Equal(t, expected, names)
		})
	}
}
