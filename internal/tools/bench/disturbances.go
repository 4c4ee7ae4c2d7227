package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/tools/devcluster"
)

const (
	// At fullRate, a spike adds fullSpikeRate, and a scan reads fullScanRows. Both shrink with Config.Rate.
	fullRate, fullSpikeRate, fullScanRows = 15e6, 3e6, 23e9
	spikeRampTime                         = 2 * time.Second
	// Every failingWriterStride-th writer is killed or paused.
	failingWriterStride = 3
	calmName, noQuorum  = "calm", "no quorum"
)

// disturbance is one period of the main job with --disturbances.
type disturbance struct {
	name string
	// run disturbs the cluster until end. It returns the time from which the period is judged.
	run func(ctx context.Context, end time.Time) (time.Time, error)
}

// disturbanceRun holds the tenants that disturb the others, and the periods that have passed.
type disturbanceRun struct {
	*Driver
	target Target
	spiker *Tenant
	// archive is nil in every driver but the first.
	archive *archive
	alerts  *alertMonitor
	pool    *BodyPool
	periods []judgedPeriod
}

// judgedPeriod is the time in which a disturbance's queries are judged.
type judgedPeriod struct {
	period
	name string
	// whole also has the seconds in which query workers are replaced. Ingest is judged in it, so these periods have no gaps.
	whole period
}

func (d *Driver) newDisturbanceRun(ctx context.Context, target Target, tenants []*Tenant) (*disturbanceRun, error) {
	quota := int64(2*d.getSpikeRate()*float64(d.config.DriverCount)) + 1
	spikers, err := d.CreateTenants(ctx, "spike", 1, map[string]any{"ingest_events_per_second": quota})
	if target.DataDirectory == "" {
		target.Nodes = nil
	}
	r := &disturbanceRun{Driver: d, target: target, spiker: spikers[0], alerts: &alertMonitor{Driver: d}}
	for _, board := range d.listDashboards(tenants, d.config.Dashboards) {
		r.alerts.tenants = append(r.alerts.tenants, board.tenant)
	}
	r.alerts.tenants = slices.Compact(r.alerts.tenants)
	if d.config.DriverIndex == 0 {
		archives, archiveErr := d.CreateTenants(ctx, "archive", 1, nil)
		r.archive, err = &archive{Driver: d, tenant: archives[0]}, errors.Join(err, archiveErr)
	}
	r.pool = d.NewBodyPool(d.NewIngestLoad(nil).BodyFormat, poolEventCount/d.config.RequestEvents+1, time.Minute)
	return r, err
}

func (d *Driver) getSpikeRate() float64 { return fullSpikeRate * d.config.Rate / fullRate }

// listDisturbances returns the periods that follow the warm-up. A development cluster of one zone has no loss of a zone.
// The target of any other cluster has no nodes to signal, so its operator injects the faults at these times.
func (r *disturbanceRun) listDisturbances() []disturbance {
	wait := func(context.Context, time.Time) (time.Time, error) { return time.Now(), nil }
	all := []disturbance{{name: calmName, run: wait}, {name: "three failures", run: r.runThreeFailures}, {name: "new workers", run: r.runNewWorkers}}
	zone := r.target.selectNodeNames(func(n devcluster.Node) bool { return n.Zone == r.target.Nodes[0].Zone })
	if len(zone) == 0 || len(zone) < len(r.target.Nodes) {
		all = append(all, disturbance{name: "zone lost", run: func(ctx context.Context, end time.Time) (time.Time, error) {
			return time.Now(), r.target.pauseNodes(ctx, zone, end)
		}}, disturbance{name: "zone back", run: wait})
	}
	return append(all, disturbance{name: noQuorum, run: r.runWithoutQuorum}, disturbance{name: "quorum back", run: wait})
}

func (r *disturbanceRun) getDuration() time.Duration {
	return time.Duration(len(r.listDisturbances())) * r.config.Disturbances
}

// run saves the alert rules, and runs the periods from start on. It polls the rules and searches the archive for IDs throughout.
func (r *disturbanceRun) run(ctx context.Context, start time.Time) error {
	if err := r.alerts.putRules(ctx); err != nil {
		return fmt.Errorf("save the alert rules: %w", err)
	}
	var background sync.WaitGroup
	defer background.Wait()
	retry.Sleep(ctx, time.Until(start))
	background.Go(func() { r.alerts.pollRules(ctx, start.Add(r.getDuration())) })
	if r.archive != nil {
		background.Go(func() { r.archive.runIDSearches(ctx, start.Add(r.getDuration())) })
		defer r.archive.scans.Wait()
	}
	// The loss of quorum also delays what was sent in the interval before it.
	lossIndex := slices.IndexFunc(r.listDisturbances(), func(d disturbance) bool { return d.name == noQuorum })
	lossStart := start.Add(time.Duration(lossIndex) * r.config.Disturbances)
	r.quorumLoss.Store(&period{lossStart.Add(-judgedInterval), lossStart.Add(r.config.Disturbances)})
	end := start
	for _, current := range r.listDisturbances() {
		end = end.Add(r.config.Disturbances)
		judgedStart, err := current.run(ctx, end)
		if err != nil {
			return err
		}
		// The panels of the last second may still run when the next disturbance starts.
		queries := period{judgedStart, end.Add(-maxPanelLatency * time.Millisecond)}
		r.periods = append(r.periods, judgedPeriod{queries, current.name, period{end.Add(-r.config.Disturbances), end}})
		retry.Sleep(ctx, time.Until(end))
	}
	return ctx.Err()
}

// runThreeFailures runs a spike and the scans, while a third of the writers are killed or paused.
func (r *disturbanceRun) runThreeFailures(ctx context.Context, end time.Time) (time.Time, error) {
	start, load := time.Now(), r.NewIngestLoad([]*Tenant{r.spiker})
	load.Pool, load.Concurrency, load.Gateways, load.LateFraction = r.pool, openLoopConcurrency, r.newGatewayClients(connectionsPerGateway), 0
	load.GetRate = func(elapsed time.Duration) float64 {
		return r.getSpikeRate() * min(max(elapsed.Seconds()/spikeRampTime.Seconds(), 1./spikeGrowth), 1)
	}
	var spike sync.WaitGroup
	defer spike.Wait()
	spike.Go(func() { r.RunIngest(ctx, load, end) })
	if r.archive != nil {
		r.archive.scans.Go(func() { r.archive.runScans(ctx) })
	}
	var failing [2][]string
	for index, name := range r.target.listNodeNames("writer") {
		if index%failingWriterStride == 0 {
			kind := index / failingWriterStride % len(failing)
			failing[kind] = append(failing[kind], name)
		}
	}
	return start, errors.Join(r.target.signalNodes(failing[0], syscall.SIGKILL), r.target.pauseNodes(ctx, failing[1], end))
}

// runNewWorkers replaces every query worker. The period starts when all are ready.
func (r *disturbanceRun) runNewWorkers(ctx context.Context, end time.Time) (time.Time, error) {
	ctx, cancel := context.WithDeadline(ctx, end)
	defer cancel()
	err := errors.Join(r.target.killWorkers(), r.target.waitUntilReady(ctx, "query-worker"))
	return time.Now(), err
}

// runWithoutQuorum pauses a majority of the metastore. Panels allow stale snapshots meanwhile.
func (r *disturbanceRun) runWithoutQuorum(ctx context.Context, end time.Time) (time.Time, error) {
	start, members := time.Now(), r.target.listNodeNames("metastore")
	return start, r.target.pauseNodes(ctx, members[(len(members)-1)/2:], end)
}
