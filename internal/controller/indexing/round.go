package indexing

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/compactor/compactorclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/tokenindex"
)

const (
	// roundDuration is the time in which a round starts tasks. New files and deletions wait for its end.
	roundDuration = time.Minute
	// A job is tried maxAttemptCount times. The slot of a failed attempt stays unused for failedSlotDelay, so that the next goes elsewhere.
	maxAttemptCount = 3
	failedSlotDelay = 2 * time.Second
)

var errInputLost = errors.New("an input has no intact copy")

// round runs tasks on the compactors of one view.
type round struct {
	*Manager
	view *clusterview.View
	// slots holds a compactor's URL for each further job that it may get.
	slots chan string
}

// runRound runs tasks, the streams in turn, and reports whether one has stored an index.
func (m *Manager) runRound(ctx context.Context, view *clusterview.View, tasks map[packmeta.Stream][]task) bool {
	nodes := compactorclient.ListAvailableNodes(view)
	if len(nodes) == 0 {
		return false
	}
	r := round{Manager: m, view: view, slots: make(chan string, len(nodes)*compactorclient.IndexJobCount)}
	for index := range cap(r.slots) {
		r.slots <- nodes[index%len(nodes)].URL
	}
	var group errgroup.Group
	group.SetLimit(cap(r.slots))
	var hasStored atomic.Bool
	for start := time.Now(); len(tasks) > 0; {
		// A map starts its iteration at random, so a round that ends early favours no stream.
		for stream, remaining := range tasks {
			if tasks[stream] = remaining[1:]; len(remaining) == 1 {
				delete(tasks, stream)
			}
			group.Go(func() error {
				if time.Since(start) < roundDuration && r.runTask(ctx, stream, &remaining[0]) {
					hasStored.Store(true)
				}
				return nil
			})
		}
	}
	_ = group.Wait()
	return hasStored.Load()
}

// runTask reports whether it has stored an index.
func (r *round) runTask(ctx context.Context, stream packmeta.Stream, t *task) bool {
	r.mutex.Lock()
	state := r.streams[stream]
	isDelayed := time.Now().Before(state.retryTime)
	r.mutex.Unlock()
	if isDelayed || ctx.Err() != nil {
		return false
	}
	index, err := r.createIndex(ctx, stream, t)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case err == nil:
		state.indexes[index.Name], state.retryDelay = index, 0
		r.Metrics.tasks.WithLabelValues("stored").Inc()
	case ctx.Err() == nil:
		if time.Now().After(state.retryTime) {
			state.retryDelay = min(max(2*state.retryDelay, r.Interval), maxPause)
			state.retryTime = time.Now().Add(state.retryDelay)
		}
		r.Metrics.tasks.WithLabelValues("failed").Inc()
		r.Logger.Warn("a token index was not stored", "stream", stream, "retry_delay", state.retryDelay, "error", err)
	}
	return err == nil
}

func (r *round) createIndex(ctx context.Context, stream packmeta.Stream, t *task) (_ *storedIndex, err error) {
	weight := 1.0
	if owner, exists := r.view.GetTenant(stream.Tenant.ID); exists {
		weight = owner.Limits.Weight
	}
	index := &storedIndex{}
	if len(t.sources) > 0 {
		index.header, err = r.mergeIndexes(ctx, compactorclient.IndexMerge{Stream: stream, Weight: weight}, t.sources)
	} else {
		err = r.runJob(ctx, func(url string) (err error) {
			index.header, err = r.Compactors.BuildIndex(ctx, url, &compactorclient.IndexBuild{Stream: stream, Weight: weight, Files: t.files})
			return err
		})
	}
	if err == nil {
		err = failpoint.Hit("controller/before-index-header")
	}
	if err != nil {
		return nil, err
	}
	data, err := index.header.Encode()
	if err != nil {
		return nil, err
	}
	index.Description = tokenindex.Description{Tenant: stream.Tenant, Table: stream.Table, MinTime: t.minTime, MaxTime: t.maxTime, CreationTime: time.Now()}
	index.Object, index.Size = objstore.Object{Name: index.NewHeaderName()}, int64(len(data))
	index.Locations, err = r.Objects.Put(ctx, index.Name, data)
	return index, err
}

// runJob calls run with the URL of a compactor that has a free slot, and again if it fails.
func (r *round) runJob(ctx context.Context, run func(url string) error) (err error) {
	for range maxAttemptCount {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case url := <-r.slots:
			if err = run(url); err == nil || ctx.Err() != nil {
				r.slots <- url
				return err
			}
			time.AfterFunc(failedSlotDelay, func() { r.slots <- url })
		}
	}
	return err
}

// mergeIndexes runs a job for each part of the output. It deletes a source that has no intact copy.
func (r *round) mergeIndexes(ctx context.Context, template compactorclient.IndexMerge, sources []mergeSource) (*tokenindex.Header, error) {
	output, size := new(tokenindex.Header), int64(0)
	for _, source := range sources {
		input := tokenindex.MergeInput{FileCount: len(source.header.Files)}
		for number := range uint16(input.FileCount) {
			if _, isKept := slices.BinarySearch(source.Numbers, number); !isKept {
				input.DroppedFiles = append(input.DroppedFiles, number)
				continue
			}
			if slices.Contains(source.header.UnreadFiles, number) {
				output.UnreadFiles = append(output.UnreadFiles, uint16(len(output.Files)))
			}
			output.Files = append(output.Files, source.header.Files[number])
		}
		// The dropped files may be the small ones, so they do not lower the estimate.
		template.Inputs, size = append(template.Inputs, input), size+source.header.GetSize()
	}
	output.Parts = make([]tokenindex.Part, tokenindex.CountParts(size))
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(cap(r.slots))
	for partIndex := range output.Parts {
		group.Go(func() error {
			merge, bounds := template, tokenindex.NewPart("", partIndex, len(output.Parts))
			merge.PartIndex, merge.PartCount, merge.Inputs = partIndex, len(output.Parts), slices.Clone(template.Inputs)
			for position, source := range sources {
				merge.Inputs[position].Parts = source.header.ListOverlappingParts(&bounds)
			}
			var result *compactorclient.IndexMergeResult
			err := r.runJob(groupCtx, func(url string) (err error) {
				result, err = r.Compactors.MergeIndexPart(groupCtx, url, &merge)
				return err
			})
			if err != nil {
				return fmt.Errorf("merge part %d of %d: %w", partIndex, len(output.Parts), err)
			} else if result.LostInput != nil {
				r.deleteIndexes(ctx, []*storedIndex{sources[*result.LostInput].storedIndex})
				return errInputLost
			}
			output.Parts[partIndex] = result.Part
			return nil
		})
	}
	return output, group.Wait()
}
