package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/retry"
	"github.com/zorvane/zorvane/internal/tuning"
)

const (
	// calmFraction is the calm load as a fraction of the peak.
	calmFraction = 0.6
	// peakDuration is the length of the peak measurement: one refresh of every dashboard.
	peakDuration    = refreshInterval
	peakConcurrency = 512
	// The default number of dashboards is one per eventsPerDashboard of the peak, up to maxDashboards.
	eventsPerDashboard, maxDashboards = 7500, 2000

	// The neighbors have a load of their own, which gives each p99 over 1,000 samples in 30 s.
	neighborCount, neighborDashboards    = 16, 48
	neighborRequestRate, neighborProbes  = 100, 8
	largestCount                         = 10
	poolEventCount, scenarioGCPercentage = 500_000, 400
	// scenarioBallastBytes are never touched. They let the driver allocate about 4 GiB between collections, each of which delays
	// its requests for about 100 ms: most of the 1% that a p99 ignores.
	scenarioBallastBytes = 1 << 30
	maxPrefaultBytes     = 4 * scenarioBallastBytes
)

// ScenarioConfig holds the flags of the isolation scenarios. Rates and counts are totals over all drivers.
type ScenarioConfig struct {
	Scenario       string        `enum:",over-quota,in-quota,scan,awkward,many-noisy,ingest-weights,query-weights" default:"" help:"Run an isolation scenario instead of the main job: over-quota, in-quota, scan, awkward, many-noisy, ingest-weights or query-weights. The calm and the noisy phase each last --duration."`
	PeakRate       float64       `help:"Events per second that the cluster can take (default: measured first). Several drivers need it."`
	CalmRate       float64       `help:"Events per second of the quiet tenants (default: 60% of the peak)."`
	CalmDashboards int           `help:"Dashboards of the quiet tenants (default: one per 7,500 events/s of the peak, at most 2,000)."`
	SpikeRate      float64       `help:"Events per second that a spike grows to, from 1/150 of it (default: the peak)."`
	Quota          float64       `help:"ingest_events_per_second of a tenant that exceeds its quota (default: 10% of the peak)."`
	OneGateway     bool          `help:"Send the spike through the first gateway only."`
	SpikeInFlight  int           `default:"1024" help:"Limit of a spike's requests in flight, on each driver."`
	Scans          int           `default:"32" help:"Queries that a scanning tenant keeps in flight."`
	ScanEvents     int           `help:"Events over 30 days that a scanning tenant stores first (default: 10 s of the peak)."`
	Awkward        []string      `default:"tiny,huge,unique-names,years,huge-values,trickle,twice" enum:"tiny,huge,unique-names,years,huge-values,trickle,twice" help:"Kinds of awkward data to send at once."`
	Warmup         time.Duration `default:"15s" help:"Calm load before the calm phase."`
	Ramp           time.Duration `default:"10s" help:"Time in which a spike grows."`
	Recovery       time.Duration `help:"Calm load after the noisy phase (default: 35s for in-quota, else 0)."`
	Kill           []string      `help:"Nodes of the development cluster to kill in the noisy phase, after --ramp."`
	Freeze         []string      `help:"Nodes of the development cluster to stop from then to the end of the noisy phase."`
}

// schedule holds the boundaries of a scenario's phases: warm-up, calm, noisy and recovery.
type schedule struct {
	start, calmStart, noisyStart, noisyEnd, end time.Time
}

// scenarioRun is one run of a scenario.
type scenarioRun struct {
	*Driver
	ScenarioConfig
	schedule
	target Target
	// pool holds bodies of the reference workload.
	pool   *BodyPool
	actors []actor
	// population is the quiet tenants in order of traffic, without the neighbors.
	population, neighbors, noisy []*Tenant
}

