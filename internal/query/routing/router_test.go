package routing

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/tenant"
)

var owner = tenant.Ref{ID: "acme", Incarnation: 1}

func createNodes(count int) []Node {
	nodes := make([]Node, count)
	for i := range nodes {
		nodes[i] = Node{Name: fmt.Sprintf("worker-%02d", i), Role: Role, IsLive: true}
	}
	return nodes
}

func newTestRouter(nodes []Node) *Router {
	return newProbingRouter(nodes, func(context.Context, Node) error { return nil })
}

func newProbingRouter(nodes []Node, ping func(context.Context, Node) error) *Router {
	view := clusterview.NewView(clusterview.ViewContents{Revision: 1, Nodes: nodes})
	return NewRouter(func() *clusterview.View { return view }, ping)
}

func TestDeadWorkerKeepsItsPositionForAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := createNodes(20)
		original := newTestRouter(nodes).SelectShard(owner, MinShardSize+1)
		dead := &nodes[slices.Index(nodes, original[0])]
		dead.IsLive, dead.DownSince = false, time.Now()
		router := newTestRouter(nodes)
		shard, healthyCount := router.SortByHealth(router.SelectShard(owner, MinShardSize))
		require.Equal(t, original[1:MinShardSize], shard[:healthyCount])

		time.Sleep(positionRetention + time.Second)
		require.Equal(t, original[1:], router.SelectShard(owner, MinShardSize))
	})
}

func TestCallMovesOnlyOnUnavailable(t *testing.T) {
	for failure, expectedCount := range map[*apierror.Error]int{
		{Class: apierror.Unavailable, Code: rpc.CodeUnreachable}:   MaxAttempts,
		{Class: apierror.Unavailable, Code: "catalog_unavailable"}: maxRefusals,
		{Class: apierror.Throttled, Code: "quota"}:                 1,
		{Class: apierror.Internal, Code: "defect"}:                 1,
	} {
		nodes, attemptCount := createNodes(10), 0
		_, err := Call(t.Context(), newTestRouter(nodes), nodes, func(context.Context, Node) (int, error) {
			attemptCount++
			return 0, failure
		})
		require.ErrorIs(t, err, failure)
		require.Equal(t, expectedCount, attemptCount)
	}
}

func TestLongCallStaysOnResponsiveWorker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes, attemptCount := createNodes(3), 0
		name, err := Call(t.Context(), newTestRouter(nodes), nodes, func(_ context.Context, node Node) (string, error) {
			attemptCount++
			time.Sleep(time.Minute)
			return node.Name, nil
		})
		require.NoError(t, err)
		require.Equal(t, nodes[0].Name, name)
		require.Equal(t, 1, attemptCount)
	})
}

func TestPauseRepeatsOnlyYoungCalls(t *testing.T) {
	const pauseDuration = 500 * time.Millisecond
	for pauseStart, expectedIndex := range map[time.Duration]int{0: 1, time.Second: 0} {
		synctest.Test(t, func(t *testing.T) {
			nodes, start := createNodes(3), time.Now()
			router := newProbingRouter(nodes, func(_ context.Context, node Node) error {
				if node == nodes[0] && time.Since(start) >= pauseStart {
					time.Sleep(pauseStart + pauseDuration - time.Since(start))
				}
				return nil
			})
			name, err := Call(t.Context(), router, nodes, func(_ context.Context, node Node) (string, error) {
				if node == nodes[0] {
					time.Sleep(2 * time.Second)
				}
				return node.Name, nil
			})
			require.NoError(t, err)
			require.Equal(t, nodes[expectedIndex].Name, name)
			if expectedIndex == 1 {
				require.Equal(t, minProbeInterval+overdueMargin, time.Since(start), "simulated time")
				sorted, _ := router.SortByHealth(nodes)
				require.Equal(t, nodes[1], sorted[0], "new calls avoid the paused worker")
			}
			time.Sleep(2 * time.Second)
			_, healthyCount := router.SortByHealth(nodes)
			require.Equal(t, len(nodes), healthyCount)
		})
	}
}

func TestDistantWorkerIsOverdueOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 200 * time.Millisecond
		nodes := createNodes(2)
		router := newProbingRouter(nodes, func(context.Context, Node) error {
			time.Sleep(roundTrip)
			return nil
		})
		var attemptCount atomic.Int64
		for range 10 {
			_, err := Call(t.Context(), router, nodes, func(context.Context, Node) (int, error) {
				attemptCount.Add(1)
				time.Sleep(roundTrip)
				return 0, nil
			})
			require.NoError(t, err)
			time.Sleep(time.Second)
		}
		require.EqualValues(t, 11, attemptCount.Load())
	})
}

func TestOverloadedWorkerKeepsItsCallsWhileItAnswersAny(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := createNodes(2)
		router := newProbingRouter(nodes, func(ctx context.Context, _ Node) error {
			<-ctx.Done()
			return ctx.Err()
		})
		var calls sync.WaitGroup
		for index := range 30 {
			calls.Go(func() {
				_, err := Call(t.Context(), router, nodes, func(_ context.Context, node Node) (int, error) {
					assert.Equal(t, nodes[0], node)
					time.Sleep(time.Duration(index+1) * overdueMargin * 9 / 10)
					return 0, nil
				})
				assert.NoError(t, err)
			})
		}
		calls.Wait()
		time.Sleep(time.Second)
	})
}

