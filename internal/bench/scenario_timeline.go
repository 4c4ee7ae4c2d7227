package bench

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/retry"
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
	// cpu is read at the start of the calm phase, and at the start and the end of the noisy phase.
	cpu [3][]CPUReading
}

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

// readPhaseCPU includes the driver as a role, since a saturated driver adds latency of its own. It reads nothing in a run with faults.
func (s *scenarioRun) readPhaseCPU(ctx context.Context) (readings [3][]CPUReading, err error) {
	for index, at := range []time.Time{s.calmStart, s.noisyStart, s.noisyEnd} {
		if s.hasFault() || !retry.Sleep(ctx, time.Until(at)) {
			break
		}
		if readings[index], err = s.target.ReadCPU(ctx); err != nil {
			break
		}
		var usage syscall.Rusage
		if err = syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
			break
		}
		readings[index] = append(readings[index], CPUReading{Role: "driver", Seconds: time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()})
	}
	return readings, err
}

// completeTimeline adds to points what follows from the ledger.
func (s *scenarioRun) completeTimeline(points []TimelinePoint) {
	quietTenants := slices.Concat(s.population, s.neighbors)
	_, isSpike := s.actors[0].(*spike)
	for index := range points {
		point, start := &points[index], s.start.Add(time.Duration(index)*time.Second)
		end := start.Add(time.Second)
		quiet, neighbors, noisy := s.Summarize(quietTenants, start, end), s.Summarize(s.neighbors, start, end), s.Summarize(s.noisy, start, end)
		point.UnixTime, point.Phase = start.Unix(), s.getPhase(start)
		point.QuietEvents, point.NoisyEvents = quiet.EventsPerSecond, noisy.EventsPerSecond
		point.QuietRefusals = quiet.countRefusals()
		point.QuietIngest, point.QuietPanels, point.NoisyFreshness = quiet.Ingest, quiet.Panels, noisy.Freshness
		point.NeighborIngest, point.NeighborPanels, point.NeighborFreshness = neighbors.Ingest, neighbors.Panels, neighbors.Freshness
		if isSpike {
			point.SpikeOffered = s.getOfferedRate(start.Add(time.Second/2)) / float64(s.config.DriverCount)
		}
		for _, t := range s.noisy {
			point.ScansFinished += t.countFinishedQueries(start, end)
		}
	}
}

func (s schedule) getPhase(at time.Time) string {
	switch {
	case at.Before(s.calmStart):
		return "warmup"
	case at.Before(s.noisyStart):
		return "calm"
	case at.Before(s.noisyEnd):
		return "noisy"
	}
	return "recovery"
}
