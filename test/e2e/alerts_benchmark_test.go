package e2e

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/gateway/alerting/notify"
	"github.com/zorvane/zorvane/internal/gateway/alerting/notify/notifytest"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/bench"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
	"github.com/zorvane/zorvane/internal/tools/workload"
)

// benchmarkedStatements differ by their argument in the filter, so no two rules of a tenant share slices. None has a row.
var benchmarkedStatements = []string{
	"SELECT service, count(*) AS n FROM logs WHERE level = 'error' AND user_id <> %d GROUP BY 1 HAVING n > 1e9",
	"SELECT count(*) AS n FROM logs WHERE search('timeout code%d') HAVING n > 1e9",
	"SELECT service, approx_quantile(duration_ms, 0.99) AS p99 FROM spans WHERE duration_ms > %d GROUP BY 1 HAVING p99 > 1e9",
	"SELECT service, avg((level = 'error')::INTEGER) AS ratio FROM logs WHERE user_id <> %d GROUP BY 1 HAVING ratio > 1",
}

// BenchmarkAlerts runs about 20,000 evaluations a minute over 5 minutes of events each, while the tenants send 10,000 reference events
// per second. It times the notifications of 20 further tenants. With simultaneous firings, every rule fires in one window, and all are timed.
// Use -benchtime 1x.
func BenchmarkAlerts(b *testing.B) {
	for _, c := range []alertBenchmark{
		{tenantCount: 200, ruleCount: 100, every: time.Minute},
		{tenantCount: 4000, ruleCount: 5, every: time.Minute},
		{tenantCount: 334, ruleCount: 10, every: 10 * time.Second},
		{tenantCount: 334, ruleCount: 10, every: 10 * time.Second, isSimultaneous: true},
	} {
		b.Run(fmt.Sprintf("tenants=%d,rules=%d,every=%v,simultaneous=%v", c.tenantCount, c.ruleCount, c.every, c.isSimultaneous), c.run)
	}
}

type alertBenchmark struct {
	tenantCount, ruleCount int
	every                  time.Duration
	isSimultaneous         bool
}

func (c alertBenchmark) run(b *testing.B) {
	const probeCount, measuredTime = 20, time.Minute
	cluster, receiver := devclustertest.Start(b, devclustertest.Options{}), notifytest.Start(b)
	target, err := bench.LoadTarget(cluster.Directory)
	require.NoError(b, err)
	driver := bench.NewDriver(bench.Config{Seed: 1, DriverCount: 1, Concurrency: 1024, Rate: 10_000, RequestEvents: workload.RequestEventCount}, target)
	tenants, err := driver.CreateTenants(b.Context(), "t", c.tenantCount+probeCount, nil)
	require.NoError(b, err)
	ctx, cancel := context.WithCancel(b.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer cancel()
	load.Go(func() {
		driver.RunIngest(ctx, driver.NewIngestLoad(tenants[:c.tenantCount]), time.Now().Add(time.Hour))
	})

	var clients []*client.Client
	var puts errgroup.Group
	puts.SetLimit(8)
	putStart := time.Now()
	for tenantIndex, owner := range tenants {
		clients = append(clients, cluster.Admin.WithToken(owner.Key))
		for ruleIndex := range c.ruleCount {
			rule := api.AlertRule{
				ID: fmt.Sprint("rule-", ruleIndex), Title: "Rule", SQL: fmt.Sprintf(benchmarkedStatements[ruleIndex%len(benchmarkedStatements)], ruleIndex),
				Every: tenant.Duration(c.every), AlertDestination: api.AlertDestination{Webhook: receiver.URL},
			}
			if isProbe := tenantIndex >= c.tenantCount; isProbe && ruleIndex > 0 {
				break
			} else if isProbe || c.isSimultaneous {
				rule.SQL = fmt.Sprintf("SELECT sent, count(*) AS n FROM logs WHERE marker > -%d GROUP BY 1", ruleIndex)
				rule.Every = tenant.Duration(10 * time.Second)
			}
			owner := clients[tenantIndex]
			puts.Go(func() error {
				_, err := owner.PutAlert(ctx, rule)
				return err
			})
		}
	}
	require.NoError(b, puts.Wait())
	b.ReportMetric(float64(c.tenantCount*c.ruleCount)/time.Since(putStart).Seconds(), "puts/s")
	time.Sleep(max(c.every, 20*time.Second)) // The second evaluation fills the slices.

	// Each probe's first event is just after the start of a window, which is the worst case.
	start := time.Now().Truncate(10 * time.Second).Add(10 * time.Second)
	retry.Sleep(ctx, time.Until(start))
	cpuBefore, expectedCount := measureClusterCPU(b, cluster), 0
	for index, owner := range clients {
		sendAt := start.Add(time.Duration(index%5) * 10 * time.Second)
		if index >= c.tenantCount {
			expectedCount++
		} else if sendAt = start.Add(10 * time.Second); c.isSimultaneous {
			expectedCount += c.ruleCount
		} else {
			continue
		}
		load.Go(func() {
			retry.Sleep(ctx, time.Until(sendAt))
			_, err := owner.Ingest(ctx, client.IngestRequest{Table: tenant.Logs, Body: fmt.Appendf(nil, `{"marker": 1, "sent": %d}`, time.Now().UnixMilli())})
			assert.NoError(b, err)
		})
	}
	retry.Sleep(ctx, time.Until(start.Add(measuredTime)))
	for role, seconds := range measureClusterCPU(b, cluster) {
		b.ReportMetric((seconds-cpuBefore[role])/measuredTime.Seconds(), role+"-cores")
	}
	b.ReportMetric(float64(countCurrentRules(b, clients[:c.tenantCount], start.Add(measuredTime-c.every-10*time.Second))), "current-rules")

	var latencies []float64
	for _, n := range receiver.List() {
		var sentMS int64
		if _, err := fmt.Sscan(n.Labels["sent"], &sentMS); err == nil && n.Status == notify.StatusFiring {
			latencies = append(latencies, n.ReceivedAt.Sub(time.UnixMilli(sentMS)).Seconds())
		}
	}
	require.Len(b, latencies, expectedCount)
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)/2], "p50-s")
	b.ReportMetric(latencies[len(latencies)-1], "max-s")
	b.ReportMetric(0, "ns/op")
}

// countCurrentRules counts the rules that have no error, and have evaluated a window that ends at or after end.
func countCurrentRules(b *testing.B, clients []*client.Client, end time.Time) (count int) {
	for _, owner := range clients {
		list, err := owner.ListAlerts(b.Context())
		require.NoError(b, err)
		for _, alert := range list.Alerts {
			if alert.Reason == "" && !alert.EvaluatedThrough.Before(end) {
				count++
			}
		}
	}
	return count
}

// measureClusterCPU returns the CPU seconds so far of the roles that alerts use, and of all nodes.
func measureClusterCPU(b *testing.B, cluster *devclustertest.Cluster) map[string]float64 {
	seconds := map[string]float64{}
	for _, node := range cluster.ListNodes("") {
		process, err := procfs.NewProc(node.PID)
		require.NoError(b, err)
		stat, err := process.Stat()
		require.NoError(b, err)
		if seconds["all"] += stat.CPUTime(); slices.Contains([]string{"gateway", "query-worker", "catalog", "metastore"}, node.Role) {
			seconds[node.Role] += stat.CPUTime()
		}
	}
	return seconds
}
