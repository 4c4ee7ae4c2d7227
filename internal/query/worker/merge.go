package worker

import (
	"context"
	"errors"
	"sync"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/query/exec"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/tenant"
)

// maxParallelFetches is the number of workers from which one merge task fetches at once.
const maxParallelFetches = 4

// MergeStep is what a merge task makes of the groups that it has fetched.
type MergeStep uint8

// The values of MergeStep.
const (
	// CompactGroups holds the same groups, with each key once, and GatherGroups returns them.
	CompactGroups MergeStep = iota
	GatherGroups
	// DrainSets returns the states that the sets of DISTINCT aggregates add to.
	DrainSets
	// DrainRows returns the first rows of the result, for exec.Executor.MergeRows.
	DrainRows
	// ReadInput takes the groups of other stages as the plan's Input, and returns the plan's partial result.
	ReadInput
)

// MergeRequest is a task that merges some partitions of held outputs. Like a scan, it is a pure function of its inputs, so it may
// run again, or on two workers at once.
type MergeRequest struct {
	Tenant  tenant.Tenant
	QueryID string
	Query   plan.Request
	DueTime int64
	Step    MergeStep
	Sources []MergeSource
	Hold    HoldPolicy
}

// MergeSource is the groups of one stage that one worker holds.
type MergeSource struct {
	Stage  int
	Holder clusterview.Node
	Fetch  FetchRequest
}

// FetchFunc calls FetchOutputs on holder, which may be this worker.
type FetchFunc func(ctx context.Context, holder clusterview.Node, request *FetchRequest) (*Result, error)

// lostHolderError names a worker whose outputs cannot be fetched.
type lostHolderError struct{ name string }

func (e lostHolderError) Error() string { return "the outputs of " + e.name + " are lost" }

// RunMerge runs a merge task. Its result counts toward the tenant's memory until ctx ends.
func (w *Worker) RunMerge(ctx context.Context, request *MergeRequest, fetch FetchFunc) (_ *Result, err error) {
	query := w.OpenQuery(request.Tenant, request.QueryID)
	defer query.Close()
	defer query.RecoverPanic(&err)
	query.SetPriority(request.DueTime, false)
	result, err := query.runMerge(ctx, request, fetch)
	if lost, isLost := errors.AsType[lostHolderError](err); isLost {
		result, err = &Result{LostHolder: lost.name}, nil
	}
	if err != nil {
		return nil, err
	}
	result.CPUTime = query.TakeCPUTime()
	return result, query.reserveResultMemory(ctx, result.ComputeSize())
}

func (q *Query) runMerge(ctx context.Context, request *MergeRequest, fetch FetchFunc) (_ *Result, err error) {
	ctx, finishWatch := q.WatchPreemption(ctx)
	defer finishWatch(&err)
	p, releasePlan, err := q.compileShared(ctx, request.Query)
	if err != nil {
		return nil, err
	}
	defer releasePlan()
	thread, result := q.NewMergeThread(), &Result{}
	target := exec.NewPartitionExecutor(p, thread.getOptions())
	defer target.Close()
	executors, inputs := map[int]*exec.Executor{p.Stage: target}, []*exec.Executor(nil)
	if request.Step == ReadInput {
		// Its own groups are new, and may repeat as those of a scan do.
		target = thread.NewExecutor(p)
		defer target.Close()
		for _, stage := range p.Input.ListStages() {
			stageRequest := request.Query
			stageRequest.Stage, stageRequest.WarningScan = stage, nil
			stagePlan, releaseStagePlan, err := q.compileShared(ctx, stageRequest)
			if err != nil {
				return nil, err
			}
			defer releaseStagePlan()
			executors[stage] = exec.NewPartitionExecutor(stagePlan, thread.getOptions())
			defer executors[stage].Close()
			inputs = append(inputs, executors[stage])
		}
	}
	if err := q.fetchSources(ctx, request.Sources, fetch, thread, executors); err != nil {
		return nil, err
	}
	err = thread.Run(ctx, func() (err error) {
		if err := failpoint.Hit("query-worker/merge"); err != nil {
			return err
		}
		var partial queryresult.Partial
		switch request.Step {
		case CompactGroups:
			if err := target.CompactGroups(); err != nil {
				return err
			}
			return q.holdExecutor(target, request.Hold.ExchangeID, result)
		case DrainRows:
			partial, err = target.DrainRows()
			result.Partials = []queryresult.Partial{partial}
			return err
		case GatherGroups:
			err = target.CompactGroups()
		case DrainSets:
			err = target.DrainSets()
		case ReadInput:
			err = target.AddPartitionedInput(inputs)
		}
		if err == nil {
			partial, err = target.EncodePartial()
		}
		result.Partials = []queryresult.Partial{partial}
		return err
	})
	if err != nil || request.Step == CompactGroups {
		return result, err
	}
	for _, executor := range append(inputs, target) {
		executor.Close()
	}
	return result, q.holdPartials(ctx, thread, p, request.Hold, result)
}

// fetchSources adds each of sources to the executor of its stage, which thread runs.
func (q *Query) fetchSources(ctx context.Context, sources []MergeSource, fetch FetchFunc, thread *Thread, executors map[int]*exec.Executor) error {
	var mutex sync.Mutex // guards thread and executors
	group := q.newLazyGroup(len(sources), maxParallelFetches)
	return group.runItems(ctx, func(ctx context.Context, index int) error {
		group.startGoroutines()
		source := &sources[index]
		fetched, err := q.fetchSource(ctx, source, fetch)
		if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		return thread.Run(ctx, func() error { return executors[source.Stage].Merge(fetched.Partials[0]) })
	})
}

func (q *Query) fetchSource(ctx context.Context, source *MergeSource, fetch FetchFunc) (*Result, error) {
	if err := q.Budget().Reserve(source.Fetch.ByteCount); err != nil {
		return nil, err
	}
	defer q.Budget().Release(source.Fetch.ByteCount)
	release, err := q.AdmitTransfer(ctx, source.Fetch.ByteCount)
	if err != nil {
		return nil, err
	}
	defer release()
	fetched, err := fetch(ctx, source.Holder, &source.Fetch)
	if failure := apierror.From(err); failure != nil && ctx.Err() == nil && (failure.Class == apierror.Unavailable || failure.Code == CodeOutputLost) {
		return nil, lostHolderError{source.Holder.Name}
	}
	return fetched, err
}

// AdmitTransfer waits until byteCount bytes from another worker fit the window that elastic reads share. Without that bound, the groups
// of one tenant's scans arrive from all workers at once, and every packet of a dashboard waits behind them.
func (q *Query) AdmitTransfer(ctx context.Context, byteCount int64) (release func(), err error) {
	return q.admitRead(ctx, byteCount)
}
