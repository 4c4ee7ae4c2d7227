package writer

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/queue/queuetest"
)

// positionCheckingClaimer fails the test on a claim that the claimed position of its partition does not cover.
type positionCheckingClaimer struct {
	memoryClaimer
	fixture *fixture
}

func (c *positionCheckingClaimer) Claim(ctx context.Context, claims []dedupclient.Claim) ([]dedupclient.Location, error) {
	for _, claim := range claims {
		ranges, err := c.fixture.Partitions.ListClaimedRanges(ctx, claim.Location.Partition)
		if err != nil {
			return nil, err
		}
		assert.Greater(c.fixture, ranges[0].Claimed.Offset, claim.Location.Offset)
	}
	return c.memoryClaimer.Claim(ctx, claims)
}

func TestClaimedPositionIsStoredBeforeEachClaim(t *testing.T) {
	f := newFixture(t)
	f.Claimer = &positionCheckingClaimer{fixture: f}
	f.startWriter("writer-0")
	expected := map[int]int{}
	for index := range f.partitions {
		expected[index] = 1
		f.appendRecord(index, f.encodeRequest(index))
	}
	copyCounts, _ := f.readStored()
	require.Equal(t, expected, copyCounts)
}

func TestWriterRecordsTheLossOfAWinner(t *testing.T) {
	f := newFixture(t)
	records, lostID, request := queuetest.New(), f.partitions[0].ID, f.encodeRequest(0)
	f.Queue = records
	rollBack := records.SavePartition(lostID)
	f.appendRecord(0, request)
	advance := metastore.Advance{Partition: lostID, OwnerEpoch: f.partitions[0].OwnerEpoch, Next: clusterview.Position(records.ListRecords(lostID)[0].Next)}
	require.NoError(t, dedupclient.PrepareClaims(t.Context(), f.Partitions, records, []metastore.Advance{advance}))
	_, err := f.Claimer.Claim(t.Context(), []dedupclient.Claim{{Location: dedupclient.Location{Partition: lostID}}})
	require.NoError(t, err)
	rollBack()

	f.appendRecord(1, request)
	f.startWriter("writer-0")
	require.Eventually(t, func() bool {
		_, isLost := f.Views.GetView().FindLoss(0, lostID, 0)
		return isLost
	}, 30*time.Second, 5*time.Millisecond)
}
