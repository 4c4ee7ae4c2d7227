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
	"syscall"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/platform/tuning"
)

const (
	// calmFraction is the calm load as a fraction of the peak.
	calmFraction    = 0.5
	peakConcurrency = 512
	// maxUsualFreshness, in milliseconds, is that of a cluster without a backlog.
	maxUsualFreshness = 5000
	// openLoopConcurrency is never reached, because at its limit a load would delay every tenant for the sake of a slow one.
	openLoopConcurrency = 1 << 20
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
	Scenario         string        `enum:",capacity,in-quota,two-tenants,over-capacity,over-quota,overload-2x,overload-4x,reconnect-storm,scan,many-scans,awkward,many-noisy,ingest-weights,query-weights" default:"" help:"Run an isolation scenario instead of the main job: capacity, in-quota, two-tenants, over-capacity, over-quota, overload-2x, overload-4x, reconnect-storm, scan, many-scans, awkward, many-noisy, ingest-weights or query-weights."`
	Pairs            int           `default:"5" help:"Pairs of a calm and a noisy block, each of which lasts --duration."`
	PeakRate         float64       `help:"Events per second that the cluster can take (default: measured first). Several drivers need it."`
	PeakDuration     time.Duration `default:"3m" help:"Length of the measurement of the peak."`
	CalmRate         float64       `help:"Events per second of the quiet tenants (default: half of the peak)."`
	CalmDashboards   int           `help:"Dashboards of the quiet tenants (default: one per 7,500 events/s of the peak, at most 2,000)."`
	SpikeRate        float64       `help:"Events per second that a spike grows to, from 1/150 of it (default: by scenario, 0.4 to 1.5 times the peak)."`
	Quota            float64       `help:"ingest_events_per_second of a tenant that exceeds its quota (default: 10% of the peak)."`
	Agents           AgentModel    `default:"unbounded" enum:"unbounded,blocking" help:"Clients of an overload or a spike inside its quota: blocking ones have a limited number of senders, and unbounded ones send every request on time."`
	OneGateway       bool          `help:"Send the spike through the first gateway only."`
	SpikeInFlight    int           `default:"1024" help:"Requests in flight of a tenant that exceeds its quota, on each driver."`
	Scans            int           `default:"32" help:"Queries that a scanning tenant keeps in flight."`
	ScanEvents       int           `help:"Events over 30 days that a scanning tenant stores first (default: 10 s of the peak)."`
	ColdScans        bool          `help:"Let scans bypass the byte range caches, as if their data were much larger."`
	Awkward          []string      `default:"tiny,huge,unique-names,years,huge-values,trickle,twice" enum:"tiny,huge,unique-names,years,huge-values,trickle,twice" help:"Kinds of awkward data to send at once."`
	StormConnections int           `default:"10000" help:"Requests that a reconnect storm sends at once, on new connections."`
	Warmup           time.Duration `default:"15s" help:"Calm load before the first block."`
	Ramp             time.Duration `default:"2s" help:"Time in which a spike grows."`
	Recovery         time.Duration `default:"10s" help:"Calm load after each noisy block that belongs to no block."`
	Kill             []string      `help:"Nodes of the development cluster to kill in the first noisy block, after --ramp."`
	Freeze           []string      `help:"Nodes of the development cluster to stop from then to the end of that block."`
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
	// noisyGateways holds each noisy tenant's clients, which keep their connections from one block to the next.
	noisyGateways map[*Tenant][]*client.Client
	// populationFactor, unless it is 0, multiplies the population's rate in the noisy blocks.
	populationFactor float64
}

// RunScenario runs an isolation scenario. Missed targets and wrong answers are in the report, not in the error.
func RunScenario(ctx context.Context, config Config, scenario ScenarioConfig, target Target, progress io.Writer) (*ScenarioReport, error) {
	if config.DriverCount > 1 && scenario.PeakRate == 0 {
		return nil, errors.New("several drivers need --peak-rate")
	}
	if scenario.Pairs < 1 {
		return nil, fmt.Errorf("--pairs is %d: expected at least 1", scenario.Pairs)
	}
	// The driver's own pauses would count as latency.
	tuning.GrowDescriptorTable()
	defer debug.SetGCPercent(debug.SetGCPercent(scenarioGCPercentage))
	healthyTarget, err := target.excludeGateways(slices.Concat(scenario.Kill, scenario.Freeze))
	if err != nil {
		return nil, err
	}
	s := &scenarioRun{Driver: NewDriver(config, healthyTarget), ScenarioConfig: scenario, target: target, noisyGateways: map[*Tenant][]*client.Client{}}
	fmt.Fprintf(progress, "seed %d: creating %d tenants\n", s.config.Seed, config.Tenants)
	if err := s.preparePopulation(ctx, progress); err != nil {
		return nil, err
	}
	report := &ScenarioReport{Scenario: s.Scenario, Seed: s.config.Seed, PeakRate: s.PeakRate}
	if s.Scenario != "capacity" {
		if report, err = s.measureBlocks(ctx, progress); err != nil {
			return nil, err
		}
	}
	fmt.Fprintln(progress, "checking every request")
	if err := s.Verify(ctx, slices.Concat(s.population, s.neighbors, s.noisy)); err != nil {
		s.addViolation("the check did not finish: %v", err)
	}
	report.Violations = s.ListViolations()
	return report, nil
}