// RunScenario runs an isolation scenario. Missed targets and wrong answers are in the report, not in the error.
func RunScenario(ctx context.Context, config Config, scenario ScenarioConfig, target Target, progress io.Writer) (*ScenarioReport, error) {
	if config.DriverCount > 1 && scenario.PeakRate == 0 {
		return nil, errors.New("several drivers need --peak-rate")
	}
	if minCount := neighborCount + largestCount; config.Tenants <= minCount {
		return nil, fmt.Errorf("--tenants is %d: a scenario needs more than %d", config.Tenants, minCount)
	}
	// The driver's own pauses would count as latency.
	tuning.GrowDescriptorTable()
	defer debug.SetGCPercent(debug.SetGCPercent(scenarioGCPercentage))
	healthyTarget, err := target.excludeGateways(slices.Concat(scenario.Kill, scenario.Freeze))
	if err != nil {
		return nil, err
	}
	s := &scenarioRun{Driver: NewDriver(config, healthyTarget), ScenarioConfig: scenario, target: target}
	fmt.Fprintf(progress, "seed %d: creating %d tenants\n", s.config.Seed, config.Tenants)
	if err := s.prepare(ctx, progress); err != nil {
		return nil, err
	}

	ballast := make([]byte, scenarioBallastBytes)
	defer runtime.KeepAlive(ballast)
	s.prefaultHeap()
	s.start = time.Now()
	if config.StartAt != 0 {
		if s.start = time.Unix(config.StartAt, 0); time.Since(s.start) > s.Warmup/2 {
			return nil, fmt.Errorf("the setup ended %v after --start-at", time.Since(s.start).Round(time.Second))
		}
		retry.Sleep(ctx, time.Until(s.start))
	}
	s.calmStart = s.start.Add(s.Warmup)
	s.noisyStart = s.calmStart.Add(config.Duration)
	s.noisyEnd = s.noisyStart.Add(config.Duration)
	s.end = s.noisyEnd.Add(s.Recovery)
	fmt.Fprintf(progress, "calm at %.0f events/s with %d dashboards; noisy from %v to %v\n",
		s.CalmRate, s.CalmDashboards, s.noisyStart.Sub(s.start), s.noisyEnd.Sub(s.start))
	observed, err := s.runPhases(ctx)
	if err != nil {
		return nil, err
	}
	report := s.buildReport(ctx, observed)

	fmt.Fprintln(progress, "checking every request")
	if err := s.Verify(ctx, slices.Concat(s.population, s.neighbors, s.noisy)); err != nil {
		s.addViolation("the check did not finish: %v", err)
	}
	report.Violations = s.ListViolations()
	return report, nil
}

// prefaultHeap leaves the heap with free, resident memory for what the phases will allocate. Otherwise the connections of a noisy
// tenant cause enough page faults to saturate the driver for 300 ms, and the quiet tenants' replies wait inside it.
func (s *scenarioRun) prefaultHeap() {
	const bytesPerRequest, bytesPerConnection = 12 << 10, 128 << 10
	runtime.GC()
	requestCount := s.PeakRate / float64(s.config.RequestEvents*s.config.DriverCount) * (s.Warmup + 2*s.config.Duration).Seconds()
	memory := make([]byte, min(int(requestCount)*bytesPerRequest+2*s.SpikeInFlight*bytesPerConnection, maxPrefaultBytes))
	tuning.UseHugePages(memory)
	for offset := 0; offset < len(memory); offset += os.Getpagesize() {
		memory[offset] = 1
	}
	runtime.GC()
}

// prepare creates the tenants and their data, and sets the defaults that follow the peak.
func (s *scenarioRun) prepare(ctx context.Context, progress io.Writer) (err error) {
	if s.population, err = s.CreateTenants(ctx, "t", s.config.Tenants, nil); err != nil {
		return err
	}
	s.pool = s.NewBodyPool(s.NewIngestLoad(nil).BodyFormat, min(poolEventCount/s.config.RequestEvents+1, 20_000), time.Minute)
	if s.PeakRate == 0 {
		s.PeakRate = s.measurePeak(ctx)
		fmt.Fprintf(progress, "the peak is %.0f events/s\n", s.PeakRate)
	}
	s.CalmRate = cmp.Or(s.CalmRate, calmFraction*s.PeakRate)
	s.setDashboardCount(s.PeakRate)
	s.SpikeRate, s.Quota = cmp.Or(s.SpikeRate, s.PeakRate), cmp.Or(s.Quota, s.PeakRate/10)
	s.ScanEvents = cmp.Or(s.ScanEvents, int(10*s.PeakRate))

	s.actors = s.listActors()
	for _, a := range s.actors {
		if err := a.prepare(ctx); err != nil {
			return err
		}
	}
	if s.config.DriverCount == 1 {
		// Otherwise the calm phase would pay for the backlog of the setup.
		if err := s.admin.Compact(ctx); err != nil {
			return fmt.Errorf("compact: %w", err)
		}
	}
	return s.selectNeighbors(ctx)
}

// measurePeak returns the events per second that become visible while the dashboards run. A first, short load estimates
// the peak, since the default number of dashboards follows it.
func (s *scenarioRun) measurePeak(ctx context.Context) float64 {
	load := s.newPooledLoad(s.population, 0)
	load.Concurrency = peakConcurrency
	var estimate *Report
	for _, duration := range []time.Duration{peakDuration / 4, peakDuration} {
		start := time.Now()
		var dashboards sync.WaitGroup
		if estimate != nil {
			s.setDashboardCount(estimate.EventsPerSecond)
			dashboards.Go(func() { s.RunDashboards(ctx, s.population, s.CalmDashboards+neighborDashboards, start.Add(duration)) })
			load.ProbeRate = neighborProbes
		} else {
			load.ProbeRate = 0
		}
		s.RunIngest(ctx, load, start.Add(duration))
		dashboards.Wait()
		estimate = s.Summarize(s.population, start, start.Add(duration))
	}
	// What the writers have not kept up with does not count.
	lag := max(estimate.Freshness.Max-maxFreshness, 0) / 1e3
	return float64(estimate.AcknowledgedEvents) / (peakDuration.Seconds() + lag)
}

