package sealing

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/manifest"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/tenant"
)

func newFinalEntry(day int64, firstTenant, tenantCount int) packmeta.Entry {
	pack := &packmeta.Pack{Object: packmeta.NewObjectName(day), Tier: packmeta.TierFinal, Size: int64(tenantCount)}
	for index := range tenantCount {
		pack.Segments = append(pack.Segments, packmeta.Segment{
			Tenant: tenant.Ref{ID: fmt.Sprintf("%05d", firstTenant+index), Incarnation: 1}, Offset: int64(index), Size: 1, RowCount: 1, MinTime: day, MaxTime: day,
		})
	}
	return packmeta.NewEntry(pack, day)
}

// sealDaily returns the metastore's entries after dayCount days, and the number of times that a file was written to a manifest.
// The revision of an entry is its day.
func sealDaily(t *testing.T, dayCount int64, limits Limits, listEntries func(day int64) []packmeta.Entry) (finals, manifests map[string]packmeta.Entry, writeCount int) {
	finals, manifests = map[string]packmeta.Entry{}, map[string]packmeta.Entry{}
	contents := map[string][]packmeta.Entry{}
	for day := int64(1); day <= dayCount; day++ {
		for _, entry := range listEntries(day) {
			finals[entry.Object] = entry
		}
		for _, batch := range PlanBatches(maps.Values(finals), maps.Values(manifests), day-1, day-2, limits) {
			entries := batch.Entries
			for _, entry := range entries {
				require.Less(t, entry.Revision, day)
				delete(finals, entry.Object)
			}
			for _, input := range batch.Manifests {
				require.Contains(t, manifests, input.Object)
				entries = append(entries, contents[input.Object]...)
				delete(manifests, input.Object)
			}
			output, _, err := manifest.Encode(packmeta.NewObjectName(day), entries)
			require.NoError(t, err)
			require.LessOrEqual(t, output.Manifest.PackCount, limits.PackCount)
			require.LessOrEqual(t, len(output.Segments), limits.StreamCount)
			require.LessOrEqual(t, countItems(entries), limits.FileCount)
			manifests[output.Object], contents[output.Object], writeCount = output, entries, writeCount+countItems(entries)
		}
		for _, entry := range finals {
			require.Greater(t, entry.Revision, day-2)
		}
	}
	return finals, manifests, writeCount
}

func TestAStreamKeepsFewManifestsAndRewritesLittle(t *testing.T) {
	t.Parallel()
	for filesPerDay, maxManifestCount := range map[int]int{1: 6, 7: 8, 60: 40} {
		_, manifests, writeCount := sealDaily(t, 400, DefaultLimits(), func(day int64) (entries []packmeta.Entry) {
			for range filesPerDay {
				entries = append(entries, newFinalEntry(day, 0, 1))
			}
			return entries
		})
		t.Logf("%d files a day: %d manifests, %.1f writes a file", filesPerDay, len(manifests), float64(writeCount)/float64(400*filesPerDay))
		require.LessOrEqual(t, len(manifests), maxManifestCount)
		require.Less(t, writeCount, 8*400*filesPerDay)
	}
}

// The tenants, the packs and the limits are a hundredth of 36,000 small tenants, packs of about 1,000 and DefaultLimits.
func TestSharedPacksOfTheSameTenantsMerge(t *testing.T) {
	t.Parallel()
	const tenantCount, dayCount = 360, 400
	random := rand.New(rand.NewPCG(1, 2))
	_, manifests, writeCount := sealDaily(t, dayCount, Limits{PackCount: 1024, FileCount: 1310, StreamCount: 82}, func(day int64) (entries []packmeta.Entry) {
		for first := 0; first < tenantCount; {
			count := min(8+random.IntN(5), tenantCount-first)
			entries, first = append(entries, newFinalEntry(day, first, count)), first+count
		}
		return entries
	})
	sectionCount := 0
	for _, entry := range manifests {
		sectionCount += len(entry.Segments)
	}
	t.Logf("%d manifests, %d sections, %.1f writes a file", len(manifests), sectionCount, float64(writeCount)/(tenantCount*dayCount))
	require.Less(t, sectionCount, tenantCount*dayCount/7)
}