func TestLossyWorkersAreAvoidedUnlessTheyAreTheMajority(t *testing.T) {
	for lossyCount, expectedIndex := range map[int]int{1: 1, 2: 2, 4: 0} {
		synctest.Test(t, func(t *testing.T) {
			const lossDuration = time.Minute
			nodes, start := createNodes(4), time.Now()
			probeCounts := make([]atomic.Int64, len(nodes))
			router := newProbingRouter(nodes, func(_ context.Context, node Node) error {
				if index := slices.Index(nodes, node); index < lossyCount && time.Since(start) < lossDuration && probeCounts[index].Add(1)%10 == 0 {
					time.Sleep(200 * time.Millisecond)
				}
				return nil
			})
			countCallsUntil := func(end time.Duration, expected Node) (matchCount, totalCount int) {
				for ; time.Since(start) < end; totalCount++ {
					node, err := Call(t.Context(), router, nodes, func(_ context.Context, node Node) (Node, error) {
						time.Sleep(60 * time.Millisecond)
						return node, nil
					})
					if require.NoError(t, err); node == expected {
						matchCount++
					}
				}
				return matchCount, totalCount
			}
			countCallsUntil(degradedPeriod, nodes[0])
			matchCount, totalCount := countCallsUntil(lossDuration, nodes[expectedIndex])
			if lossyCount < len(nodes) {
				require.Equal(t, totalCount, matchCount)
			} else {
				require.Greater(t, matchCount, totalCount/2, "only an overdue probe moves a call")
			}
			countCallsUntil(lossDuration+degradedPeriod+time.Second, nodes[0])
			matchCount, totalCount = countCallsUntil(2*lossDuration, nodes[0])
			require.Equal(t, totalCount, matchCount, "the worker has recovered")
			time.Sleep(time.Second)
		})
	}
}

func TestCallsFailQuicklyWhileNoWorkerIsReachable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const outageDuration = 10 * time.Second
		nodes, start := createNodes(4), time.Now()
		send := func(ctx context.Context, _ Node) error {
			if time.Since(start) >= outageDuration {
				return nil
			}
			<-ctx.Done()
			return ErrUnreachable
		}
		router := newProbingRouter(nodes, send)
		for maxDuration := time.Second; time.Since(start) < 2*outageDuration; maxDuration = 0 {
			callStart := time.Now()
			_, err := Call(t.Context(), router, nodes, func(ctx context.Context, node Node) (int, error) { return 0, send(ctx, node) })
			require.LessOrEqual(t, time.Since(callStart), maxDuration, "simulated time")
			if elapsed := callStart.Sub(start); elapsed < outageDuration {
				require.True(t, apierror.HasCode(err, CodeNoWorker))
			} else if elapsed > outageDuration+time.Second {
				require.NoError(t, err)
			}
			time.Sleep(100 * time.Millisecond)
		}
	})
}

func TestRedirectedCallWaitsForTheFirstWorker(t *testing.T) {
	for _, test := range []struct {
		name string
		// The first worker answers probes after probeDuration. With isAvoided, one is overdue when the call starts.
		probeDuration   time.Duration
		isAvoided       bool
		expectedIndexes []int
	}{
		{"running", 300 * time.Millisecond, false, []int{0, 1}},
		{"avoided", 300 * time.Millisecond, true, []int{1, 0}},
		{"running and frozen", time.Hour, false, []int{0, 1, 1}},
		{"avoided and frozen", time.Hour, true, []int{1, 0, 1}},
	} {
		synctest.Test(t, func(t *testing.T) {
			nodes := createNodes(4)
			wait := func(ctx context.Context, duration time.Duration) error {
				select {
				case <-time.After(duration):
				case <-ctx.Done():
				}
				return ctx.Err()
			}
			router := newProbingRouter(nodes, func(ctx context.Context, node Node) error {
				if node != nodes[0] {
					return nil
				}
				return wait(ctx, test.probeDuration)
			})
			if test.isAvoided {
				router.startProbe(nodes[0])
				time.Sleep(2 * overdueMargin)
			}
			indexes, isRedirected := make(chan int, 2*MaxAttempts), new(atomic.Bool)
			_, err := Call(t.Context(), router, nodes, func(ctx context.Context, node Node) (int, error) {
				if indexes <- slices.Index(nodes, node); node == nodes[0] {
					return 0, wait(ctx, 10*test.probeDuration)
				} else if !isRedirected.Swap(true) {
					return 0, ErrRedirected
				}
				return 0, nil
			})
			require.NoError(t, err, test.name)
			time.Sleep(time.Second)
			require.Len(t, indexes, len(test.expectedIndexes), test.name)
			for _, expected := range test.expectedIndexes {
				require.Equal(t, expected, <-indexes, test.name)
			}
		})
	}
}

func TestOverdueProbeDoesNotRepeatACallForThroughput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := createNodes(2)
		router := newProbingRouter(nodes, func(context.Context, Node) error {
			time.Sleep(probeTimeout / 2)
			return nil
		})
		_, err := CallForThroughput(t.Context(), router, nodes, func(_ context.Context, node Node) (int, error) {
			assert.Equal(t, nodes[0], node)
			time.Sleep(2 * time.Second)
			return 0, nil
		})
		require.NoError(t, err)
		time.Sleep(time.Second)
	})
}
