package writer

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/ingest/payload"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

// uploadRecord returns a pointer to data, and a pointer of the same size whose object does not exist.
func (f *fixture) uploadRecord(data []byte) (readable, lost *payload.Pointer) {
	readable, err := payload.NewUploader(f.Objects).Upload(f.Context(), payload.Record{Data: data, Epoch: 1, ReadyAt: time.Now().Add(time.Minute)})
	require.NoError(f, err)
	lost = new(*readable)
	lost.Tenant = f.tenants[0]
	lost.Object.ID[0]++
	return readable, lost
}

// replayRecord serves queued as a running writer does, and returns the number of rows that won.
func (f *fixture) replayRecord(ctx context.Context, queued payload.QueuedPointer) (rowCount int, err error) {
	w := &writer{Dependencies: f.Dependencies, logger: slog.New(slog.DiscardHandler)}
	w.Claimer = dedupclient.PointerClaimer{Claimer: f.Claimer, Finder: f.ClaimFinder}
	remaining, err := w.claimRecord(ctx, &queued)
	if remaining == nil {
		return 0, err
	}
	header, err := batch.DecodeHeader(*remaining)
	return header.RowCount, err
}

func TestResendOfAClaimedPointerWithALostPayloadIsStoredOnce(t *testing.T) {
	t.Parallel()
	for name, resendID := range map[string]byte{"equal request": 'a', "regrouped events": 'b'} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			request := f.encodeIdentifiedRequest('a', 2, 4)
			_, err := f.claimFirstRecord(0, request)
			require.NoError(t, err)
			readable, lost := f.uploadRecord(request)
			f.appendRecord(0, lost.Encode())
			f.startWriter("writer-0")
			f.waitForCommit(0, 1)
			f.appendRecord(0, f.encodeRequest(1)) // Its commit follows the marker of the previous pack.
			f.waitForCommit(0, 2)

			f.appendRecord(0, f.encodeIdentifiedRequest(resendID, 2, 4))
			f.appendRecord(1, f.encodeIdentifiedRequest(resendID, 2, 4))
			copyCounts, quarantined := f.readStored()
			require.Equal(t, map[int]int{1: 1, 2: 1, 4: 1}, copyCounts)
			require.Len(t, quarantined, 1)
			rowCount, err := f.replayRecord(t.Context(), payload.QueuedPointer{Pointer: readable, Partition: f.partitions[0].ID})
			require.NoError(t, err)
			require.Zero(t, rowCount, "the payload has returned after the resend")
		})
	}
}

func TestOnlyTheFirstReadableCopyWinsAfterTwoLostPayloads(t *testing.T) {
	t.Parallel()
	const inlineOffset = 2
	for winnerOffset := range uint64(inlineOffset + 1) {
		f := newFixture(t)
		request := f.encodeIdentifiedRequest('a', 2, 4)
		readable, lost := f.uploadRecord(request)
		countWinningRows := func(offset uint64, pointer *payload.Pointer) int {
			rowCount, err := f.replayRecord(t.Context(), payload.QueuedPointer{Pointer: pointer, Data: request, Partition: 1, QueueOffset: offset})
			require.Equal(t, pointer == lost, err != nil, "error: %v", err)
			return rowCount
		}
		for offset := range uint64(inlineOffset) {
			require.Equal(t, 2, countWinningRows(offset, nil), "offset %d is claimed before its payload is lost", offset)
			countWinningRows(offset, lost)
		}
		pointers := []*payload.Pointer{readable, readable, inlineOffset: nil}
		require.Equal(t, 2, countWinningRows(winnerOffset, pointers[winnerOffset]))
		for offset, pointer := range pointers {
			require.Equal(t, uint64(offset) == winnerOffset, countWinningRows(uint64(offset), pointer) > 0, "offset %d after offset %d", offset, winnerOffset)
		}
	}
}

