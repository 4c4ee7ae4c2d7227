package e2e

import (
	"fmt"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
	"github.com/zorvane/zorvane/internal/tools/workload"
)

// BenchmarkEventIDs sends b.N requests of reference logs with a unique ID each, from 8 tenants, until all are visible. It reports
// the rate, and the CPU time per event of the roles on the ingest path. Use -benchtime 40000x.
func BenchmarkEventIDs(b *testing.B) {
	const tenantCount, senderCount = 8, 128
	for _, field := range []string{"", "event_id"} {
		b.Run("field="+field, func(b *testing.B) {
			cluster := devclustertest.Start(b, devclustertest.Options{})
			var clients []*client.Client
			for index := range tenantCount {
				key := cluster.CreateTenant(fmt.Sprint("tenant-", index), map[string]any{"event_id_field": field, "ingest_event_ids_per_second": 5_000_000})
				clients = append(clients, cluster.Admin.WithToken(key))
			}
			cpuBefore := measureIngestCPU(b, cluster)
			b.ResetTimer()
			var requestCount atomic.Int64
			var senders errgroup.Group
			for sender := range senderCount {
				senders.Go(func() (err error) {
					var body []byte
					eventCount := 0
					generator := workload.NewGenerator(workload.Config{Seed: uint64(sender), EventsPerSecond: 10_000, AppendFields: func(dst []byte) []byte {
						eventCount++
						return fmt.Appendf(dst, `,"event_id":"%016x%016x"`, sender, eventCount)
					}})
					for err == nil && requestCount.Add(1) <= int64(b.N) {
						body = generator.AppendEvents(body[:0], tenant.Logs, workload.RequestEventCount)
						_, err = clients[sender%tenantCount].Ingest(b.Context(), client.IngestRequest{Table: tenant.Logs, Body: body})
					}
					return err
				})
			}
			require.NoError(b, senders.Wait())
			storedCount := 0
			for _, c := range clients {
				response, err := c.Query(b.Context(), api.QueryRequest{SQL: "SELECT count(*) FROM logs", ReadOptions: api.ReadOptions{WaitForIngest: true}})
				require.NoError(b, err)
				count, err := strconv.Atoi(string(response.Rows[0][0]))
				require.NoError(b, err)
				storedCount += count
			}
			b.StopTimer()
			require.Equal(b, b.N*workload.RequestEventCount, storedCount)
			b.ReportMetric(float64(storedCount)/b.Elapsed().Seconds(), "events/s")
			for role, seconds := range measureIngestCPU(b, cluster) {
				b.ReportMetric((seconds-cpuBefore[role])*1e9/float64(storedCount), role+"-ns/event")
			}
		})
	}
}

// measureIngestCPU returns the CPU seconds so far of each role on the ingest path.
func measureIngestCPU(b *testing.B, cluster *devclustertest.Cluster) map[string]float64 {
	seconds := map[string]float64{}
	for _, role := range []string{"gateway", "queue", "writer", "deduplicator"} {
		for _, node := range cluster.ListNodes(role) {
			process, err := procfs.NewProc(node.PID)
			require.NoError(b, err)
			stat, err := process.Stat()
			require.NoError(b, err)
			seconds[role] += stat.CPUTime()
		}
	}
	return seconds
}
