package writer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

func TestRequestIsSearchedUnderItsEarlierAnchor(t *testing.T) {
	t.Parallel()
	times := batch.RequestTimes{SentTime: 100, AnchorTime: 100, IsTimed: true}
	for earlierTime, expected := range map[int64][]int64{100: {100}, 200: {100, 200}} {
		var r record
		var l streamLookup
		r.SetRequestTimes(times)
		r.SetEarlierAnchor(times, earlierTime, true)
		count := l.addRequests(&r, batch.ReceiptBounds{}, metastore.ClaimHorizon{})
		require.Len(t, l.query.Requests, count)
		var anchorTimes []int64
		for _, query := range l.query.Requests {
			anchorTimes = append(anchorTimes, query.MaxAnchorTime)
		}
		require.Equal(t, expected, anchorTimes)
	}
}
