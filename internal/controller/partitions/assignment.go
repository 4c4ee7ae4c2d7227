package partitions

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/ingest/writer/writerclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
)

const (
	// idleLoad is the bytes per second that an idle partition counts for, so that idle ones spread too.
	idleLoad = 200e3
	// imbalanceRatio is how far above the mean a writer's load may be. A move restarts two writers' cycles.
	imbalanceRatio = 1.25
	// maxMoveFraction is the largest part of the difference between two writers that one move may transfer.
	maxMoveFraction = 0.75
)

func (c *controller) assignOwners(ctx context.Context, view *clusterview.View) (time.Duration, error) {
	return time.Second, c.updatePartitions(ctx, planAssignment(view, c.loads.getLoads()))
}

type writerLoad struct {
	clusterview.Node
	load       float64
	partitions []clusterview.Partition
}

// planAssignment returns the data partitions whose owner must change: those
// without an available owner, the stalled ones, and those that move from an overloaded writer.
func planAssignment(view *clusterview.View, measured loads) (changed []clusterview.Partition) {
	var writers []*writerLoad
	writersByName := map[string]*writerLoad{}
	for _, n := range listAvailableNodes(view, writerclient.Role) {
		writersByName[n.Name] = &writerLoad{Node: n}
		writers = append(writers, writersByName[n.Name])
	}
	if len(writers) == 0 {
		return nil
	}
	targets := slices.DeleteFunc(slices.Clone(writers), func(w *writerLoad) bool { return !measured.suspects[w.Name].IsZero() })
	// If most of the writers stall, the cause is elsewhere, and moves would only overload the others.
	isStallLocal := 2*len(targets) >= len(writers)
	if !isStallLocal {
		targets = writers
	}
	getLoad := func(partition clusterview.Partition) float64 {
		return idleLoad + measured.partitions[partition.ID].bytesPerSecond
	}
	compareLoads := func(a, b *writerLoad) int { return cmp.Compare(a.load, b.load) }
	assign := func(w *writerLoad, partition clusterview.Partition) {
		w.partitions, w.load = append(w.partitions, partition), w.load+getLoad(partition)
	}

	var orphans []clusterview.Partition
	totalLoad := 0.0
	for _, partition := range view.Partitions {
		if partition.Kind == clusterview.PartitionClaims || partition.State == clusterview.PartitionCreating {
			continue
		}
		totalLoad += getLoad(partition)
		isStalled := isStallLocal && measured.partitions[partition.ID].stalledOwnerEpoch == partition.OwnerEpoch
		if owner := writersByName[partition.Owner]; owner != nil && !isStalled {
			assign(owner, partition)
		} else {
			orphans = append(orphans, partition)
		}
	}
	slices.SortStableFunc(orphans, func(a, b clusterview.Partition) int { return cmp.Compare(getLoad(b), getLoad(a)) })
	for _, partition := range orphans {
		assign(slices.MinFunc(targets, compareLoads), partition)
	}

	// Every move lowers the sum of squared loads, so the loop ends.
	for sources := slices.Clone(writers); len(sources) > 0; {
		source, target := slices.MaxFunc(sources, compareLoads), slices.MinFunc(targets, compareLoads)
		if source.load <= imbalanceRatio*totalLoad/float64(len(targets)) && target.load > 0 {
			break
		}
		best := -1
		for index, partition := range source.partitions {
			if getLoad(partition) <= maxMoveFraction*(source.load-target.load) && (best < 0 || getLoad(partition) > getLoad(source.partitions[best])) {
				best = index
			}
		}
		if best < 0 {
			sources = slices.DeleteFunc(sources, func(w *writerLoad) bool { return w == source })
			continue
		}
		assign(target, source.partitions[best])
		source.load -= getLoad(source.partitions[best])
		source.partitions = slices.Delete(source.partitions, best, best+1)
	}

	for _, w := range writers {
		for _, partition := range w.partitions {
			if partition.Owner != w.Name || partition.OwnerLease != w.Lease {
				partition.Owner, partition.OwnerLease = w.Name, w.Lease
				changed = append(changed, partition)
			}
		}
	}
	return changed
}
