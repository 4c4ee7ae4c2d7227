package quota

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestThrottledTenantPassesOnlyAsManyRequestsAsItsTokensCover(t *testing.T) {
	cost := NewCost(100, 1000)
	l := lease{quota: Quota{Rate: cost, Burst: cost.scale(10)}}
	l.applyGrant(0, &leaseRequest{Quota: l.quota, Cost: cost}, leaseGrant{Refusal: Refusal{Wait: time.Second}})
	l.applyGrant(0, &leaseRequest{Quota: l.quota}, leaseGrant{Tokens: cost.scale(3)})
	passedCount := 0
	for range 100 {
		if !l.check(time.Millisecond).IsRefused() {
			passedCount++
		}
	}
	require.Equal(t, 3, passedCount)
}

func TestLeasePrefetchesOnlyWhenItsRateWouldExhaustTheTokens(t *testing.T) {
	cost := NewCost(1, 1000)
	countCalls := func(requestCount int, interval time.Duration) (blockingCount, prefetchCount int) {
		l := lease{quota: Quota{Rate: cost.scale(10_000), Burst: cost.scale(100_000)}}
		for index := range requestCount {
			now := time.Duration(index) * interval
			isPaid, request := l.take(now, cost, cluster{gatewayCount: 2, reportedByteRate: 1 << 40})
			if request == nil {
				continue
			}
			l.applyGrant(now, request, leaseGrant{Tokens: request.Prefetch})
			if isPaid {
				prefetchCount++
			} else {
				blockingCount++
			}
		}
		return blockingCount, prefetchCount
	}
	blockingCount, prefetchCount := countCalls(100, time.Second)
	require.Equal(t, 1, blockingCount)
	require.Zero(t, prefetchCount)
	blockingCount, prefetchCount = countCalls(50_000, time.Millisecond)
	require.Equal(t, 1, blockingCount)
	require.Positive(t, prefetchCount)
}
