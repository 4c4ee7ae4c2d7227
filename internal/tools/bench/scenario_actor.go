package bench

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"sync"
	"time"
)

const (
	spikeGrowth, minSpikeFirstTryPercentage = 150, 95
	// shareTolerance applies to quotas and to weights.
	shareTolerance = 0.1
	// In the scenario many-scans, each of manyScannerCount tenants keeps scansPerTenant queries in flight.
	manyScannerCount, scansPerTenant = 200, 4
)

// actor is what differs between the noisy blocks and the calm ones.
type actor interface {
	// prepare creates the tenants and their data.
	prepare(ctx context.Context) error
	// runBlock is called at the start of each noisy block, and returns when its last request has ended.
	runBlock(ctx context.Context, block period)
	// check judges the actor's own gates and targets after the last block.
	check(ctx context.Context) []Check
}

func (s *scenarioRun) listActors() (actors []actor) {
	// peakFraction is the default of --spike-rate, and share the tenant's part of that, of --quota and of --spike-in-flight.
	newSpike := func(peakFraction, share float64, isOverQuota bool) actor {
		return &spike{scenarioRun: s, rate: share * cmp.Or(s.SpikeRate, peakFraction*s.PeakRate), share: share, isOverQuota: isOverQuota}
	}
	newScanner := func(share float64, scanCount int) *scanner {
		return &scanner{scenarioRun: s, share: share, scanCount: scanCount, weight: 1}
	}
	switch s.Scenario {
	case "in-quota", "two-tenants":
		return []actor{newSpike(0.4, 1, false)}
	case "over-capacity":
		return []actor{newSpike(1.5, 1, false)}
	case "over-quota":
		return []actor{newSpike(1, 1, true)}
	case "overload-2x":
		s.populationFactor = 2 * s.PeakRate / s.CalmRate
	case "overload-4x":
		s.populationFactor = 4 * s.PeakRate / s.CalmRate
	case "reconnect-storm":
		return []actor{&reconnectStorm{s}}
	case "scan":
		return []actor{newScanner(1, s.Scans)}
	case "many-scans":
		var all scanners
		for range manyScannerCount {
			all = append(all, newScanner(1./manyScannerCount, scansPerTenant))
		}
		return []actor{all}
	case "awkward":
		return []actor{&awkwardSender{scenarioRun: s}}
	case "many-noisy":
		for range 3 {
			actors = append(actors, newSpike(1, 1./3, false), newSpike(1, 1./4, true), newScanner(1./3, s.Scans/3))
		}
		return append(actors, newSpike(1, 1./4, true))
	case "ingest-weights", "query-weights":
		return []actor{&competition{scenarioRun: s, isQuery: s.Scenario == "query-weights"}}
	}
	return actors
}

func (s *scenarioRun) getRampTime() time.Duration { return min(s.Ramp, s.config.Duration/2) }

// getNoiseLevel returns 0 outside the noisy blocks, and inside one a value that rises to 1 during the ramp.
func (s *scenarioRun) getNoiseLevel(at time.Time) float64 {
	for _, block := range s.noisyBlocks {
		if block.containsTime(at) {
			return min(float64(at.Sub(block.start)+1)/float64(s.getRampTime()+1), 1)
		}
	}
	return 0
}

// listSettledBlocks returns the parts of the noisy blocks that follow the ramp.
func (s *scenarioRun) listSettledBlocks() (blocks []period) {
	for _, block := range s.noisyBlocks {
		blocks = append(blocks, period{block.start.Add(s.getRampTime()), block.end})
	}
	return blocks
}

// spike is a tenant that grows by spikeGrowth during the ramp, and stays there until the end of the block.
type spike struct {
	*scenarioRun
	// rate is the events per second after the ramp, over all drivers.
	rate, share float64
	isOverQuota bool
	tenant      *Tenant
}

func (p *spike) prepare(ctx context.Context) (err error) {
	quota := 2 * p.rate
	if p.isOverQuota {
		quota = p.Quota * p.share
	}
	p.tenant, err = p.createNoisyTenant(ctx, map[string]any{"ingest_events_per_second": int64(quota)})
	return err
}

func (p *spike) getOfferedRate(at time.Time) float64 {
	return p.rate / float64(p.config.DriverCount) * max(p.getNoiseLevel(at), 1./spikeGrowth)
}

