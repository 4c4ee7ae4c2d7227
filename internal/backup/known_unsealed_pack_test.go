package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	sealed "github.com/zorvane/zorvane/internal/metadata/manifest"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/test/knownbugs"
)

// The pack was unsealed after the restored revision, and its manifest was collected.
func TestKnownBugForcedRestoreDropsAPackThatWasUnsealedSince(t *testing.T) {
	entry := packmeta.NewEntry(&packmeta.Pack{Object: packmeta.NewObjectName(int64(1)), Tier: packmeta.TierFinal, Size: 1, Segments: []packmeta.Segment{{Size: 1}}}, 2)
	collected, _, err := sealed.Encode(packmeta.NewObjectName(int64(3)), []packmeta.Entry{entry})
	require.NoError(t, err)
	s := &salvage{copySizes: map[string]map[string]int64{entry.Object: {}}}
	if knownbugs.IsControl() {
		s.sealedEntries = map[string][]packmeta.Entry{packmeta.NewObjectName(int64(9)): {entry}}
	}
	recoveredCount := len(recoverManifests([]packmeta.Entry{collected}, s, 5)[0].entries)
	knownbugs.ReportResult(t, recoveredCount == 0, "%d of 1 existing packs were recovered", recoveredCount)
}