func TestResendBeforeTheMarkerOfALostPayloadIsKept(t *testing.T) {
	t.Parallel()
	for name, resendID := range map[string]byte{"equal request": 'a', "regrouped events": 'b'} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			request, resend := f.encodeIdentifiedRequest('a', 2, 4), f.encodeIdentifiedRequest(resendID, 2, 4)
			_, err := f.claimFirstRecord(0, request)
			require.NoError(t, err)
			readable, lost := f.uploadRecord(request)
			f.appendRecord(0, lost.Encode())
			f.appendRecord(0, resend)
			f.startWriter("writer-0")
			f.waitForCommit(0, 2)
			f.appendRecord(0, f.encodeRequest(1)) // Its commit follows the marker of the previous pack.
			copyCounts, quarantined := f.readStored()
			require.Equal(t, map[int]int{1: 1}, copyCounts)
			require.ElementsMatch(t, [][]byte{lost.Encode(), resend}, quarantined)

			rowCount, err := f.replayRecord(t.Context(), payload.QueuedPointer{Data: resend, Partition: f.partitions[0].ID, QueueOffset: 1})
			require.NoError(t, err)
			require.Equal(t, 2, rowCount)
			rowCount, err = f.replayRecord(t.Context(), payload.QueuedPointer{Pointer: readable, Partition: f.partitions[0].ID})
			require.NoError(t, err)
			require.Zero(t, rowCount, "the payload has returned after the resend")
		})
	}
}

// claimInCycle claims one request for location, as the pipeline of pack does, and returns the winner.
func (f *fixture) claimInCycle(pack *pendingPack, location dedupclient.Location) (dedupclient.Location, error) {
	ctx := (&writer{Dependencies: f.Dependencies}).newClaimContext(f.Context(), pack, nil)
	winners, err := dedupclient.PointerClaimer{Claimer: f.Claimer, Finder: f.ClaimFinder}.Claim(ctx, []dedupclient.Claim{{RequestID: [16]byte{'a'}, Location: location}})
	if err != nil {
		return dedupclient.Location{}, err
	}
	return winners[0], nil
}

func (f *fixture) newPendingPack(epochLag uint64, claimRevision int64) *pendingPack {
	advance := metastore.Advance{Partition: f.partitions[0].ID, Epoch: f.partitions[0].Epoch - epochLag, Next: metastore.Position{Offset: 2}}
	return &pendingPack{claimRevision: claimRevision, commit: metastore.Commit{Advances: []metastore.Advance{advance}}}
}

func TestMarkedPointerThatIsStoredAfterARestoreSuppressesItsRetry(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	pointer, retry := dedupclient.Location{Partition: f.partitions[0].ID}, dedupclient.Location{Partition: f.partitions[0].ID, Offset: 1}
	require.NoError(t, dedupclient.MarkUnreadable(t.Context(), f.Claimer, []dedupclient.Location{pointer}))
	for _, location := range []dedupclient.Location{pointer, retry} {
		winner, err := f.claimInCycle(f.newPendingPack(0, metastore.RestoreRevisionBump+1), location)
		require.NoError(t, err)
		require.Equal(t, pointer, winner)
	}
}

func TestFormerOwnerClaimsNoSuccessorOfAMarkedPointer(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	pointer, dropped, resend := dedupclient.Location{Offset: 1}, dedupclient.Location{Offset: 2}, dedupclient.Location{Offset: 3}
	_, err := f.claimInCycle(f.newPendingPack(0, 1), pointer)
	require.NoError(t, err)
	require.NoError(t, dedupclient.MarkUnreadable(t.Context(), f.Claimer, []dedupclient.Location{pointer}))
	_, err = f.claimInCycle(f.newPendingPack(1, 1), dropped)
	require.ErrorIs(t, err, metastore.ErrFenced)
	winner, err := f.claimInCycle(f.newPendingPack(0, 1), resend)
	require.NoError(t, err)
	require.Equal(t, resend, winner)
}

// The controller needs that ID to drop the pointer once a retry is stored.
func TestReasonOfAQuarantinedPointerHasItsRequestID(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	_, lost := f.uploadRecord(f.encodeRequest(2))
	lost.RequestID = [16]byte{0: 1, 15: 2}
	f.appendRecord(0, lost.Encode())
	f.startWriter("writer-0")
	f.waitForCommit(0, 1)

	entries, err := f.Entries.ScanEntries(t.Context())
	require.NoError(t, err)
	var requestIDs [][16]byte
	for _, change := range entries.Changes {
		for _, quarantined := range change.Pack.Quarantined {
			requestIDs = append(requestIDs, payload.ParseRequestID(quarantined.Reason))
		}
	}
	require.Equal(t, [][16]byte{lost.RequestID}, requestIDs)
}