func (p *spike) runBlock(ctx context.Context, block period) {
	load := p.newNoisyLoad(p.tenant, max(int(float64(p.SpikeInFlight)*p.share), 1))
	load.GetRate = func(elapsed time.Duration) float64 { return p.getOfferedRate(block.start.Add(elapsed)) }
	load.IgnoresRetryAfter = p.isOverQuota
	if !p.isOverQuota {
		load.Concurrency, load.Agents = openLoopConcurrency, p.Agents
	}
	if p.OneGateway {
		load.Gateways = load.Gateways[:1]
	}
	p.RunIngest(ctx, load, block.end)
}

func (p *spike) check(context.Context) (checks []Check) {
	tenants := []*Tenant{p.tenant}
	switch {
	case p.isOverQuota && p.config.DriverCount > 1:
		return nil // The quota applies to the sum of the drivers' timelines.
	case p.isOverQuota:
		rate := p.summarizeBlocks(tenants, p.listSettledBlocks()).EventsPerSecond
		return []Check{newMaxCheck("accepted rate differs from the quota, %", 100*math.Abs(rate/(p.Quota*p.share)-1), 100*shareTolerance)}
	case p.share < 1:
		return nil
	case p.CalmRate+p.rate > p.PeakRate:
		return []Check{p.checkGoodput(minGoodputPercentage).markAsGate()}
	}
	noisy := p.summarizeBlocks(tenants, p.noisyBlocks)
	checks = append(checks,
		newMinCheck("spike accepted at first try, %", p.tenant.computeFirstTryPercentage(), minSpikeFirstTryPercentage).markAsGate(),
		newMaxCheck("spike: ingest p99, ms", noisy.Ingest.P99, promisedIngest).markAsGate(),
		newMaxCheck("spike: ingest p99 over calm", noisy.Ingest.P99/max(p.summarizeBlocks(p.population, p.calmBlocks).Ingest.P99, 1), maxSlowdown))
	if !p.config.AllowStale {
		checks = append(checks, newMaxCheck("spike: freshness p99, ms", noisy.Freshness.P99, promisedFreshness.Seconds()*1e3))
	}
	return checks
}

// competitionWeights are the weights of the tenants of a competition.
var competitionWeights = []float64{1, 2, 4}

// competition is tenants of different weights that each ask for more than the whole cluster.
type competition struct {
	*scenarioRun
	isQuery  bool
	tenants  []*Tenant
	scanners []*scanner
}

func (c *competition) prepare(ctx context.Context) error {
	for _, weight := range competitionWeights {
		if c.isQuery {
			// One statement makes the number of answers a measure of work.
			s := &scanner{scenarioRun: c.scenarioRun, share: 1, scanCount: c.Scans, weight: weight, statementCount: 1}
			if err := s.prepare(ctx); err != nil {
				return err
			}
			c.scanners, c.tenants = append(c.scanners, s), append(c.tenants, s.tenant)
			continue
		}
		t, err := c.createNoisyTenant(ctx, map[string]any{"weight": weight, "ingest_events_per_second": int64(4 * c.PeakRate)})
		if err != nil {
			return err
		}
		c.tenants = append(c.tenants, t)
	}
	return nil
}

func (c *competition) runBlock(ctx context.Context, block period) {
	var group sync.WaitGroup
	defer group.Wait()
	for index, t := range c.tenants {
		if c.isQuery {
			group.Go(func() { c.scanners[index].runBlock(ctx, block) })
			continue
		}
		load := c.newNoisyLoad(t, c.SpikeInFlight/2+1)
		group.Go(func() { c.RunIngest(ctx, load, block.end) })
	}
}

func (c *competition) check(context.Context) (checks []Check) {
	amounts, totalAmount, totalWeight := make([]float64, len(c.tenants)), 0.0, 0.0
	for index, t := range c.tenants {
		for _, block := range c.listSettledBlocks() {
			if c.isQuery {
				amounts[index] += t.countFinishedQueries(block.start, block.end)
			} else {
				amounts[index] += c.Summarize([]*Tenant{t}, block.start, block.end).EventsPerSecond / float64(c.Pairs)
			}
		}
		totalAmount, totalWeight = totalAmount+amounts[index], totalWeight+competitionWeights[index]
	}
	for index, weight := range competitionWeights {
		deviation := amounts[index]/max(totalAmount, 1)/(weight/totalWeight) - 1
		checks = append(checks, newMaxCheck(fmt.Sprintf("share of weight %v (%.0f) differs from its due, %%", weight, amounts[index]), 100*math.Abs(deviation), 100*shareTolerance))
	}
	return checks
}
