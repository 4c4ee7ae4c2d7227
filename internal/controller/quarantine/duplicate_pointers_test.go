package quarantine_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/controller/storagetest"
	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/ingest/payload"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

// fixedWinners looks up claims in a constant log.
type fixedWinners map[[16]byte]dedupclient.Location

func (w fixedWinners) Claim(_ context.Context, claims []dedupclient.Claim) (winners []dedupclient.Location, _ error) {
	for _, claim := range claims {
		winner, exists := w[claim.RequestID]
		if !exists {
			winner = claim.Location
		}
		winners = append(winners, winner)
	}
	return winners, nil
}

func TestUnreadablePointerIsDroppedOnlyForAStoredWinner(t *testing.T) {
	c, first, _ := storagetest.StartWithTwoTenants(t)
	// Each value is the first byte of a request ID, and the queue offset of its pointer.
	const withoutRequestID, retried, notRetried, withQuarantinedWinner = 0, 1, 2, 3
	var files []storagetest.File
	for offset := range uint64(4) {
		pointer := payload.Pointer{Extent: payload.Extent{Object: payload.Object{PayloadEpoch: 1, Size: 1}, Size: 1}, Tenant: first.Tenant, RequestID: [16]byte{byte(offset)}}
		files = append(files, storagetest.File{
			Stream: first, Data: []byte("unreadable pack"), Reason: pointer.NewUnreadableError().Error(), IsQuarantined: true, QueueOffset: offset,
		})
	}
	c.Commit(files...)
	c.StartCatalog()
	listRemainingOffsets := func(winners fixedWinners) (offsets []uint64) {
		c.WaitUntil("the controller has checked the pointers", func() bool { return c.Controller.DropDuplicatePointers(t.Context(), winners) == nil })
		for entry := range c.Controller.Entries.Entries(packmeta.TierWriter, packmeta.TierWriter) {
			for _, record := range entry.LiveQuarantined {
				offsets = append(offsets, record.QueueOffset)
			}
		}
		return offsets
	}
	require.Len(t, listRemainingOffsets(nil), len(files))
	winners := fixedWinners{{withoutRequestID}: {Partition: 9}, {retried}: {Partition: 9}, {withQuarantinedWinner}: {Offset: notRetried}}
	require.ElementsMatch(t, []uint64{withoutRequestID, notRetried, withQuarantinedWinner}, listRemainingOffsets(winners))
}
