package objstore_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

func fillWithRandomNames(t *testing.T, store *objstore.Store, objectCount int) (names []string) {
	random := rand.New(rand.NewPCG(1, 2))
	for range objectCount {
		names = append(names, fmt.Sprintf("packs/%016x", random.Uint64()))
		require.NoError(t, store.PutCopy(t.Context(), "memory-0", names[len(names)-1], nil))
	}
	slices.Sort(names)
	return names
}

func listInParallel(t *testing.T, store *objstore.Store, resumeTimeout time.Duration) (names []string, err error) {
	err = store.ListInParallel(t.Context(), "memory-0", "packs/", resumeTimeout, func(info objstore.Info) error {
		names = append(names, info.Name)
		return nil
	})
	slices.Sort(names)
	return names, err
}

func TestParallelListingVisitsEachObjectOnce(t *testing.T) {
	const pageLatency = 200 * time.Millisecond
	// The backend has 100 objects on a page.
	for objectCount, maxRoundTripCount := range map[int]int{0: 1, 800: 8, 801: 9, 16_000: 20} {
		synctest.Test(t, func(t *testing.T) {
			store, backends := objstoretest.NewStore(1)
			expected := fillWithRandomNames(t, store, objectCount)
			backends[0].SetHook(func(context.Context, objstoretest.Operation, string) error {
				time.Sleep(pageLatency)
				return nil
			})
			start := time.Now()
			actual, err := listInParallel(t, store, 0)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
			require.LessOrEqual(t, time.Since(start), time.Duration(maxRoundTripCount)*pageLatency, objectCount)
		})
	}
}

func TestListingResumesAtTheFailedPage(t *testing.T) {
	for _, outageDuration := range []time.Duration{20 * time.Second, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			store, backends := objstoretest.NewStore(1)
			expected := fillWithRandomNames(t, store, 8000)
			_, err := listInParallel(t, store, 0)
			require.NoError(t, err)
			expectedPageCount, outageEnd := backends[0].CountRequests(objstoretest.List), time.Now().Add(outageDuration)
			var pageCount atomic.Int64
			backends[0].SetHook(func(context.Context, objstoretest.Operation, string) error {
				if pageCount.Load() >= 30 && time.Now().Before(outageEnd) {
					return errors.New("internal error")
				}
				pageCount.Add(1)
				return nil
			})
			actual, err := listInParallel(t, store, 30*time.Second)
			if outageDuration == time.Minute {
				require.ErrorContains(t, err, "internal error")
				return
			}
			require.NoError(t, err)
			require.Equal(t, expected, actual)
			require.EqualValues(t, expectedPageCount, pageCount.Load())
		})
	}
}

// pagedVersionsBackend has one deleted object, on the last of 20 pages of versions.
type pagedVersionsBackend struct{ objstoretest.VersionedBackend }

func (pagedVersionsBackend) ListDeleted(_ context.Context, prefix, token string) ([]string, string, error) {
	const name = "indexes/tenant"
	switch {
	case !strings.HasPrefix(name, prefix):
		return nil, "", nil
	case len(token) < 19:
		return nil, token + "x", nil
	}
	return []string{name}, "", nil
}

func TestLongListingOfVersionsFindsAnyName(t *testing.T) {
	_, backends := objstoretest.NewStore(1)
	store := objstore.NewStore([]objstore.Endpoint{{Location: "s3", Backend: pagedVersionsBackend{objstoretest.VersionedBackend{Backend: backends[0]}}}}, 1)
	names, err := store.ListDeleted(t.Context(), "s3", "indexes/")
	require.NoError(t, err)
	require.Equal(t, []string{"indexes/tenant"}, names)
}

func TestCopyJobKeepsItsRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, backends := objstoretest.NewStore(2)
		require.NoError(t, store.PutCopy(t.Context(), "memory-0", "a", make([]byte, 24<<20)))
		var uploadStart time.Time
		backends[0].SetHook(func(context.Context, objstoretest.Operation, string) error {
			uploadStart = time.Now()
			return nil
		})
		start := time.Now()
		result := store.RunJob(t.Context(), &objstore.Job{Kind: objstore.JobCopy, Name: "a", Location: "memory-0", Target: "memory-1", BytesPerSecond: 8 << 20})
		require.Nil(t, result.Failure)
		require.Equal(t, 2*time.Second, uploadStart.Sub(start), "the last of three chunks is read after two")
		require.Equal(t, []string{"a"}, backends[1].ListNames())
	})
}
