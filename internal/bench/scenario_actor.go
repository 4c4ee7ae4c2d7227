package bench

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/retry"
)

const (
	spikeGrowth = 150
	// spikeRecovery is long enough for the release of overflow partitions.
	spikeRecovery = 35 * time.Second
	// capacityMargin is the fraction of the peak up to which the cluster is taken to have capacity.
	capacityMargin = 0.9
	// shareTolerance applies to quotas and to weights.
	shareTolerance = 0.1
	// settleTime follows the ramp, so that a measured rate excludes the burst.
	settleTime = 2 * time.Second
)

// actor is the behavior of one or more noisy tenants.
type actor interface {
	// prepare creates the tenants and their data.
	prepare(ctx context.Context) error
	// run is called at the start of the warm-up, and returns when the actor's last request has ended.
	run(ctx context.Context)
	// check judges the actor's own targets after the last phase.
	check(ctx context.Context, timeline []TimelinePoint) []Check
}

func (s *scenarioRun) listActors() []actor {
	overQuota := func(share float64) actor { return &spike{scenarioRun: s, share: share, isOverQuota: true} }
	inQuota := func(share float64) actor { return &spike{scenarioRun: s, share: share} }
	scan := func(share float64) actor { return &scanner{scenarioRun: s, share: share, weight: 1} }
	switch s.Scenario {
	case "over-quota":
		return []actor{overQuota(1)}
	case "in-quota":
		s.Recovery = cmp.Or(s.Recovery, spikeRecovery)
		return []actor{inQuota(1)}
	case "scan":
		return []actor{scan(1)}
	case "awkward":
		return []actor{&awkwardSender{scenarioRun: s}}
	case "many-noisy":
		return []actor{
			inQuota(1. / 3), inQuota(1. / 3), inQuota(1. / 3),
			overQuota(1. / 4), overQuota(1. / 4), overQuota(1. / 4), overQuota(1. / 4),
			scan(1. / 3), scan(1. / 3), scan(1. / 3),
		}
	case "query-weights":
		return []actor{&competition{scenarioRun: s, isQuery: true}}
	default:
		return []actor{&competition{scenarioRun: s}}
	}
}

func (s *scenarioRun) getRampEnd() time.Time {
	return s.noisyStart.Add(min(s.Ramp, s.config.Duration/2))
}

// spike is a tenant that grows by spikeGrowth during the ramp, stays there, and falls back at the end of the noisy phase.
type spike struct {
	*scenarioRun
	// share is the tenant's part of SpikeRate, Quota and SpikeInFlight.
	share       float64
	isOverQuota bool
	tenant      *Tenant
}

func (p *spike) prepare(ctx context.Context) (err error) {
	quota := 2 * p.SpikeRate
	if p.isOverQuota {
		quota = p.Quota
	}
	p.tenant, err = p.createNoisyTenant(ctx, map[string]any{"ingest_events_per_second": int64(quota * p.share)})
	return err
}

// getOfferedRate returns the events per second that all spikes of one kind offer at a time, over all drivers.
func (s *scenarioRun) getOfferedRate(at time.Time) float64 {
	if !at.Before(s.noisyEnd) {
		return s.SpikeRate / spikeGrowth
	}
	return s.SpikeRate * min(max(at.Sub(s.noisyStart).Seconds()/s.getRampEnd().Sub(s.noisyStart).Seconds(), 1./spikeGrowth), 1)
}

func (p *spike) run(ctx context.Context) {
	for _, end := range []time.Time{p.noisyEnd, p.end} {
		start, load := time.Now(), p.newNoisyLoad(p.tenant, max(int(float64(p.SpikeInFlight)*p.share), 1))
		load.GetRate = func(elapsed time.Duration) float64 {
			return p.getOfferedRate(start.Add(elapsed)) * p.share / float64(p.config.DriverCount)
		}
		load.IgnoresRetryAfter = p.isOverQuota
		if p.OneGateway {
			load.Gateways = load.Gateways[:1]
		}
		p.RunIngest(ctx, load, end)
	}
}

