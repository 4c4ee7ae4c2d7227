package worker

import (
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

func TestOnlyLongQueryWithQueuedReadsCoversSmallerGaps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, _ := objstoretest.NewStore(1)
		w := New(Config{CPUSlots: 1, MemoryBytes: 1 << 20}, store, slog.New(slog.DiscardHandler), nil)
		long, short := w.OpenQuery(newTenant("a"), "1"), w.OpenQuery(newTenant("a"), "2")
		defer long.Close()
		defer short.Close()
		long.SetPriority(1, false)
		long.rank.addCPUTime(maxShortCPUTime)
		require.EqualValues(t, maxGapBytes, long.chooseMaxGap())

		for range maxTenantReads + 1 {
			go func() { _, _ = long.getJobs().tenantReads.Acquire(t.Context()) }()
		}
		synctest.Wait()
		require.EqualValues(t, maxQueuedGapBytes, long.chooseMaxGap())
		require.EqualValues(t, maxGapBytes, short.chooseMaxGap())
	})
}
