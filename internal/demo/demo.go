// Package demo fills a development cluster with realistic traffic.
package demo

import (
	"context"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/clock"
	"github.com/zorvane/zorvane/internal/retry"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/workload"
)

const (
	// history is the time range that is filled at once, so that charts are not empty.
	history = 15 * time.Minute

	sampleQuery = `SELECT service, count(*) AS errors FROM logs WHERE http.status >= 500 GROUP BY service ORDER BY errors DESC LIMIT 5`
)

var tenants = []struct {
	id              string
	requestInterval time.Duration
}{{"shop", time.Second}, {"payments", 3 * time.Second}, {"search", 10 * time.Second}}

// Run creates the demo tenants, prints a key and a query to output, and sends traffic until ctx ends.
func Run(ctx context.Context, admin *client.Client, url string, output io.Writer) error {
	group, ctx := errgroup.WithContext(ctx)
	for index, t := range tenants {
		if _, err := admin.PutTenant(ctx, t.id, nil); err != nil {
			return fmt.Errorf("create demo tenant %s: %w", t.id, err)
		}
		key, err := admin.CreateKey(ctx, t.id, tenant.ScopeIngest, tenant.ScopeQuery)
		if err != nil {
			return fmt.Errorf("create a key for demo tenant %s: %w", t.id, err)
		}
		if index == 0 {
			fmt.Fprintf(output, "\nDemo tenant %q is receiving events. In a few seconds, try:\n\n  export ZORVANE_KEY=%s\n"+
				"  curl -H \"Authorization: Bearer $ZORVANE_KEY\" %s/v1/query \\\n    -d '{\"sql\": %q}'\n\n", t.id, key.Secret, url, sampleQuery)
		}
		group.Go(func() error {
			sendTraffic(ctx, admin.WithToken(key.Secret), uint64(index), t.requestInterval)
			return nil
		})
	}
	return group.Wait()
}

func sendTraffic(ctx context.Context, sender *client.Client, seed uint64, interval time.Duration) {
	start := clock.Now().Add(-history)
	generator := workload.NewGenerator(workload.Config{
		Seed: seed + uint64(start.UnixNano()), Start: start, EventsPerSecond: workload.RequestEventCount / interval.Seconds(),
	})
	for index := 0; retry.Sleep(ctx, start.Add(time.Duration(index+1)*interval).Sub(clock.Now())); index++ {
		table := workload.GetMixTable(index)
		// The client retries. A request that still fails leaves a gap, and the demo goes on.
		_, _ = sender.Ingest(ctx, client.IngestRequest{Table: table, Body: generator.AppendEvents(nil, table, workload.RequestEventCount)})
	}
}
