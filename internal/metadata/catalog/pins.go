package catalog

import (
	"math"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

const (
	// pinPeriodCount is the number of periods of commitHistory in which a pin holds, counting that of its arrival.
	pinPeriodCount = 3
	// maxPinnedAge bounds the memory and the replaced objects that a tail which never catches up can hold.
	maxPinnedAge = time.Hour
)

// commitPins holds the pins of recent tail calls. Each call of forgetCommits starts a period.
type commitPins struct {
	// periods holds each stream's oldest pinned snapshot, by the period in which the pin arrived, newest first.
	periods [pinPeriodCount]map[packmeta.Stream]int64
	// recentFloors has one snapshot for each period of the last maxPinnedAge. No pin reaches below minSnapshot, which precedes them.
	recentFloors []int64
	minSnapshot  int64
}

func (p *commitPins) startPeriod(floor int64) {
	copy(p.periods[1:], p.periods[:])
	p.periods[0] = nil
	if p.recentFloors = append(p.recentFloors, floor); len(p.recentFloors) > int(maxPinnedAge/commitHistory) {
		p.minSnapshot, p.recentFloors = p.recentFloors[0], p.recentFloors[1:]
	}
}

// getSnapshot returns the snapshot after which the commits of stream are pinned, or math.MaxInt64.
func (p *commitPins) getSnapshot(stream packmeta.Stream) int64 {
	oldest := int64(math.MaxInt64)
	for _, snapshots := range p.periods {
		if snapshot, exists := snapshots[stream]; exists {
			oldest = min(oldest, snapshot)
		}
	}
	return max(oldest, p.minSnapshot)
}

// PinCommits records pin. It cannot bring back commits that the index has forgotten.
func (x *Index) PinCommits(pin catalogclient.Pin) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.pins.periods[0] == nil {
		x.pins.periods[0] = map[packmeta.Stream]int64{}
	}
	if snapshot, exists := x.pins.periods[0][pin.Stream]; !exists || pin.AfterSnapshot < snapshot {
		x.pins.periods[0][pin.Stream] = pin.AfterSnapshot
	}
}

// GetOldestPinnedSnapshot returns the snapshot after which some stream's commits are pinned, or math.MaxInt64.
func (x *Index) GetOldestPinnedSnapshot() int64 {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	oldest := int64(math.MaxInt64)
	for _, snapshots := range x.pins.periods {
		for stream := range snapshots {
			oldest = min(oldest, x.pins.getSnapshot(stream))
		}
	}
	return oldest
}

// getCommitsFloorLocked returns the snapshot after which x.commits has every commit of stream.
func (x *Index) getCommitsFloorLocked(stream packmeta.Stream) int64 {
	if floor, isPinned := x.pinnedFloors[stream]; isPinned {
		return floor
	}
	return x.commitsFloor
}
