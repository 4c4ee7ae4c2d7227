// Package demo fills a development cluster with realistic traffic: a web shop with linked traces and logs, a dashboard and an alert,
// a tenant that sends the reference workload, and one that exceeds its quota.
package demo

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/workload"
)

const (
	// history is the time range that is filled at once, so that charts are not empty.
	history = 20 * time.Minute
	// maxShopBatch limits the time range of one request of the shop.
	maxShopBatch = time.Minute

	sampleQuery = `SELECT service, count(*) AS errors FROM logs WHERE http.status >= 500 GROUP BY service ORDER BY errors DESC LIMIT 5`
)

// workloadTenants send one request of the reference workload in each requestInterval.
var workloadTenants = []struct {
	id              string
	requestInterval time.Duration
	limits          map[string]any
}{
	{id: "analytics", requestInterval: 3 * time.Second},
	// This quota is below the tenant's rate, so that the cluster view has throttles to show.
	{id: "noisy", requestInterval: 2 * time.Second, limits: map[string]any{"ingest_events_per_second": 100, "ingest_burst_events": 500}},
}

// Run creates the demo tenants, prints a sign-in link and a query to output, and sends traffic until ctx ends.
func Run(ctx context.Context, admin *client.Client, url string, output io.Writer) error {
	shopKey, err := createTenant(ctx, admin, "shop", nil)
	if err != nil {
		return err
	}
	if err := saveDashboard(ctx, admin.WithToken(shopKey)); err != nil {
		return fmt.Errorf("save the demo dashboard: %w", err)
	}
	if err := saveAlert(ctx, admin.WithToken(shopKey)); err != nil {
		return fmt.Errorf("save the demo alert: %w", err)
	}
	fmt.Fprintf(output, "\nDemo tenant \"shop\" is receiving events. This link signs in to the web UI:\n\n  %[1]s/#/search?key=%[2]s\n\n"+
		"The shop has an incident. Follow it from the alert to its cause:\n\n  %[1]s/#/alerts/%[4]s?key=%[2]s\n\n"+
		"Or, in a few seconds:\n\n  export ZORVANE_KEY=%[2]s\n"+
		"  curl -H \"Authorization: Bearer $ZORVANE_KEY\" %[1]s/v1/query \\\n    -d '{\"sql\": %[3]q}'\n\n", url, shopKey, sampleQuery, shopAlert.ID)

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return sendShopTraffic(ctx, admin.WithToken(shopKey)) })
	for index, t := range workloadTenants {
		group.Go(func() error {
			key, err := createTenant(ctx, admin, t.id, t.limits)
			if err != nil {
				return err
			}
			return sendWorkload(ctx, admin.WithToken(key), uint64(index), t.requestInterval)
		})
	}
	return group.Wait()
}

// createTenant returns a new key of the tenant.
func createTenant(ctx context.Context, admin *client.Client, id string, limits map[string]any) (string, error) {
	if _, err := admin.PutTenant(ctx, id, limits); err != nil {
		return "", fmt.Errorf("create demo tenant %s: %w", id, err)
	}
	key, err := admin.CreateKey(ctx, id, tenant.ScopeIngest, tenant.ScopeQuery)
	if err != nil {
		return "", fmt.Errorf("create a key for demo tenant %s: %w", id, err)
	}
	return key.Secret, nil
}

// sendEvents ignores errors. The client retries; a request that still fails leaves a gap, and the demo goes on.
func sendEvents(ctx context.Context, sender *client.Client, table tenant.Table, body []byte) {
	if len(body) > 0 {
		_, _ = sender.Ingest(ctx, client.IngestRequest{Table: table, Body: body})
	}
}

// findStartTime returns where a tenant's traffic begins: at the start of the history, or after the events of an earlier run.
func findStartTime(ctx context.Context, owner *client.Client) (time.Time, error) {
	now := clock.Now()
	start := now.Add(-history)
	for _, table := range tenant.BuiltinTables {
		result, err := owner.Query(ctx, api.QueryRequest{
			SQL: "SELECT max(_time) FROM " + table.String(), TimeRange: api.TimeRange{Start: &start, End: &now}, ReadOptions: api.ReadOptions{WaitForIngest: true},
		})
		if err == nil {
			err = json.Unmarshal(result.Rows[0][0], &start) // NULL leaves it unchanged.
		}
		if err != nil {
			return start, fmt.Errorf("find the newest demo event in %s: %w", table, err)
		}
	}
	return start, nil
}

func sendShopTraffic(ctx context.Context, sender *client.Client) error {
	start, err := findStartTime(ctx, sender)
	if err != nil {
		return err
	}
	simulation := newShop(uint64(clock.Now().UnixNano()), start)
	for ctx.Err() == nil {
		end := simulation.nextRequest.Add(maxShopBatch)
		if end.After(clock.Now()) {
			retry.Sleep(ctx, time.Second)
			end = clock.Now()
		}
		bodies, err := simulation.generateUntil(end)
		if err != nil {
			return fmt.Errorf("encode demo events: %w", err)
		}
		for table, body := range bodies {
			sendEvents(ctx, sender, table, body)
		}
	}
	return nil
}

func sendWorkload(ctx context.Context, sender *client.Client, seed uint64, interval time.Duration) error {
	start, err := findStartTime(ctx, sender)
	if err != nil {
		return err
	}
	generator := workload.NewGenerator(workload.Config{
		Seed: seed + uint64(start.UnixNano()), Start: start, EventsPerSecond: workload.RequestEventCount / interval.Seconds(),
	})
	for index := 0; retry.Sleep(ctx, start.Add(time.Duration(index+1)*interval).Sub(clock.Now())); index++ {
		table := workload.GetMixTable(index)
		sendEvents(ctx, sender, table, generator.AppendEvents(nil, table, workload.RequestEventCount))
	}
	return nil
}
