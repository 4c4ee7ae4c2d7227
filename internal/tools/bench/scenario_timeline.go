package bench

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/platform/retry"
)

// TimelinePoint describes one second of a scenario. Rates and latencies are this driver's, partitions the cluster's.
type TimelinePoint struct {
	UnixTime int64  `json:"unix_time"`
	Phase    string `json:"phase"`
	// QuietEvents and NoisyEvents count the events acknowledged in this second.
	QuietEvents float64 `json:"quiet_events"`
	NoisyEvents float64 `json:"noisy_events"`
	// SpikeOffered is the events per second that the spike's schedule asks for.
	SpikeOffered   float64 `json:"spike_offered"`
	NoisyThrottles int64   `json:"noisy_throttles"`
	// QuietRefusals counts the attempts of quiet tenants that got 429 or failed.
	QuietRefusals int     `json:"quiet_refusals"`
	ScansFinished float64 `json:"scans_finished"`
	// The distributions are of the operations that were scheduled in this second.
	QuietIngest       Distribution `json:"quiet_ingest"`
	QuietPanels       Distribution `json:"quiet_panels"`
	NeighborIngest    Distribution `json:"neighbor_ingest"`
	NeighborPanels    Distribution `json:"neighbor_panels"`
	NeighborFreshness Distribution `json:"neighbor_freshness"`
	NoisyFreshness    Distribution `json:"noisy_freshness"`

	// NoisyOverflowPartitions counts the partitions that are reserved for noisy tenants, and NoisyLagBytes their backlog.
	NoisyOverflowPartitions int   `json:"noisy_overflow_partitions"`
	NoisyLagBytes           int64 `json:"noisy_lag_bytes"`
	SharedLagBytes          int64 `json:"shared_lag_bytes"`
}

// observations is what a run reads from the cluster while the load runs.
type observations struct {
	points []TimelinePoint
	cpu    []pairCPU
}

// pairCPU is read at the start of a calm block, and at the start and the end of the noisy one.
type pairCPU [3][]CPUReading

// pollCluster returns a point for each second with the fields that cannot be computed afterwards.
func (s *scenarioRun) pollCluster(ctx context.Context) []TimelinePoint {
	points := make([]TimelinePoint, max(s.end.Sub(s.start)/time.Second, 1))
	var group sync.WaitGroup
	defer group.Wait()
	var previousThrottles int64
	for index := range points {
		if !retry.Sleep(ctx, time.Until(s.start.Add(time.Duration(index+1)*time.Second))) {
			break
		}
		var throttles int64
		for _, t := range s.noisy {
			throttles += t.throttleCount.Load()
		}
		points[index].NoisyThrottles, previousThrottles = throttles-previousThrottles, throttles
		if s.config.DriverIndex == 0 {
			group.Go(func() { s.readPartitions(ctx, &points[index]) })
		}
	}
	return points
}

// readPartitions leaves point unchanged if the gateway does not answer.
func (s *scenarioRun) readPartitions(ctx context.Context, point *TimelinePoint) {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	var status api.ClusterStatus
	_ = s.admin.CallJSON(ctx, http.MethodGet, "/admin/v1/status?tenants=false", nil, &status)
	for _, partition := range status.Partitions {
		if partition.Kind == "shared" {
			point.SharedLagBytes += partition.LagBytes
		} else if slices.ContainsFunc(s.noisy, func(t *Tenant) bool { return t.ID == partition.ReservedFor }) {
			point.NoisyOverflowPartitions++
			point.NoisyLagBytes += partition.LagBytes
		}
	}
}

// readBlockCPU includes the driver as a role, since a saturated driver adds latency of its own. It reads nothing in a run with faults.
func (s *scenarioRun) readBlockCPU(ctx context.Context) ([]pairCPU, error) {
	if s.hasFault() {
		return nil, nil
	}
	pairs := make([]pairCPU, s.Pairs)
	for pairIndex, noisy := range s.noisyBlocks {
		for index, at := range []time.Time{s.calmBlocks[pairIndex].start, noisy.start, noisy.end} {
			retry.Sleep(ctx, time.Until(at))
			var usage syscall.Rusage
			readings, err := s.target.ReadCPU(ctx)
			if err = errors.Join(err, syscall.Getrusage(syscall.RUSAGE_SELF, &usage)); err != nil {
				return nil, err
			}
			readings = append(readings, CPUReading{Role: "driver", Seconds: time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()})
			pairs[pairIndex][index] = readings
		}
	}
	return pairs, nil
}

// completeTimeline adds to points what follows from the ledger.
func (s *scenarioRun) completeTimeline(points []TimelinePoint) {
	quietTenants, noisyTenants := slices.Concat(s.population, s.neighbors), s.noisy
	if s.populationFactor > 0 {
		quietTenants, noisyTenants = s.splitByFairShare(1)
	}
	for index := range points {
		point, start := &points[index], s.start.Add(time.Duration(index)*time.Second)
		end := start.Add(time.Second)
		quiet, neighbors, noisy := s.Summarize(quietTenants, start, end), s.Summarize(s.neighbors, start, end), s.Summarize(noisyTenants, start, end)
		point.UnixTime, point.Phase = start.Unix(), s.getPhase(start)
		point.QuietEvents, point.NoisyEvents = quiet.EventsPerSecond, noisy.EventsPerSecond
		point.QuietRefusals = quiet.countRefusals()
		point.QuietIngest, point.QuietPanels, point.NoisyFreshness = quiet.Ingest, quiet.Panels, noisy.Freshness
		point.NeighborIngest, point.NeighborPanels, point.NeighborFreshness = neighbors.Ingest, neighbors.Panels, neighbors.Freshness
		for _, a := range s.actors {
			if p, isSpike := a.(*spike); isSpike && point.Phase == phaseNoisy {
				point.SpikeOffered += p.getOfferedRate(start.Add(time.Second / 2))
			}
		}
		for _, t := range s.noisy {
			point.ScansFinished += t.countFinishedQueries(start, end)
		}
	}
}