func (s *scenarioRun) setDashboardCount(peakRate float64) {
	s.CalmDashboards = cmp.Or(s.CalmDashboards, min(int(peakRate/eventsPerDashboard), maxDashboards))
}

// newPooledLoad returns this driver's part of eventRate. 0 sends as fast as the concurrency allows.
func (s *scenarioRun) newPooledLoad(tenants []*Tenant, eventRate float64) IngestLoad {
	load := s.NewIngestLoad(tenants)
	load.Pool, load.GetRate = s.pool, func(time.Duration) float64 { return eventRate / float64(s.config.DriverCount) }
	return load
}

// newNoisyLoad returns a load of t with connections of its own, as a real tenant has. With a shared pool, it would take the quiet
// tenants' idle connections inside the driver, and their requests would wait for new ones.
func (s *scenarioRun) newNoisyLoad(t *Tenant, concurrency int) IngestLoad {
	load := s.newPooledLoad([]*Tenant{t}, 0)
	load.Concurrency, load.IsOverload, load.Gateways = concurrency, true, s.newGatewayClients()
	return load
}

// divideCount returns this driver's part of a total.
func (s *scenarioRun) divideCount(total int) int {
	return (total + s.config.DriverCount - 1) / s.config.DriverCount
}

// createNoisyTenant creates a tenant whose latency is not judged.
func (s *scenarioRun) createNoisyTenant(ctx context.Context, limits map[string]any) (*Tenant, error) {
	tenants, err := s.CreateTenants(ctx, fmt.Sprintf("noisy%d-", len(s.noisy)), 1, limits)
	s.noisy = append(s.noisy, tenants...)
	return tenants[0], err
}

// selectNeighbors moves the small tenants that share most with the first noisy tenant from the population to the neighbors.
func (s *scenarioRun) selectNeighbors(ctx context.Context) error {
	status, err := s.admin.GetClusterStatus(ctx)
	if err != nil {
		return err
	}
	shards := map[string]api.Shard{}
	for _, t := range status.Tenants {
		shards[t.ID] = t.Shard
	}
	noisyShard := shards[s.noisy[0].ID]
	getScore := func(t *Tenant) int {
		return scoreOverlap(shards[t.ID].Shared, noisyShard.Shared) + scoreOverlap(shards[t.ID].QueryWorkers, noisyShard.QueryWorkers)
	}
	candidates := slices.Clone(s.population[largestCount:])
	slices.Reverse(candidates)
	slices.SortStableFunc(candidates, func(a, b *Tenant) int { return getScore(b) - getScore(a) })
	s.neighbors = candidates[:neighborCount]
	s.population = slices.DeleteFunc(s.population, func(t *Tenant) bool { return slices.Contains(s.neighbors, t) })
	return nil
}

// scoreOverlap compares two shards in order of preference. The first member does most of the work, so it outweighs the rest.
func scoreOverlap[T comparable](a, b []T) (score int) {
	for _, member := range a {
		if slices.Contains(b, member) {
			score++
		}
	}
	if score > 0 && a[0] == b[0] {
		score += 100
	}
	return score
}

// runPhases runs the quiet load throughout, and the actors and the faults in the noisy phase.
func (s *scenarioRun) runPhases(ctx context.Context) (*observations, error) {
	neighborRate := min(float64(neighborRequestRate*s.config.RequestEvents*s.config.DriverCount), s.CalmRate/4)
	neighborLoad := s.newPooledLoad(s.neighbors, neighborRate)
	neighborLoad.Pool, neighborLoad.ProbeRate = nil, neighborProbes/float64(s.config.DriverCount)
	populationLoad := s.newPooledLoad(s.population, s.CalmRate-neighborRate)
	// At its limit, the driver would delay every tenant for the sake of a slow one.
	populationLoad.Concurrency *= 4
	observed := &observations{}
	var faultErr, cpuErr error
	var group sync.WaitGroup
	group.Go(func() { s.RunIngest(ctx, populationLoad, s.end) })
	group.Go(func() { s.RunIngest(ctx, neighborLoad, s.end) })
	group.Go(func() { s.RunDashboards(ctx, s.population, s.divideCount(s.CalmDashboards), s.end) })
	group.Go(func() { s.RunDashboards(ctx, s.neighbors, s.divideCount(neighborDashboards), s.end) })
	group.Go(func() { observed.points = s.pollCluster(ctx) })
	group.Go(func() { observed.cpu, cpuErr = s.readPhaseCPU(ctx) })
	group.Go(func() { faultErr = s.injectFaults(ctx) })
	for _, a := range s.actors {
		group.Go(func() { a.run(ctx) })
	}
	group.Wait()
	return observed, errors.Join(faultErr, cpuErr, ctx.Err())
}

func (s *scenarioRun) hasFault() bool { return len(s.Kill)+len(s.Freeze) > 0 }
