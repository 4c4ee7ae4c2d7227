package timeslice_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/query/checkpoint"
	"github.com/zorvane/zorvane/internal/query/coordinator"
	"github.com/zorvane/zorvane/internal/query/coordinator/coordinatortest"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/query/worker"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/tenant"
)

var (
	owner         = tenant.Tenant{ID: "acme", Incarnation: 1, Limits: tenant.DefaultLimits()}
	logs          = packmeta.Stream{Tenant: owner.Ref(), Table: tenant.Logs}
	defaultConfig = worker.Config{CPUSlots: 2, MemoryBytes: 4 << 30, CacheBytes: 256 << 20, SpillBytes: 256 << 20}
)

const sumSQL = "SELECT count(*), sum(sequence) FROM logs"

// testTable is a tenant's logs and the workers that query them, in simulated time.
type testTable struct {
	t           *testing.T
	random      *rand.Rand
	storage     *coordinatortest.Storage
	cluster     *coordinatortest.Cluster
	stopWorkers context.CancelFunc
	eventCount  int64
	// registries has the metrics of each worker that was ever started.
	registries []*prometheus.Registry
}

// runWithTable runs test in a synctest bubble. A pooled zstd decoder has a channel, whose use outside the bubble that created it
// is fatal, and two collections empty every sync.Pool. REQUIRES: t is not parallel.
func runWithTable(t *testing.T, seed uint64, config worker.Config, test func(*testTable)) {
	defer runtime.GC()
	defer runtime.GC()
	synctest.Test(t, func(t *testing.T) {
		table := &testTable{t: t, random: rand.New(rand.NewPCG(seed, 0)), storage: coordinatortest.NewStorage(), stopWorkers: func() {}}
		table.cluster = coordinatortest.NewCluster(table.storage, 2, config, func(dependencies *coordinator.Dependencies) {
			table.registries = append(table.registries, dependencies.Metrics.(*prometheus.Registry))
		})
		table.replaceWorkers()
		defer time.Sleep(10 * time.Minute) // Abandoned updates end.
		defer func() { table.stopWorkers() }()
		test(table)
	})
}

// replaceWorkers loses all memory of the workers.
func (x *testTable) replaceWorkers() {
	x.stopWorkers()
	synctest.Wait()
	var ctx context.Context
	ctx, x.stopWorkers = context.WithCancel(x.t.Context())
	x.cluster.ReplaceWorkers(ctx)
}

// commitEvents commits one file of count events, whose ages are between minAge and maxAge.
func (x *testTable) commitEvents(count int, minAge, maxAge time.Duration) catalogclient.File {
	events := make([]batch.Event, count)
	for index := range events {
		eventTime := time.Now().Add(-minAge - time.Duration(x.random.Int64N(int64(maxAge-minAge)+1)))
		if x.random.IntN(4) == 0 {
			eventTime = eventTime.Truncate(10 * time.Second) // It is at the edge of a cell, and ties with others.
		}
		fields := map[string]any{
			"sequence": x.eventCount, "service": fmt.Sprint("service-", x.random.IntN(4)), "user": x.random.Int64N(300),
			"message": fmt.Sprintf("request %d %s", x.random.IntN(50), []string{"done", "done", "done", "timeout"}[x.random.IntN(4)]),
		}
		if x.random.IntN(3) > 0 {
			fields["duration"] = x.random.Int64N(1000)
		} else if x.random.IntN(20) == 0 {
			fields["duration"] = "unknown"
		}
		events[index], x.eventCount = batch.Event{Time: eventTime.UnixNano(), Fields: fields}, x.eventCount+1
	}
	return x.storage.Commit(x.t, logs, events)
}

// commitHistory commits fileCount files of eventCount events, which follow each other over duration.
func (x *testTable) commitHistory(duration time.Duration, fileCount, eventCount int) {
	for period, index := duration/time.Duration(fileCount), fileCount; index > 0; index-- {
		x.commitEvents(eventCount, time.Duration(index-1)*period, time.Duration(index)*period)
	}
}

// newRequest returns a query of the window that ends now.
func newRequest(sql string, window time.Duration) *queryclient.Request {
	now := time.Now()
	return &queryclient.Request{Tenant: owner, Query: plan.Request{SQL: sql, Now: now.UnixNano(), Start: new(now.Add(-window).UnixNano())}}
}

// newAlignedRequest is newRequest with a start that is a multiple of bucket.
func newAlignedRequest(sql string, window, bucket time.Duration) *queryclient.Request {
	request := newRequest(sql, window)
	*request.Query.Start -= *request.Query.Start % int64(bucket)
	return request
}

// checkQuery compares the answer to request with that of a scan, waits for background work, and returns the former.
func (x *testTable) checkQuery(request *queryclient.Request) *queryclient.Response {
	x.t.Helper()
	actual, err := x.cluster.Query(x.t.Context(), request)
	require.NoError(x.t, err, request.Query.SQL)
	x.requireScannedAnswer(request, actual)
	synctest.Wait()
	return actual
}

func (x *testTable) requireScannedAnswer(request *queryclient.Request, actual *queryclient.Response) {
	x.t.Helper()
	uncached := *request
	uncached.NoCache = true
	expected, err := x.cluster.Query(x.t.Context(), &uncached)
	require.NoError(x.t, err)
	require.Equal(x.t, expected.Snapshot, actual.Snapshot)
	require.Equal(x.t, string(expected.Result.Rows), string(actual.Result.Rows), "%s at %v", request.Query.SQL, time.Now())
	require.Equal(x.t, expected.Result.NextCursor, actual.Result.NextCursor)
}

// sumMetric adds all series of a counter or a gauge over all workers.
func (x *testTable) sumMetric(name string) (sum float64) {
	for _, registry := range x.registries {
		families, err := registry.Gather()
		require.NoError(x.t, err)
		for _, family := range families {
			for _, series := range family.GetMetric() {
				if family.GetName() == name {
					sum += series.GetCounter().GetValue() + series.GetGauge().GetValue()
				}
			}
		}
	}
	return sum
}

func (x *testTable) listCheckpoints() []checkpoint.Object {
	groups, err := checkpoint.List(x.t.Context(), x.storage.Store, checkpoint.Prefix)
	require.NoError(x.t, err)
	return groups[owner.Ref()]
}

// corruptCheckpoints flips a bit of each checkpoint in copyCount of its copies.
func (x *testTable) corruptCheckpoints(copyCount int) {
	for _, object := range x.listCheckpoints() {
		data, err := x.storage.Store.ReadRange(x.t.Context(), object.Object, 0, object.Size)
		require.NoError(x.t, err)
		data[x.random.IntN(len(data))] ^= 1 << x.random.IntN(8)
		for _, location := range object.Locations[:copyCount] {
			require.NoError(x.t, x.storage.Store.Delete(x.t.Context(), object.Name, location))
			require.NoError(x.t, x.storage.Store.PutCopy(x.t.Context(), location, object.Name, data))
		}
	}
}
