package partitions

import (
	"maps"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/queue"
)

const (
	// stallTimeout is how long a record may stay uncommitted while its partition's backlog does not shrink, before the partition is moved.
	// Its writer can hold a lease and still lack CPU, or be cut off from the queue, the deduplicators or the object store.
	stallTimeout = 10 * time.Second
	// suspicionPeriod is how long a writer gets no partitions after one of its own stalled.
	suspicionPeriod = time.Minute
)

// loads is what the surveys have measured.
type loads struct {
	partitions map[uint32]partitionLoad
	// suspects maps writers to the last time that one of their partitions was stalled.
	suspects map[string]time.Time
}

type partitionLoad struct {
	bytesPerSecond float64
	// stalledOwnerEpoch is the epoch in which the partition is stalled, or 0.
	stalledOwnerEpoch uint64

	ownerEpoch, endOffset uint64
	meanRecordSize        float64
	// lastProgress is replaced by the current backlog once the writer has committed all of it, or the current one is smaller.
	lastProgress backlog
}

// backlog is the uncommitted records of a partition at one time.
type backlog struct {
	time        time.Time
	endOffset   uint64
	recordCount int64
}

// loadTracker turns successive surveys into loads. A published value is never modified.
type loadTracker struct {
	mutex      sync.Mutex
	lastUpdate time.Time
	current    loads
}

func (t *loadTracker) update(view *clusterview.View, statuses map[uint32]queue.Status, committed map[uint32]clusterview.Position, now time.Time) {
	const smoothing = 0.5
	t.mutex.Lock()
	defer t.mutex.Unlock()
	next := loads{partitions: make(map[uint32]partitionLoad, len(statuses)), suspects: map[string]time.Time{}}
	maps.Copy(next.suspects, t.current.suspects)
	maps.DeleteFunc(next.suspects, func(_ string, lastStall time.Time) bool { return now.Sub(lastStall) > suspicionPeriod })
	// A gap between surveys means that the metastore was unavailable, which is no writer's fault.
	isContinuous := now.Sub(t.lastUpdate) < 2*surveyInterval
	for _, partition := range view.Partitions {
		status, hasAnswered := statuses[partition.ID]
		if !hasAnswered || partition.Kind == clusterview.PartitionClaims {
			continue
		}
		previous, isKnown := t.current.partitions[partition.ID]
		load := previous
		load.ownerEpoch, load.endOffset, load.stalledOwnerEpoch = partition.OwnerEpoch, status.End.Offset, 0
		if recordCount := status.End.Offset - status.Trimmed.Offset; recordCount > 0 {
			load.meanRecordSize = float64(status.BacklogBytes) / float64(recordCount)
		}
		if isKnown && load.endOffset >= previous.endOffset {
			rate := float64(load.endOffset-previous.endOffset) * load.meanRecordSize / now.Sub(t.lastUpdate).Seconds()
			load.bytesPerSecond += smoothing * (rate - load.bytesPerSecond)
		}
		committedOffset := committed[partition.ID].Offset
		current := backlog{now, load.endOffset, int64(load.endOffset - committedOffset)}
		hasProgressed := committedOffset >= load.lastProgress.endOffset || current.recordCount < load.lastProgress.recordCount
		if !isContinuous || load.ownerEpoch != previous.ownerEpoch || hasProgressed {
			load.lastProgress = current
		} else if now.Sub(load.lastProgress.time) >= stallTimeout {
			load.stalledOwnerEpoch, next.suspects[partition.Owner] = partition.OwnerEpoch, now
		}
		next.partitions[partition.ID] = load
	}
	t.current, t.lastUpdate = next, now
}

// clearSuspects ends the suspicion of the named writers.
func (t *loadTracker) clearSuspects(names []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.current.suspects = maps.Clone(t.current.suspects)
	for _, name := range names {
		delete(t.current.suspects, name)
	}
}

func (t *loadTracker) getLoads() loads {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.current
}
