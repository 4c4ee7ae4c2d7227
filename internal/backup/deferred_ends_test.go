package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

func TestRestoreBoundsTheDeferredRecordsOfAPartitionThatHasLostItsRecords(t *testing.T) {
	f := newSalvageFixture(t)
	f.startRestore(true)
	f.uploadCommit(10, 15, func(intent *packmeta.Intent) {
		intent.Pack.Quarantined = []packmeta.QuarantinedRecord{{
			Tenant: f.owner, Partition: f.partition.ID, QueueOffset: 12, Size: intent.Pack.Size, Checksum: intent.Pack.Segments[0].Checksum, Reason: packmeta.ReasonClaimDeferred,
		}}
		intent.Pack.Segments = nil
	})
	_, err := f.FinishRestore(t.Context(), true)
	require.NoError(t, err)
	_, deferredEnds, err := f.Metastore.FindCompleteSnapshot(t.Context())
	require.NoError(t, err)
	require.Equal(t, map[uint32]uint64{f.partition.ID: 13}, deferredEnds.Offsets)
}
