package operations

import (
	"context"
	"strconv"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/tools/bench"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

// load is ingest and queries that go on until finish.
type load struct {
	d       *deployment
	driver  *bench.Driver
	tenants []*bench.Tenant
	start   time.Time
	stop    context.CancelFunc
	group   sync.WaitGroup
	// slowestQuery includes retries.
	slowestQuery time.Duration
}

func (d *deployment) startLoad() *load {
	ctx, stop := context.WithCancel(d.t.Context())
	l := &load{d: d, start: time.Now(), stop: stop, driver: bench.NewDriver(
		bench.Config{Seed: 1, Rate: 4000, RequestEvents: 50, Concurrency: 512, ResendFraction: 0.1, FreshnessProbes: 1, DriverCount: 1},
		bench.Target{GatewayURLs: d.listGatewayURLs(), AdminToken: devclustertest.AdminToken})}
	var err error
	l.tenants, err = l.driver.CreateTenants(ctx, "t", 20, nil)
	require.NoError(d.t, err)
	d.t.Cleanup(l.group.Wait)
	l.group.Go(func() {
		// Requests use the test's context, so that stop lets them finish.
		for ctx.Err() == nil {
			l.group.Go(func() {
				l.driver.RunIngest(d.t.Context(), l.driver.NewIngestLoad(l.tenants), time.Now().Add(time.Second))
			})
			retry.Sleep(ctx, time.Second)
		}
	})
	l.group.Go(func() { l.repeatQuery(ctx) })
	return l
}

// repeatQuery checks that a query over all of a tenant's files succeeds within the client's retries, and never loses events.
func (l *load) repeatQuery(ctx context.Context) {
	tenantClient := l.d.admin.WithToken(l.tenants[0].Key)
	for previousCount := 0; retry.Sleep(ctx, pollInterval); {
		start := time.Now()
		response, err := tenantClient.Query(ctx, api.QueryRequest{SQL: "SELECT count(request) FROM logs", ReadOptions: api.ReadOptions{NoCache: true}})
		if ctx.Err() != nil || !assert.NoError(l.d.t, err) {
			return
		}
		count, _ := strconv.Atoi(string(response.Rows[0][0]))
		assert.GreaterOrEqual(l.d.t, count, previousCount)
		previousCount, l.slowestQuery = count, max(l.slowestQuery, time.Since(start))
	}
}

// finish requires that every request was acknowledged and is stored once.
func (l *load) finish() {
	t := l.d.t
	l.stop()
	l.group.Wait()
	report := l.driver.Summarize(l.tenants, l.start, time.Now())
	t.Logf("ingest: %v; freshness: %v; slowest query: %v", report.Ingest, report.Freshness, l.slowestQuery)
	require.Positive(t, report.AcknowledgedEvents)
	require.Zero(t, report.Ingest.FailureCount, "every request must be acknowledged after its retries")
	require.Zero(t, report.Freshness.FailureCount)
	require.NoError(t, l.d.admin.Compact(t.Context()))
	require.NoError(t, l.driver.Verify(t.Context(), l.tenants))
	require.Empty(t, l.driver.ListViolations())
}