func (p *spike) check(_ context.Context, timeline []TimelinePoint) (checks []Check) {
	tenants := []*Tenant{p.tenant}
	if p.isOverQuota {
		if p.config.DriverCount > 1 {
			return nil // The quota applies to the sum of the drivers' timelines.
		}
		rate := p.Summarize(tenants, p.getRampEnd().Add(settleTime), p.noisyEnd).EventsPerSecond
		return []Check{newMaxCheck("accepted rate differs from the quota, %", 100*math.Abs(rate/(p.Quota*p.share)-1), 100*shareTolerance)}
	}

	firstTryCount, count := 0, 0
	for _, r := range p.tenant.ListRequests() {
		if at := processStart.Add(r.scheduled); at.After(p.noisyStart) && at.Before(p.noisyEnd) && p.CalmRate+p.getOfferedRate(at) <= capacityMargin*p.PeakRate {
			if count++; r.Outcome == Acknowledged && r.throttleCount+r.failureCount == 0 {
				firstTryCount++
			}
		}
	}
	checks = append(checks, newMinCheck("spike accepted at first try below the peak, %", 100*float64(firstTryCount)/float64(max(count, 1)), 99))
	if p.config.AllowStale {
		return checks
	}
	checks = append(checks, newMaxCheck("spike freshness p99, ms", p.Summarize(tenants, p.noisyStart, p.noisyEnd).Freshness.P99, promisedFreshness.Seconds()*1e3))
	// Only the first driver reads the partitions.
	if p.share < 1 || p.config.DriverIndex > 0 {
		return checks
	}
	growthTime := p.config.Duration
	for index, point := range timeline {
		if elapsed := p.start.Add(time.Duration(index+1) * time.Second).Sub(p.noisyStart); point.NoisyOverflowPartitions > 0 && elapsed > 0 {
			growthTime = min(growthTime, elapsed)
		}
	}
	checks = append(checks, newMaxCheck("shard grows after, s", growthTime.Seconds(), 10))
	if p.Recovery < spikeRecovery {
		return checks
	}
	before, after := timeline[max(int(p.noisyStart.Sub(p.start).Seconds())-1, 0)], timeline[len(timeline)-1]
	return append(checks, newMaxCheck("overflow partitions at the end", float64(after.NoisyOverflowPartitions), float64(before.NoisyOverflowPartitions)))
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
			s := &scanner{scenarioRun: c.scenarioRun, share: 1, weight: weight, statementCount: 1}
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

func (c *competition) run(ctx context.Context) {
	retry.Sleep(ctx, time.Until(c.noisyStart))
	var group sync.WaitGroup
	defer group.Wait()
	for index, t := range c.tenants {
		if c.isQuery {
			group.Go(func() { c.scanners[index].run(ctx) })
			continue
		}
		load := c.newNoisyLoad(t, c.SpikeInFlight/2+1)
		group.Go(func() { c.RunIngest(ctx, load, c.noisyEnd) })
	}
}

func (c *competition) check(context.Context, []TimelinePoint) (checks []Check) {
	amounts, totalAmount, totalWeight := make([]float64, len(c.tenants)), 0.0, 0.0
	for index, t := range c.tenants {
		if c.isQuery {
			amounts[index] = t.countFinishedQueries(c.noisyStart.Add(settleTime), c.noisyEnd)
		} else {
			amounts[index] = c.Summarize([]*Tenant{t}, c.noisyStart.Add(settleTime), c.noisyEnd).EventsPerSecond
		}
		totalAmount, totalWeight = totalAmount+amounts[index], totalWeight+competitionWeights[index]
	}
	for index, weight := range competitionWeights {
		deviation := amounts[index]/max(totalAmount, 1)/(weight/totalWeight) - 1
		checks = append(checks, newMaxCheck(fmt.Sprintf("share of weight %v (%.0f) differs from its due, %%", weight, amounts[index]), 100*math.Abs(deviation), 100*shareTolerance))
	}
	return checks
}
