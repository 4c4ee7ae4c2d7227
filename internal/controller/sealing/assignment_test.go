package sealing

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/manifest"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/storage/segment"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/test/knownbugs"
)

// newLostManifest returns a manifest of packCount packs that each have one file of streamCount streams, and those files. Their numbers are below limit.
func newLostManifest(t *testing.T, random *rand.Rand, packCount, streamCount int, limit int64) (packmeta.Entry, [][]segment.Info) {
	entries, packs := make([]packmeta.Entry, packCount), make([][]segment.Info, packCount)
	for index := range packs {
		pack := &packmeta.Pack{Object: packmeta.NewObjectName(int64(1)), Tier: packmeta.TierFinal}
		for stream := range streamCount {
			file := segment.Info{Size: 1 + random.Int64N(limit), RowCount: random.Int64N(limit), MaxTime: random.Int64N(limit)}
			pack.Segments = append(pack.Segments, packmeta.Segment{
				Tenant: tenant.Ref{ID: fmt.Sprintf("tenant-%04d", stream), Incarnation: 1}, Offset: pack.Size, Size: file.Size, RowCount: file.RowCount, MaxTime: file.MaxTime,
			})
			packs[index], pack.Size = append(packs[index], file), pack.Size+file.Size
		}
		entries[index] = packmeta.NewEntry(pack, 2)
	}
	lost, _, err := manifest.Encode(packmeta.NewObjectName(int64(1)), entries)
	require.NoError(t, err)
	return lost, packs
}

// Small numbers make files of different tenants, and those of orphans, look alike.
func TestAssignmentIsTheOriginalOneOrNone(t *testing.T) {
	random, assignedCount := rand.New(rand.NewPCG(1, 2)), 0
	for range 2000 {
		packCount, streamCount, limit := 1+random.IntN(3), 1+random.IntN(3), 2+random.Int64N(4)
		lost, packs := newLostManifest(t, random, packCount, streamCount, limit)
		_, orphans := newLostManifest(t, random, 2, 1+random.IntN(3), limit)
		assignment, err := assignSections(lost, append(orphans, packs...))
		if err != nil {
			require.ErrorIs(t, err, errSeveralAssignments)
			continue
		}
		assignedCount++
		require.Empty(t, append(assignment[0], assignment[1]...))
		for _, sections := range assignment[len(orphans):] {
			require.Equal(t, []int{0, 1, 2}[:streamCount], sections)
		}
	}
	require.Greater(t, assignedCount, 1000)
}

func TestFullManifestsOfOneStreamOrOneFileForEachStreamAreAssigned(t *testing.T) {
	for packCount, streamCount := range map[int]int{DefaultLimits().PackCount: 1, 1: DefaultLimits().StreamCount} {
		lost, packs := newLostManifest(t, rand.New(rand.NewPCG(1, 2)), packCount, streamCount, 1<<20)
		_, err := assignSections(lost, packs)
		require.NoError(t, err)
		_, err = assignSections(lost, packs[1:])
		require.ErrorIs(t, err, errNoAssignment)
	}
}

func TestKnownBugLostManifestOfManySmallTenantsIsNotRebuilt(t *testing.T) {
	t.Parallel()
	packCount := 4
	if knownbugs.IsControl() {
		packCount = 1
	}
	lost, packs := newLostManifest(t, rand.New(rand.NewPCG(1, 2)), packCount, 100, 1<<20)
	_, err := assignSections(lost, packs)
	knownbugs.ReportResult(t, err != nil, "the assignment of %d packs of 100 tenants has the error %v", packCount, err)
}
