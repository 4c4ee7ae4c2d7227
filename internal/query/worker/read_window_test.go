package worker

import (
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// simulatedLink sends the replies of a store in order of arrival.
type simulatedLink struct {
	bytesPerSecond float64
	medianLatency  time.Duration
	// slowFraction of each second, the store's latency is four times as long.
	slowFraction float64

	mutex                 sync.Mutex // guards the fields below
	random                *rand.Rand
	busyUntil             time.Time
	busyTime, queueingSum time.Duration
	readCount             int
}

func (l *simulatedLink) readBytes(byteCount int64) {
	l.mutex.Lock()
	latency := float64(l.medianLatency) * math.Exp(0.6*l.random.NormFloat64())
	l.mutex.Unlock()
	if float64(time.Now().Nanosecond()) < l.slowFraction*1e9 {
		latency *= 4
	}
	time.Sleep(time.Duration(latency + float64(byteCount)/StreamBytesPerSecond*1e9))
	l.mutex.Lock()
	queueing, transfer := max(time.Until(l.busyUntil), 0), time.Duration(float64(byteCount)/l.bytesPerSecond*1e9)
	l.busyUntil = time.Now().Add(queueing + transfer)
	l.busyTime, l.queueingSum, l.readCount = l.busyTime+transfer, l.queueingSum+queueing, l.readCount+1
	l.mutex.Unlock()
	time.Sleep(queueing + transfer)
}

func openLongQuery(t *testing.T, w *Worker, id string, dueTime int64) *Query {
	query := w.OpenQuery(newTenant("a"), id)
	t.Cleanup(query.Close)
	query.SetPriority(dueTime, false)
	query.rank.addCPUTime(maxShortCPUTime)
	return query
}

func TestReadWindowFillsTheLinkWithAShortQueue(t *testing.T) {
	const duration, readSize = time.Minute, 512 << 10
	for name, test := range map[string]struct {
		link           *simulatedLink
		minUtilization float64
		maxQueueing    time.Duration
	}{
		"slow link":     {&simulatedLink{bytesPerSecond: 100e6, medianLatency: 25 * time.Millisecond}, 0.9, 35 * time.Millisecond},
		"fast link":     {&simulatedLink{bytesPerSecond: 1e9, medianLatency: 25 * time.Millisecond}, 0.9, 10 * time.Millisecond},
		"noisy store":   {&simulatedLink{bytesPerSecond: 1e9, medianLatency: 25 * time.Millisecond, slowFraction: 0.2}, 0.75, 12 * time.Millisecond},
		"local store":   {&simulatedLink{bytesPerSecond: 1e9, medianLatency: time.Millisecond}, 0.9, 10 * time.Millisecond},
		"distant store": {&simulatedLink{bytesPerSecond: 400e6, medianLatency: 120 * time.Millisecond}, 0.85, 35 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				link, query, end := test.link, openLongQuery(t, newTestWorker(), "1", 1), time.Now().Add(duration)
				link.random = rand.New(rand.NewPCG(1, 0))
				var readers sync.WaitGroup
				for range maxTenantReads {
					readers.Go(func() {
						for time.Now().Before(end) {
							release, _ := query.admitRead(t.Context(), readSize)
							query.worker.readWindow.observeRefresh()
							link.readBytes(readSize)
							release()
						}
					})
				}
				readers.Wait()
				utilization, queueing := link.busyTime.Seconds()/(duration+time.Since(end)).Seconds(), link.queueingSum/time.Duration(link.readCount)
				t.Logf("utilization %.2f, mean queueing %v", utilization, queueing)
				assert.Greater(t, utilization, test.minUtilization)
				assert.Less(t, queueing, test.maxQueueing)
			})
		})
	}
}

func TestReadsOfOneTenantEnterTheWindowByRank(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readTime = 100 * time.Millisecond
		w := newTestWorker()
		fill, urgent, short := openLongQuery(t, w, "1", 2), openLongQuery(t, w, "2", 1), w.OpenQuery(newTenant("a"), "3")
		defer short.Close()
		var readers sync.WaitGroup
		defer readers.Wait()
		for range 10 * maxTenantReads {
			readers.Go(func() {
				slot, _ := fill.getJobs().tenantReads.Acquire(t.Context())
				release, _ := fill.admitRead(t.Context(), 1<<20)
				time.Sleep(readTime)
				release()
				slot.ReleaseCost(1)
			})
		}
		time.Sleep(20*readTime + readTime/2) // The fill has used up its credit.
		for query, maxWait := range map[*Query]time.Duration{short: 0, urgent: 2 * readTime} {
			start := time.Now()
			slot, err := query.getJobs().tenantReads.Acquire(t.Context())
			require.NoError(t, err)
			release, err := query.admitRead(t.Context(), 1<<10)
			require.NoError(t, err)
			assert.LessOrEqual(t, time.Since(start), maxWait, "simulated time of query %s", query.id)
			release()
			slot.ReleaseCost(1)
		}
	})
}
