package controller

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/queue"
)

const (
	partitionStatusTimeout     = time.Second
	partitionStatusConcurrency = 64
	maxEndSampleCount          = 64
)

// endSample states that a partition had the records before offset at time.
type endSample struct {
	offset uint64
	time   time.Time
}

// endSamples dates the records of one partition that are not trimmed. Offsets and times increase. Dropping a sample other
// than the first only lowers later ages.
type endSamples []endSample

// add returns the samples after status, which was read before now.
func (s endSamples) add(status queue.Status, now time.Time) endSamples {
	s = slices.DeleteFunc(s, func(sample endSample) bool { return sample.offset <= status.Trimmed.Offset })
	if status.End.Offset <= status.Trimmed.Offset || len(s) > 0 && status.End.Offset <= s[len(s)-1].offset {
		return s
	}
	if len(s) == maxEndSampleCount {
		for index := range len(s) / 2 {
			s[index] = s[2*index]
		}
		s = s[:len(s)/2]
	}
	return append(s, endSample{offset: status.End.Offset, time: now})
}

// backlogMonitor measures the age of each data partition's backlog on the controller's monotonic clock. A size cannot distinguish
// a busy partition from one that is stuck.
type backlogMonitor struct {
	// samples belongs to the sweep.
	samples map[uint32]endSamples
	ages    atomic.Pointer[map[uint32]time.Duration]
}

func (m *backlogMonitor) getAges() map[uint32]time.Duration {
	if ages := m.ages.Load(); ages != nil {
		return *ages
	}
	return nil
}

// sampleBacklog reads the status of every partition. One that does not answer keeps its samples, so its backlog ages.
func (t *term) sampleBacklog(ctx context.Context) error {
	partitions := t.Views.GetView().Partitions
	updated := make([]endSamples, len(partitions))
	var unavailableCount atomic.Int64
	var calls errgroup.Group
	calls.SetLimit(partitionStatusConcurrency)
	for index := range partitions {
		partition := &partitions[index]
		updated[index] = t.backlog.samples[partition.ID]
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, partitionStatusTimeout)
			defer cancel()
			if status, err := t.Queue.Status(ctx, partition.ID); err != nil {
				unavailableCount.Add(1)
			} else if partition.Kind != clusterview.PartitionClaims {
				updated[index] = updated[index].add(status, time.Now())
			}
			return nil
		})
	}
	_ = calls.Wait() // No call returns an error.
	samples, ages, maxAge := map[uint32]endSamples{}, map[uint32]time.Duration{}, time.Duration(0)
	for index, remaining := range updated {
		if id := partitions[index].ID; len(remaining) > 0 {
			samples[id], ages[id] = remaining, time.Since(remaining[0].time)
			maxAge = max(maxAge, ages[id])
		}
	}
	t.backlog.samples = samples
	t.backlog.ages.Store(&ages)
	t.metrics.backlogAge.Set(maxAge.Seconds())
	t.metrics.unavailablePartitions.Set(float64(unavailableCount.Load()))
	return nil
}