func (s *scenarioRun) measureBlocks(ctx context.Context, progress io.Writer) (*ScenarioReport, error) {
	if err := s.prepareActors(ctx); err != nil {
		return nil, err
	}
	ballast := make([]byte, scenarioBallastBytes)
	defer runtime.KeepAlive(ballast)
	s.prefaultHeap()
	start := time.Now()
	if s.config.StartAt != 0 {
		if start = time.Unix(s.config.StartAt, 0); time.Since(start) > s.Warmup/2 {
			return nil, fmt.Errorf("the setup ended %v after --start-at", time.Since(start).Round(time.Second))
		}
		retry.Sleep(ctx, time.Until(start))
	}
	s.schedule = newSchedule(start, &s.ScenarioConfig, s.config.Duration)
	fmt.Fprintf(progress, "calm at %.0f events/s with %d dashboards; %d pairs of blocks take %v\n", s.CalmRate, s.CalmDashboards, s.Pairs, s.end.Sub(s.start))
	observed, err := s.runBlocks(ctx)
	if err != nil {
		return nil, err
	}
	return s.buildReport(ctx, observed), nil
}

// prefaultHeap leaves the heap with free, resident memory for what the phases will allocate. Otherwise the connections of a noisy
// tenant cause enough page faults to saturate the driver for 300 ms, and the quiet tenants' replies wait inside it.
func (s *scenarioRun) prefaultHeap() {
	const bytesPerRequest, bytesPerConnection = 12 << 10, 128 << 10
	runtime.GC()
	requestCount := s.PeakRate / float64(s.config.RequestEvents*s.config.DriverCount) * (s.Warmup + 2*s.config.Duration*time.Duration(s.Pairs)).Seconds()
	memory := make([]byte, min(int(requestCount)*bytesPerRequest+2*s.SpikeInFlight*bytesPerConnection, maxPrefaultBytes))
	tuning.UseHugePages(memory)
	for offset := 0; offset < len(memory); offset += os.Getpagesize() {
		memory[offset] = 1
	}
	runtime.GC()
}

// preparePopulation creates the quiet tenants, and sets the defaults that follow the peak.
func (s *scenarioRun) preparePopulation(ctx context.Context, progress io.Writer) (err error) {
	if s.population, err = s.CreateTenants(ctx, "t", s.config.Tenants, nil); err != nil {
		return err
	}
	if err := s.target.waitForDocumentKeys(ctx, progress); err != nil {
		return err
	}
	s.pool = s.NewBodyPool(s.NewIngestLoad(nil).BodyFormat, min(poolEventCount/s.config.RequestEvents+1, 20_000), time.Minute)
	if s.PeakRate == 0 {
		s.PeakRate = s.measurePeak(ctx)
		fmt.Fprintf(progress, "the peak is %.0f events/s\n", s.PeakRate)
	}
	s.CalmRate = cmp.Or(s.CalmRate, calmFraction*s.PeakRate)
	s.setDashboardCount(s.PeakRate)
	s.Quota = cmp.Or(s.Quota, s.PeakRate/10)
	s.ScanEvents = cmp.Or(s.ScanEvents, int(10*s.PeakRate))
	return nil
}

