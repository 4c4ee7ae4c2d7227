package writer

import (
	"context"
	"maps"
	"sync"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/platform/retry"
)

// pipelineID is the zero value for the pipeline of the shared partitions.
type pipelineID struct {
	isOverflow bool
	partition  uint32
}

// assignment is the partitions of one pipeline.
type assignment struct {
	pipelineID
	// ownerEpochs has a key for each partition ID.
	ownerEpochs map[uint32]uint64
}

// pipelineRun is a pipeline with one assignment.
type pipelineRun struct {
	assignment
	stopReading context.CancelFunc
	done        chan struct{}
}

// getAssignments divides the partitions of the writer called name among pipelines. An overflow partition has its own, so
// that neither its backlog nor its creation delays the packs of other tenants.
func getAssignments(view *clusterview.View, name string) (assignments map[pipelineID]assignment, partitionCount int) {
	assignments = map[pipelineID]assignment{}
	for _, partition := range view.Partitions {
		if partition.Owner != name {
			continue
		}
		var id pipelineID
		if partition.Kind == clusterview.PartitionOverflow {
			id = pipelineID{isOverflow: true, partition: partition.ID}
		}
		if _, exists := assignments[id]; !exists {
			assignments[id] = assignment{pipelineID: id, ownerEpochs: map[uint32]uint64{}}
		}
		assignments[id].ownerEpochs[partition.ID] = partition.OwnerEpoch
		partitionCount++
	}
	return assignments, partitionCount
}

// followAssignments runs a pipeline for each assignment of w until ctx ends, and waits for their last commits.
//
// Invariant: the runs of the shared pipeline do not overlap, since they use one encoder and may have partitions in common.
func (w *writer) followAssignments(ctx, commitContext context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	runs := map[pipelineID]*pipelineRun{}
	for ctx.Err() == nil {
		view := w.Views.GetView()
		assignments, partitionCount := getAssignments(view, w.name)
		w.metrics.partitions.Set(float64(partitionCount))
		for id, run := range runs {
			if _, isAssigned := assignments[id]; !isAssigned && id.isOverflow {
				run.stopReading()
				delete(runs, id)
			} else if !isAssigned {
				assignments[id] = assignment{}
			}
		}
		for id, owned := range assignments {
			previous := runs[id]
			if previous != nil && maps.Equal(previous.ownerEpochs, owned.ownerEpochs) {
				continue
			}
			readContext, stopReading := context.WithCancel(ctx)
			run := &pipelineRun{assignment: owned, stopReading: stopReading, done: make(chan struct{})}
			runs[id] = run
			group.Go(func() {
				defer close(run.done)
				if previous != nil {
					previous.stopReading()
					<-previous.done
				}
				w.runPipeline(readContext, commitContext, owned)
			})
		}
		select {
		case <-view.Changed():
		case <-ctx.Done():
		}
	}
}

// runPipeline consumes owned until readContext ends.
func (w *writer) runPipeline(readContext, commitContext context.Context, owned assignment) {
	for backoff := (retry.Backoff{}); readContext.Err() == nil; backoff.Wait(readContext) {
		if err := w.consume(readContext, commitContext, owned); readContext.Err() == nil {
			w.logger.Warn("restarting from the committed positions", "error", err)
		}
	}
}
