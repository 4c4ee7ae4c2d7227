package cache

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/zorvane/zorvane/internal/tenant"
)

const valueSize = 1000 - entryOverhead

var (
	quiet = tenant.Ref{ID: "quiet", Incarnation: 1}
	noisy = tenant.Ref{ID: "noisy", Incarnation: 2}
)

func putRange(c *Cache[int, int], owner tenant.Ref, weight float64, first, count int) {
	for key := first; key < first+count; key++ {
		c.Put(owner, weight, key, key, valueSize)
	}
}

func countHits(c *Cache[int, int], owner tenant.Ref, first, count int) int {
	hitCount := 0
	for key := first; key < first+count; key++ {
		if _, isCached := c.Get(owner, key); isCached {
			hitCount++
		}
	}
	return hitCount
}

func TestScanKeepsOtherTenantsEntries(t *testing.T) {
	c := New[int, int](100_000)
	putRange(c, quiet, 1, 0, 40)
	putRange(c, noisy, 1, 0, 10_000)
	require.Equal(t, 40, countHits(c, quiet, 0, 40))
	require.Equal(t, 60, countHits(c, noisy, 0, 10_000))
}

func TestScanKeepsOwnEntriesInUse(t *testing.T) {
	c := New[int, int](100_000)
	putRange(c, noisy, 1, 0, 70)
	require.Equal(t, 70, countHits(c, noisy, 0, 70))
	putRange(c, noisy, 1, 100, 10_000)
	require.Equal(t, 70, countHits(c, noisy, 0, 70))
}

func TestSharesFollowWeight(t *testing.T) {
	c := New[int, int](100_000)
	for key := range 1000 {
		putRange(c, quiet, 3, key, 1)
		putRange(c, noisy, 1, key, 1)
	}
	require.InDelta(t, 75, countHits(c, quiet, 0, 1000), 1)
}

func TestGetReturnsOnlyOwnersValue(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const capacity = 20_000
		c := New[int, uint64](capacity)
		for range rapid.IntRange(1, 300).Draw(t, "operationCount") {
			owner := tenant.Ref{ID: "a", Incarnation: rapid.Uint64Range(1, 4).Draw(t, "incarnation")}
			key := rapid.IntRange(0, 20).Draw(t, "key")
			c.Put(owner, 1, key, owner.Incarnation, rapid.Int64Range(0, 3000).Draw(t, "size"))
			if value, isCached := c.Get(owner, key/2); isCached {
				require.Equal(t, owner.Incarnation, value)
			}
			require.LessOrEqual(t, c.Size(), int64(capacity))
		}
		for incarnation := range uint64(5) {
			c.RemoveMatching(tenant.Ref{ID: "a", Incarnation: incarnation}, func(int) bool { return true })
		}
		require.Zero(t, c.Size())
		require.Empty(t, c.byUsage)
	})
}

func TestIdleEntriesDoNotHoldTheirTenantsShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New[int, int](100_000)
		putRange(c, quiet, 1, 0, 50)
		require.Equal(t, 25, countHits(c, quiet, 25, 25))
		time.Sleep(idleAge)
		require.Equal(t, 10, countHits(c, quiet, 0, 10))
		time.Sleep(time.Second)
		putRange(c, noisy, 1, 0, 200)
		require.Equal(t, 90, countHits(c, noisy, 0, 200))
		require.Equal(t, 10, countHits(c, quiet, 0, 10))
	})
}