func (s *scenarioRun) prepareActors(ctx context.Context) error {
	if s.Scenario == "two-tenants" {
		s.population = s.population[:1]
	}
	// Only the capacity may limit a quiet tenant, also at eight times its calm rate.
	if err := forEachTenant(ctx, s.population[:min(largestCount, len(s.population))], adminConcurrency, func(ctx context.Context, t *Tenant) error {
		_, err := s.admin.PutTenant(ctx, t.ID, s.addDefaultLimits(map[string]any{"ingest_events_per_second": int64(4 * s.PeakRate)}))
		return err
	}); err != nil {
		return err
	}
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
	for _, duration := range []time.Duration{refreshInterval / 4, s.PeakDuration} {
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
	lag := max(estimate.Freshness.Max-maxUsualFreshness, 0) / 1e3
	return float64(estimate.AcknowledgedEvents) / (s.PeakDuration.Seconds() + lag)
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
	load.Concurrency, load.IsOverload, load.Gateways = concurrency, true, slices.Clone(s.noisyGateways[t])
	return load
}

// divideCount returns this driver's part of a total.
func (s *scenarioRun) divideCount(total int) int {
	return (total + s.config.DriverCount - 1) / s.config.DriverCount
}

// createNoisyTenant creates a tenant whose latency is not judged.
func (s *scenarioRun) createNoisyTenant(ctx context.Context, limits map[string]any) (*Tenant, error) {
	tenants, err := s.CreateTenants(ctx, fmt.Sprintf("noisy%d-", len(s.noisy)), 1, limits)
	s.noisy, s.noisyGateways[tenants[0]] = append(s.noisy, tenants[0]), s.newGatewayClients(max(connectionsPerGateway, s.SpikeInFlight))
	return tenants[0], err
}

// selectNeighbors moves the small tenants that share most with the first noisy tenant from the population to the neighbors.
func (s *scenarioRun) selectNeighbors(ctx context.Context) error {
	if len(s.noisy) == 0 || len(s.population) <= neighborCount+largestCount {
		return nil
	}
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

// runBlocks runs the quiet load throughout, and the actors and the faults in the noisy blocks.
func (s *scenarioRun) runBlocks(ctx context.Context) (*observations, error) {
	var group sync.WaitGroup
	neighborRate := 0.0
	if len(s.neighbors) > 0 {
		neighborRate = min(float64(neighborRequestRate*s.config.RequestEvents*s.config.DriverCount), s.CalmRate/4)
		neighborLoad := s.newPooledLoad(s.neighbors, neighborRate)
		neighborLoad.Pool, neighborLoad.ProbeRate = nil, neighborProbes/float64(s.config.DriverCount)
		group.Go(func() { s.RunIngest(ctx, neighborLoad, s.end) })
		group.Go(func() { s.RunDashboards(ctx, s.neighbors, s.divideCount(neighborDashboards), s.end) })
	}
	load := s.newPooledLoad(s.population, s.CalmRate-neighborRate)
	load.Concurrency = openLoopConcurrency
	if calmRate, start := load.GetRate(0), time.Now(); s.populationFactor > 0 {
		// In one pool, the delayed refusals of the largest tenants would hold every connection, and the others would wait in the driver.
		load.Agents, load.LargestGateways = s.Agents, s.newGatewayClients(connectionsPerGateway)
		load.GetRate = func(elapsed time.Duration) float64 {
			return calmRate * (1 + (s.populationFactor-1)*s.getNoiseLevel(start.Add(elapsed)))
		}
	}
	observed := &observations{}
	var faultErr, cpuErr error
	group.Go(func() { s.RunIngest(ctx, load, s.end) })
	group.Go(func() {
		s.RunDashboards(ctx, s.population, s.divideCount(min(s.CalmDashboards, len(s.population))), s.end)
	})
	group.Go(func() { observed.points = s.pollCluster(ctx) })
	group.Go(func() { observed.cpu, cpuErr = s.readBlockCPU(ctx) })
	group.Go(func() { faultErr = s.injectFaults(ctx) })
	for _, block := range s.noisyBlocks {
		retry.Sleep(ctx, time.Until(block.start))
		for _, a := range s.actors {
			group.Go(func() { a.runBlock(ctx, block) })
		}
	}
	group.Wait()
	return observed, errors.Join(faultErr, cpuErr, ctx.Err())
}

func (s *scenarioRun) hasFault() bool { return len(s.Kill)+len(s.Freeze) > 0 }

// injectFaults kills and freezes nodes once the noise is at its full rate.
func (s *scenarioRun) injectFaults(ctx context.Context) error {
	if !s.hasFault() || !retry.Sleep(ctx, time.Until(s.noisyBlocks[0].start.Add(s.getRampTime()))) {
		return nil
	}
	return errors.Join(s.target.signalNodes(s.Kill, syscall.SIGKILL), s.target.pauseNodes(ctx, s.Freeze, s.noisyBlocks[0].end))
}
