package e2e

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
	"github.com/zorvane/zorvane/internal/tools/workload"
)

// plantedCondition is a deploy whose version is healthy in the other regions, as are the other versions in its region.
const plantedCondition = `"deploy.region" = 'it''s east' AND "deploy.version" = '2.14.0'`

// ingestPlantedDeploy sends reference logs that span an hour from start. In the middle fifth of it, half of the events of the deploy fail.
// Otherwise one event in 2,000 does.
func ingestPlantedDeploy(t testing.TB, owner *client.Client, start time.Time, eventCount int) {
	const senderCount = 4
	var senders errgroup.Group
	for sender := range senderCount {
		senders.Go(func() error {
			random, index, count := rand.New(rand.NewPCG(uint64(sender), 1)), 0, eventCount/senderCount
			generator := workload.NewGenerator(workload.Config{Seed: uint64(sender), Start: start, EventsPerSecond: float64(count) / 3600, AppendFields: func(dst []byte) []byte {
				region, version := []string{"it's east", "west", "north", "south"}[random.IntN(4)], []string{"2.14.0", "2.13.4", "2.13.3"}[random.IntN(3)]
				outcome, waitMS := "ok", random.IntN(100)
				if isFaulty := region == "it's east" && version == "2.14.0" && index*5/count == 2; isFaulty && random.IntN(2) == 0 || random.IntN(2000) == 0 {
					outcome, waitMS = "failed", waitMS+40
				}
				index++
				return fmt.Appendf(dst, `,"deploy":{"region":%q,"version":%q},"outcome":%q,"wait_ms":%d`, region, version, outcome, waitMS)
			}})
			for body := []byte(nil); index < count; {
				body = generator.AppendEvents(body[:0], tenant.Logs, min(2000, count-index))
				if _, err := owner.Ingest(t.Context(), client.IngestRequest{Table: tenant.Logs, Body: body}); err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, senders.Wait())
}

func TestDifferences(t *testing.T) {
	t.Parallel()
	const eventCount = 200_000
	cluster := devclustertest.Start(t, devclustertest.Options{Arguments: []string{"--object-faults", "none"}})
	key, start := cluster.CreateTenant("shop", nil), time.Now().Add(-2*time.Hour)
	owner := cluster.Admin.WithToken(key)
	ingestPlantedDeploy(t, owner, start, eventCount)

	failures := api.DifferencesRequest{EventFilter: api.EventFilter{Search: "outcome:failed"}, ReadOptions: api.ReadOptions{WaitForIngest: true}}
	reply, err := owner.ListDifferences(t.Context(), failures)
	require.NoError(t, err)
	require.EqualValues(t, eventCount, reply.Count+reply.BaselineCount)
	require.Equal(t, plantedCondition, reply.Differences[0].Where)
	require.Contains(t, fmt.Sprint(reply.Differences), `"wait_ms" >= `)
	for _, d := range reply.Differences {
		require.NotContains(t, d.Where, "outcome")
		counts, err := owner.Query(t.Context(), api.QueryRequest{SQL: "SELECT count_if(outcome = 'failed'), count_if(outcome = 'ok') FROM logs WHERE " + d.Where})
		require.NoError(t, err)
		require.Equal(t, fmt.Sprintf("[%d %d]", d.Count, d.BaselineCount), fmt.Sprintf("%s", counts.Rows[0]), d.Where)
	}

	burst := api.DifferencesRequest{EventFilter: api.EventFilter{Where: "outcome = 'failed' -- comment", TimeRange: api.TimeRange{Start: new(start.Add(24 * time.Minute)), End: new(start.Add(36 * time.Minute))}}}
	burst.Baseline.Where, burst.Baseline.Start = burst.Where, &start
	burstReply, err := owner.ListDifferences(t.Context(), burst)
	require.NoError(t, err)
	require.Equal(t, plantedCondition, burstReply.Differences[0].Where)
	require.InDelta(t, reply.Count, burstReply.Count+burstReply.BaselineCount, 1)

	unrelated, err := owner.ListDifferences(t.Context(), api.DifferencesRequest{EventFilter: api.EventFilter{Search: "deploy.region:west"}})
	require.NoError(t, err)
	require.Empty(t, unrelated.Differences)
	empty, err := owner.ListDifferences(t.Context(), api.DifferencesRequest{EventFilter: api.EventFilter{Search: "outcome:absent"}})
	require.NoError(t, err)
	require.Empty(t, empty.Differences)
	require.Contains(t, empty.Warnings[0], "the selection has 0 events")
	for _, where := range []string{"", "a) OR (b", "a +"} {
		_, err = owner.ListDifferences(t.Context(), api.DifferencesRequest{EventFilter: api.EventFilter{Where: where}})
		require.Equal(t, http.StatusBadRequest, client.GetStatus(err), where)
	}

	output, err := exec.CommandContext(t.Context(), devclustertest.GetBinary(t), "differences", "outcome:failed", "--among", "deploy.version:2.14.0", "--url", cluster.GetGatewayURLs()[0], "--key", key).Output()
	require.NoError(t, err)
	require.Regexp(t, `(?m)^9\d\.\d% +2\d\.\d% +"deploy.region" = 'it''s east'$`, string(output))
}

// BenchmarkDifferences compares selections of 10 million compacted events with the rest. first-s is the time of the first request.
func BenchmarkDifferences(b *testing.B) {
	const eventCount = 10_000_000
	cluster := devclustertest.Start(b, devclustertest.Options{})
	owner := cluster.Admin.WithToken(cluster.CreateTenant("shop", map[string]any{"ingest_events_per_second": 5_000_000}))
	ingestPlantedDeploy(b, owner, time.Now().Add(-2*time.Hour), eventCount)
	_, err := owner.Query(b.Context(), api.QueryRequest{SQL: "SELECT 1", ReadOptions: api.ReadOptions{WaitForIngest: true}})
	require.NoError(b, err)
	require.NoError(b, cluster.Admin.CallJSON(b.Context(), http.MethodPost, "/admin/v1/compact", nil, nil))
	for _, search := range []string{"outcome:failed", "level:error", "duration_ms:>500", "timeout"} {
		b.Run(search, func(b *testing.B) {
			var first api.DifferencesResponse
			for b.Loop() {
				reply, err := owner.ListDifferences(b.Context(), api.DifferencesRequest{EventFilter: api.EventFilter{Search: search}})
				require.NoError(b, err)
				if first.Count == 0 {
					first = reply
				}
			}
			require.EqualValues(b, eventCount, first.Count+first.BaselineCount)
			require.True(b, search != "outcome:failed" || first.Differences[0].Where == plantedCondition, "%v", first.Differences)
			b.ReportMetric(first.Stats.ElapsedMS/1000, "first-s")
			b.ReportMetric(first.Stats.CPUMS/1000, "first-cpu-s")
		})
	}
}
