package hedge

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/gateway/placement"
	"github.com/zorvane/zorvane/internal/queue"
)

const (
	normalLatency = 5 * time.Millisecond
	frozenLatency = time.Hour
)

type fakePartition struct {
	leader         string
	isUnresponsive bool
	latency        time.Duration
	err            error
	// errUntil, if set, ends err.
	errUntil time.Time
}

type fakeQueue struct {
	queue.Client
	partitions []fakePartition
	mutex      sync.Mutex
	appends    []uint32
}

func (q *fakeQueue) GetLeader(id uint32) queue.Leader {
	return queue.Leader{Name: q.partitions[id].leader, Responsive: !q.partitions[id].isUnresponsive}
}

func (q *fakeQueue) Append(ctx context.Context, id uint32, _ string, _ []byte) (queue.AppendResult, error) {
	q.mutex.Lock()
	q.appends = append(q.appends, id)
	q.mutex.Unlock()
	partition := q.partitions[id]
	select {
	case <-ctx.Done():
		return queue.AppendResult{}, queue.ErrOutcomeUnknown
	case <-time.After(partition.latency):
	}
	if !partition.errUntil.IsZero() && time.Now().After(partition.errUntil) {
		return queue.AppendResult{}, nil
	}
	return queue.AppendResult{}, partition.err
}

func TestAppend(t *testing.T) {
	healthy := fakePartition{leader: "c", latency: normalLatency}
	frozen := fakePartition{leader: "a", latency: frozenLatency}
	for name, test := range map[string]struct {
		partitions      []fakePartition
		expectedAppends []uint32
		expectedLatency time.Duration
		expectedErr     string
	}{
		"healthy partition gets the only copy": {[]fakePartition{healthy, healthy}, []uint32{0}, normalLatency, ""},
		"error fails over at once": {
			[]fakePartition{{leader: "a", err: queue.ErrOutcomeUnknown}, {leader: "b", err: queue.ErrSealed}, healthy},
			[]uint32{0, 1, 2}, normalLatency, "",
		},
		"unresponsive leader is skipped": {
			[]fakePartition{{leader: "a", isUnresponsive: true}, healthy}, []uint32{1}, normalLatency, "",
		},
		"hedge avoids the frozen leader": {[]fakePartition{frozen, frozen, healthy}, []uint32{0, 2}, baseDelay + normalLatency, ""},
		"failed hedge fails over at once": {
			[]fakePartition{frozen, {leader: "b", err: queue.ErrUnavailable}, healthy}, []uint32{0, 1, 2}, baseDelay + normalLatency, "",
		},
		"late first copy still counts": {
			[]fakePartition{{leader: "b", latency: 100 * time.Millisecond}, frozen}, []uint32{0, 1}, 100 * time.Millisecond, "",
		},
		"same leader is hedged after the unconditional delay": {
			[]fakePartition{frozen, {leader: "a"}}, []uint32{0, 1}, 14 * baseDelay, "",
		},
		"full queue fails at once": {
			[]fakePartition{{leader: "a", err: queue.ErrFull}, {leader: "b", err: queue.ErrFull}}, []uint32{0, 1}, 0, "disk is full",
		},
		"frozen queue times out": {[]fakePartition{frozen}, []uint32{0}, Timeout, "no partition answered"},
		"empty route":            {nil, nil, 0, "no partition accepts"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				client := &fakeQueue{partitions: test.partitions}
				start := time.Now()
				_, err := NewAppender(client).Append(t.Context(), placement.NewRoute([]uint32{0, 1, 2}[:len(test.partitions)]...), "t", nil)
				if test.expectedErr == "" {
					require.NoError(t, err)
				} else {
					require.ErrorContains(t, err, test.expectedErr)
				}
				require.Equal(t, test.expectedAppends, client.appends)
				require.Equal(t, test.expectedLatency, time.Since(start)) // Simulated time.
			})
		})
	}
}

func TestAppendWaitsThroughAnElection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		electing := fakePartition{leader: "a", err: queue.ErrUnavailable, errUntil: time.Now().Add(2 * time.Second)}
		_, err := NewAppender(&fakeQueue{partitions: []fakePartition{electing}}).Append(t.Context(), placement.NewRoute(0), "t", nil)
		require.NoError(t, err)

		electing.errUntil = time.Time{}
		_, err = NewAppender(&fakeQueue{partitions: []fakePartition{electing}}).Append(t.Context(), placement.NewRoute(0), "t", nil)
		require.ErrorIs(t, err, queue.ErrUnavailable)
	})
}

func TestHedgesAddLittleLoadToSlowQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount = 1000
		latency := 300 * time.Millisecond
		appender := NewAppender(&fakeQueue{partitions: []fakePartition{{leader: "a", latency: latency}, {leader: "b", latency: latency}}})
		appender.credits.Store(0)
		for range requestCount {
			_, err := appender.Append(t.Context(), placement.NewRoute(0, 1), "t", nil)
			require.NoError(t, err)
		}
		require.EqualValues(t, requestCount/hedgeCost, appender.CountHedges())
	})
}

func TestAppendsFailAtOnceWhileNoLeaderAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := &fakeQueue{partitions: []fakePartition{{leader: "a", isUnresponsive: true, err: queue.ErrUnavailable}}}
		appender := NewAppender(client)
		_, err := appender.Append(t.Context(), placement.NewRoute(0), "t", nil)
		require.ErrorIs(t, err, queue.ErrUnavailable)
		_, err = appender.Append(t.Context(), placement.NewRoute(0), "t", nil)
		require.ErrorIs(t, err, errQueueUnreachable)

		client.partitions[0] = fakePartition{leader: "a"}
		_, err = appender.Append(t.Context(), placement.NewRoute(0), "t", nil)
		require.NoError(t, err)

		client.partitions[0] = fakePartition{leader: "a", isUnresponsive: true, err: queue.ErrUnavailable, errUntil: time.Now().Add(time.Second)}
		_, err = appender.Append(t.Context(), placement.NewRoute(0), "t", nil)
		require.NoError(t, err, "after an acknowledgement, an append waits through an election again")
	})
}
