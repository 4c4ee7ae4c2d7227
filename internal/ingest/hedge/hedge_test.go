package hedge

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/placement"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	normalLatency = 5 * time.Millisecond
	frozenLatency = time.Hour
)

type fakePartition struct {
	leader         string
	isUnresponsive bool
	// cutOffFrom, if set, is when the partition becomes unresponsive and cut off.
	cutOffFrom time.Time
	offset     uint64
	latency    time.Duration
	// delay is what the client reports for the leader.
	delay time.Duration
	err   error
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
	partition := q.partitions[id]
	isCutOff := !partition.cutOffFrom.IsZero() && !time.Now().Before(partition.cutOffFrom)
	return queue.Leader{Name: partition.leader, Responsive: !partition.isUnresponsive && !isCutOff, Delay: partition.delay, IsCutOff: isCutOff}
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
		partition.err = nil
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return queue.AppendResult{Offset: partition.offset + uint64(len(q.appends))}, partition.err
}

func newTestAppender(client queue.Client) *Appender {
	return NewAppender(client, slog.New(slog.DiscardHandler))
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
		"slow leader is skipped": {[]fakePartition{{leader: "a", delay: baseDelay}, {leader: "b", delay: baseDelay}, healthy}, []uint32{2}, normalLatency, ""},
		"equally slow leaders keep their order": {
			[]fakePartition{{leader: "a", delay: time.Second + slowLeaderMargin}, {leader: "b", delay: time.Second}}, []uint32{0}, 0, "",
		},
		"slow leader precedes an unresponsive one": {
			[]fakePartition{{leader: "a", delay: time.Second}, {leader: "b", isUnresponsive: true}}, []uint32{0}, 0, "",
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
				_, err := newTestAppender(client).Append(t.Context(), time.Now(), placement.NewRoute([]uint32{0, 1, 2}[:len(test.partitions)]...), "t", nil)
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

func TestSlowOverflowLeaderDoesNotDivertToSharedPartitions(t *testing.T) {
	client := &fakeQueue{partitions: []fakePartition{{leader: "a", delay: time.Second}, {leader: "b"}}}
	topology := placement.NewTopology([]placement.Partition{{ID: 0, Leader: "a", IsOverflow: true}, {ID: 1, Leader: "b"}})
	route := placement.NewRouter(placement.Config{SharedRate: 1, OverflowRate: 1}, tenant.Ref{ID: "t"}).ChooseRoute(0, topology, placement.Demand{}, 2)
	require.Equal(t, []uint32{0, 1}, route.GetPartitions())
	result, err := newTestAppender(client).Append(t.Context(), time.Now(), route, "t", nil)
	require.NoError(t, err)
	require.Zero(t, result.Partition)
}

func TestFailuresAreCountedByReason(t *testing.T) {
	appender := newTestAppender(&fakeQueue{partitions: []fakePartition{{leader: "a", err: queue.ErrOverloaded}, {leader: "b", err: queue.ErrDeleted}, {leader: "c"}}})
	_, err := appender.Append(t.Context(), time.Now(), placement.NewRoute(0, 1, 2), "t", nil)
	require.NoError(t, err)
	var reasons []string
	for reason, count := range appender.ListFailureCounters() {
		reasons = append(reasons, slices.Repeat([]string{reason}, int(count()))...)
	}
	require.Equal(t, []string{"overloaded", "other"}, reasons)
}

func TestNoCopyIsSentAfterAPauseBeforeTheCall(t *testing.T) {
	client := &fakeQueue{partitions: []fakePartition{{leader: "a"}}}
	_, err := newTestAppender(client).Append(t.Context(), time.Now().Add(-Timeout), placement.NewRoute(0), "t", nil)
	require.Error(t, err)
	require.Empty(t, client.appends)
}

func TestAppendWaitsThroughAnElection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		electing := fakePartition{leader: "a", err: queue.ErrUnavailable, errUntil: time.Now().Add(2 * time.Second)}
		_, err := newTestAppender(&fakeQueue{partitions: []fakePartition{electing}}).Append(t.Context(), time.Now(), placement.NewRoute(0), "t", nil)
		require.NoError(t, err)

		electing.errUntil = time.Time{}
		_, err = newTestAppender(&fakeQueue{partitions: []fakePartition{electing}}).Append(t.Context(), time.Now(), placement.NewRoute(0), "t", nil)
		require.ErrorIs(t, err, queue.ErrUnavailable)
	})
}

func TestHedgesAddLittleLoadToSlowQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount = 1000
		latency := 300 * time.Millisecond
		appender := newTestAppender(&fakeQueue{partitions: []fakePartition{{leader: "a", latency: latency}, {leader: "b", latency: latency}}})
		appender.credits.Store(0)
		for range requestCount {
			_, err := appender.Append(t.Context(), time.Now(), placement.NewRoute(0, 1), "t", nil)
			require.NoError(t, err)
		}
		require.EqualValues(t, requestCount/hedgeCost, appender.CountHedges())
	})
}

// appendConcurrently starts one append per millisecond, and returns the highest latency.
func appendConcurrently(t *testing.T, appender *Appender, count int) time.Duration {
	latencies := make([]time.Duration, count)
	var group sync.WaitGroup
	for index := range latencies {
		group.Go(func() {
			start := time.Now()
			_, err := appender.Append(t.Context(), time.Now(), placement.NewRoute(0, 1), "t", nil)
			assert.NoError(t, err)
			latencies[index] = time.Since(start)
		})
		time.Sleep(time.Millisecond)
	}
	group.Wait()
	return slices.Max(latencies)
}

func TestHedgesNeedAFasterPartition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount, latency = 1000, 200 * time.Millisecond
		appender := newTestAppender(&fakeQueue{partitions: []fakePartition{{leader: "a", latency: latency}, {leader: "b", latency: latency}}})
		appendConcurrently(t, appender, requestCount)
		require.Less(t, appender.CountHedges(), int64(requestCount/20))

		appender = newTestAppender(&fakeQueue{partitions: []fakePartition{{leader: "a", latency: frozenLatency}, {leader: "b", latency: normalLatency}}})
		require.LessOrEqual(t, appendConcurrently(t, appender, requestCount), 2*baseDelay+normalLatency)
	})
}

func TestAppendEndsWhenTheGatewayIsCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		cutOff := fakePartition{leader: "a", latency: frozenLatency, cutOffFrom: start.Add(250 * time.Millisecond)}
		appender := newTestAppender(&fakeQueue{partitions: []fakePartition{cutOff, cutOff, {leader: "b", latency: time.Second}}})
		for range 2 {
			_, err := appender.Append(t.Context(), time.Now(), placement.NewRoute(0, 1), "t", nil)
			require.ErrorIs(t, err, errQueueUnreachable)
			require.Equal(t, 4*baseDelay, time.Since(start), "the second append fails at once")
		}
		_, err := appender.Append(t.Context(), time.Now(), placement.NewRoute(0, 2), "t", nil)
		require.NoError(t, err)
	})
}

func TestOffsetThatIsAcknowledgedAgainCountsAsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := &fakeQueue{partitions: []fakePartition{{leader: "a", offset: 100}}}
		appender := newTestAppender(client)
		for _, step := range []struct{ offset, expectedCount uint64 }{{100, 0}, {100, 0}, {90, 10}, {90, 10}, {200, 10}} {
			client.partitions[0].offset = step.offset
			_, err := appender.Append(t.Context(), time.Now(), placement.NewRoute(0), "t", nil)
			require.NoError(t, err)
			require.EqualValues(t, step.expectedCount, appender.CountLostRecords())
		}
	})
}

func TestAppendsFailAtOnceWhileNoLeaderAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := &fakeQueue{partitions: []fakePartition{{leader: "a", isUnresponsive: true, err: queue.ErrUnavailable}}}
		appender := newTestAppender(client)
		_, err := appender.Append(t.Context(), time.Now(), placement.NewRoute(0), "t", nil)
		require.ErrorIs(t, err, queue.ErrUnavailable)
		_, err = appender.Append(t.Context(), time.Now(), placement.NewRoute(0), "t", nil)
		require.ErrorIs(t, err, errQueueUnreachable)

		client.partitions[0] = fakePartition{leader: "a"}
		_, err = appender.Append(t.Context(), time.Now(), placement.NewRoute(0), "t", nil)
		require.NoError(t, err)

		client.partitions[0] = fakePartition{leader: "a", isUnresponsive: true, err: queue.ErrUnavailable, errUntil: time.Now().Add(time.Second)}
		_, err = appender.Append(t.Context(), time.Now(), placement.NewRoute(0), "t", nil)
		require.NoError(t, err, "after an acknowledgement, an append waits through an election again")
	})
}
