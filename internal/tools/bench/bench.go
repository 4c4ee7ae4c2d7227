// Package bench is an open-loop load driver that checks every answer against what was acknowledged.
//
// A Driver records each request that it sends in a ledger. Loads run on it
// concurrently, and reports and the final check are computed from the record.
package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/tools/workload"
)

const idleRequestEvents = 10

// Config holds the flags of the main job.
type Config struct {
	Tenants          int            `default:"4000" help:"Number of tenants. Their traffic follows Zipf(1.1)."`
	IdleTenants      int            `help:"Further tenants of this driver, which each send 10 events a minute."`
	Rate             float64        `default:"100000" help:"Events per second from this driver. 0 sends as fast as --concurrency allows."`
	Duration         time.Duration  `default:"30s" help:"Length of the load."`
	RequestEvents    int            `default:"250" help:"Events per request."`
	Shape            workload.Shape `default:"reference" help:"Corpus: reference, shuffled-keys, wide-sparse, long-messages, mixed-types, unique-keys, kubernetes, journald or loki."`
	Concurrency      int            `default:"2048" help:"Limit of ingest requests in flight."`
	HTTP2Connections int            `name:"http2-connections" help:"Use HTTP/2, with this many connections to each gateway. Each noisy tenant has as many of its own. 0 uses HTTP/1.1."`
	ResendFraction   float64        `help:"Fraction of requests that are also sent a second time, to another gateway."`
	Failover         bool           `help:"Leave a gateway that stops answering, as the client commands do. Without it, a request waits there for 10 s and a query fails."`
	LeastRequests    bool           `help:"Send each ingest request to the one of two random gateways that has fewer in flight, as a load balancer can."`
	DropRetries      bool           `help:"Drop a refused request if one second of its tenant's traffic is already being retried, so that one tenant cannot take all of --concurrency."`
	Dashboards       int            `default:"20" help:"Dashboards of 8 panels that this driver refreshes every 10 s."`
	Windows          string         `default:"short" enum:"short,mixed" help:"Windows of the dashboards: short is 15 minutes. mixed is 15 minutes to 7 days, with the range in the request or in the SQL."`
	AlignRanges      bool           `help:"Round the start of each window down to the dashboard's time bucket, as the web UI does."`
	HistoryEvents    int            `help:"First fill the windows at --rate with hard links to generated files. The files hold about 4 times this many events (try 50000000), and their links many more. It restarts the catalogs of a development cluster, and waits for those of another to stop."`
	LateFraction     float64        `help:"Fraction of requests whose events are 1 s to 6 h old."`
	ReplaceWorkersAt time.Duration  `help:"Kill every query worker of the development cluster after this time, so that empty ones replace them."`
	Disturbances     time.Duration  `help:"After --duration, judge the gates in periods of this length: calm; a spike, scans and failing writers at once; new query workers; a paused zone, if there are several; and no metastore quorum. It needs --history-events, and injects the faults only into a development cluster."`
	FreshnessProbes  float64        `default:"2" help:"Requests per second that are polled until they are visible."`
	Searches         float64        `help:"Searches per second for one old request, over a tenant's whole retention."`
	Retention        time.Duration  `help:"retention of the tenants (default: the cluster's). Each request is then checked shortly before it expires."`
	AllowStale       bool           `help:"Let dashboards use stale snapshots and lag without limit, for runs without metadata quorum."`
	Compact          bool           `default:"true" negatable:"" help:"Force compaction through every tier before CPU is read."`
	PeerURL          string         `name:"peer-url" help:"URL of an empty VictoriaLogs server. It gets the same ingest load after the cluster, and its CPU is reported beside the cluster's."`
	QueryTimeout     time.Duration  `help:"query_timeout of the tenants (default: the cluster's). Replaced objects are kept for that long."`
	CheckConcurrency int            `help:"Tenants that the final check queries at once (default: 64). Lower it if its queries reach their timeout."`
	CheckDigests     bool           `help:"Check each table by sums over its events, and by request only if those differ. It is much faster with many drivers."`
	ReportInterval   time.Duration  `help:"Also report each interval of this length."`
	Seed             uint64         `help:"Random seed (default: random)."`
	DriverIndex      int            `help:"Index of this driver, from 0, when several run at once."`
	DriverCount      int            `default:"1" help:"Number of drivers. They must have the same --start-at."`
	StartAt          int64          `help:"Unix time at which the load starts. It also names the tenants (default: after the setup)."`
}

// Validate returns an error for flags that contradict each other or are out of range.
func (c *Config) Validate() error {
	switch {
	case min(c.Tenants, c.RequestEvents, c.Concurrency) < 1 || c.Rate < 0 || min(c.CheckConcurrency, c.HTTP2Connections) < 0:
		return errors.New("--tenants, --request-events and --concurrency must be at least 1, and --rate, --check-concurrency and --http2-connections at least 0")
	case c.Retention != 0 && c.Retention <= minExpiryMargin:
		return fmt.Errorf("--retention is %v: expected more than %v", c.Retention, minExpiryMargin)
	case c.DriverIndex < 0 || c.DriverIndex >= c.DriverCount:
		return fmt.Errorf("--driver-index is %d: expected 0 to %d", c.DriverIndex, c.DriverCount-1)
	case c.HistoryEvents > 0 && (c.Rate == 0 || c.Shape != workload.Reference):
		return errors.New("--history-events needs a --rate and the reference shape")
	case c.HistoryEvents > 0 && c.DriverCount > 1 && c.Dashboards*c.DriverCount > c.Tenants:
		return errors.New("with several drivers, --history-events needs a tenant for each of their dashboards")
	case c.Disturbances > 0 && (c.HistoryEvents == 0 || c.Disturbances < judgedInterval):
		return fmt.Errorf("--disturbances needs --history-events, and at least %v", judgedInterval)
	case c.LateFraction > 0 && c.Retention != 0:
		return errors.New("--late-fraction and --retention exclude each other, since the check before expiry selects requests by their times")
	case c.DriverCount > 1 && c.StartAt == 0:
		return errors.New("several drivers need --start-at")
	}
	return nil
}

// RunMainJob runs the configured ingest, dashboards and searches on tenants until end, and waits for their last replies.
func (d *Driver) RunMainJob(ctx context.Context, tenants []*Tenant, end time.Time) {
	var group sync.WaitGroup
	group.Go(func() { d.RunIngest(ctx, d.NewIngestLoad(tenants), end) })
	group.Go(func() { d.RunDashboards(ctx, tenants, d.config.Dashboards, end) })
	group.Go(func() { d.runSearches(ctx, tenants, end) })
	group.Go(func() { d.verifyBeforeExpiry(ctx, tenants, end) })
	group.Wait()
}

// newIdleLoad returns the load of tenants that each send one small request a minute.
func (d *Driver) newIdleLoad(tenants []*Tenant) IngestLoad {
	load := d.NewIngestLoad(tenants)
	load.IsUniform, load.RequestEvents, load.ProbeRate = true, idleRequestEvents, 0
	load.GetRate = func(time.Duration) float64 { return float64(len(tenants)*idleRequestEvents) / time.Minute.Seconds() }
	return load
}

// getTotalRate returns the events per second of all drivers.
func (d *Driver) getTotalRate() float64 { return d.config.Rate * float64(d.config.DriverCount) }

// newRandom returns a source that differs between drivers and between calls.
func (d *Driver) newRandom() *rand.Rand {
	return rand.New(rand.NewPCG(d.config.Seed, uint64(d.config.DriverIndex)<<32|d.sourceCount.Add(1)))
}
