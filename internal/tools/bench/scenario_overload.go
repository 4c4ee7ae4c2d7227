package bench

import (
	"context"
	"slices"
	"time"
)

const (
	// minGoodputPercentage of the peak is a gate up to twice the peak, and targetGoodputPercentage a target.
	minGoodputPercentage, targetGoodputPercentage = 85, 95
	// minFourfoldGoodputPercentage is the gate at four times the peak, where minGoodputPercentage is the target.
	minFourfoldGoodputPercentage = 65
	maxRecoverySeconds           = 10
)

// computeFairShare returns the most that any tenant gets in a max-min fair division of capacity among demands.
func computeFairShare(demands []float64, capacity float64) (share float64) {
	for index, demand := range slices.Sorted(slices.Values(demands)) {
		share = min(demand, capacity/float64(len(demands)-index))
		capacity -= share
	}
	return share
}

// splitByFairShare divides the population by whether a tenant offered at most fraction of the fair share at the full noisy load.
func (s *scenarioRun) splitByFairShare(fraction float64) (under, over []*Tenant) {
	demands, blocks := make([]float64, len(s.population)), s.listSettledBlocks()
	for index := range s.population {
		requestCount := s.summarizeBlocks(s.population[index:index+1], blocks).Ingest.Count
		demands[index] = float64(requestCount*s.config.RequestEvents) / (float64(s.Pairs) * blocks[0].end.Sub(blocks[0].start).Seconds())
	}
	fairShare := computeFairShare(demands, min(s.PeakRate/float64(s.config.DriverCount), s.measureGoodput()))
	for index, t := range s.population {
		if demands[index] <= fraction*fairShare {
			under = append(under, t)
		} else {
			over = append(over, t)
		}
	}
	return under, over
}

// measureGoodput returns this driver's acknowledged events per second at the full noisy load.
func (s *scenarioRun) measureGoodput() float64 {
	return s.summarizeBlocks(slices.Concat(s.population, s.neighbors, s.noisy), s.listSettledBlocks()).EventsPerSecond
}

func (s *scenarioRun) checkGoodput(minPercentage float64) Check {
	return newMinCheck("goodput, % of the peak", 100*s.measureGoodput()*float64(s.config.DriverCount)/s.PeakRate, minPercentage)
}

// checkRecovery measures the longest time from the end of a noisy block to a second whose ingest p99 is normal.
func (s *scenarioRun) checkRecovery() Check {
	limit, longestSeconds := computeSlowdownLimit(s.Summarize(s.population, s.calmBlocks[0].start, s.calmBlocks[0].end).Ingest.P99), 0.0
	for _, block := range s.noisyBlocks {
		at := block.end
		for at.Before(s.end) && s.Summarize(s.population, at, at.Add(time.Second)).Ingest.P99 > limit {
			at = at.Add(time.Second)
		}
		longestSeconds = max(longestSeconds, at.Sub(block.end).Seconds())
	}
	return newMaxCheck("normal again after, s", longestSeconds, maxRecoverySeconds)
}

// reconnectStorm is the agents of all tenants after a network outage: each opens a connection at the same moment, and sends
// the request that it has buffered.
type reconnectStorm struct{ *scenarioRun }

func (*reconnectStorm) prepare(context.Context) error { return nil }

func (r *reconnectStorm) runBlock(ctx context.Context, block period) {
	load := r.newPooledLoad(r.population, 0)
	load.Gateways, load.IsUniform, load.ProbeRate = r.newGatewayClients(r.StormConnections), true, 0
	load.Concurrency, load.MaxRequests = r.divideCount(r.StormConnections), r.divideCount(r.StormConnections)
	r.RunIngest(ctx, load, block.end)
	for _, gateway := range load.Gateways {
		gateway.CloseIdleConnections()
	}
}

func (r *reconnectStorm) check(context.Context) []Check {
	return []Check{newMaxCheck("requests that were never accepted", float64(r.summarizeBlocks(r.population, r.noisyBlocks).Ingest.FailureCount), 0).markAsGate()}
}
