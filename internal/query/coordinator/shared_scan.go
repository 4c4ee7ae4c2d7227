package coordinator

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/tuning"
	"github.com/zorvane/zorvane/internal/query/coordinator/timeslice"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/query/queryresult"
)

// maxConcurrentPasses bounds the passes of one set of connected jobs that run at once.
const maxConcurrentPasses = 8

// sharedJob is a job of an update, which may share the reads of its files with other jobs.
type sharedJob struct {
	timeslice.Job
	ctx      context.Context
	client   *gatherClient
	request  *queryclient.Request
	plan     *plan.Plan
	template *execution
	// isFinished is guarded by the mutex of the gatherer.
	isFinished bool
	// result and err are valid once done is closed. If both are nil, the job must scan its files by itself.
	done   chan struct{}
	result *timeslice.JobResult
	err    error
}

// scanPass is one scan of files for the jobs with the given indexes.
//
// Invariant: the passes of a job cover each of its files once, and no other file.
type scanPass struct {
	jobIndexes []int
	files      []catalogclient.File

	scanned [][]queryresult.Slice
	stats   queryresult.Stats
	// combined is the plan that ran.
	combined *plan.Plan
}

// planPasses groups the files of jobs by the jobs that have them. It returns one list of passes for each set of jobs that files connect.
func planPasses(jobs []*sharedJob) (connected [][]*scanPass) {
	// A key holds the indexes of jobs, in four bytes each.
	keys := make(map[catalogclient.FileID][]byte, len(jobs[0].Files))
	for index, job := range jobs {
		for position := range job.Files {
			id := job.Files[position].ID()
			keys[id] = binary.BigEndian.AppendUint32(keys[id], uint32(index))
		}
	}
	var passes []*scanPass
	passesByKey, labels := map[string]*scanPass{}, make([]int, len(jobs))
	for index, job := range jobs {
		labels[index] = index
		for position := range job.Files {
			key := keys[job.Files[position].ID()]
			if int(binary.BigEndian.Uint32(key)) != index {
				continue
			}
			pass := passesByKey[string(key)]
			if pass == nil {
				pass = &scanPass{}
				for encoded := range slices.Chunk(key, 4) {
					pass.jobIndexes = append(pass.jobIndexes, int(binary.BigEndian.Uint32(encoded)))
				}
				passesByKey[string(key)], passes = pass, append(passes, pass)
			}
			pass.files = append(pass.files, job.Files[position])
		}
	}
	findLabel := func(index int) int {
		for labels[index] != index {
			index = labels[index]
		}
		return index
	}
	for _, pass := range passes {
		for _, index := range pass.jobIndexes[1:] {
			labels[findLabel(index)] = findLabel(pass.jobIndexes[0])
		}
	}
	connected = make([][]*scanPass, len(jobs))
	for _, pass := range passes {
		label := findLabel(pass.jobIndexes[0])
		connected[label] = append(connected[label], pass.divideMembers(jobs)...)
	}
	return slices.DeleteFunc(connected, func(passes []*scanPass) bool { return passes == nil })
}

// divideMembers returns passes over the files of p whose plans can be combined.
func (p *scanPass) divideMembers(jobs []*sharedJob) (parts []*scanPass) {
	var members []*plan.Plan
	for _, index := range p.jobIndexes {
		if members = append(members, jobs[index].plan); len(parts) == 0 || !plan.CanCombine(members) {
			members, parts = []*plan.Plan{jobs[index].plan}, append(parts, &scanPass{files: p.files})
		}
		last := parts[len(parts)-1]
		last.jobIndexes = append(last.jobIndexes, index)
	}
	return parts
}

// scanBatchedJobs closes the done channel of each of jobs in time.
func scanBatchedJobs(jobs []*sharedJob) {
	connected := planPasses(jobs)
	for _, passes := range connected[1:] {
		go func() {
			tuning.GrowStack()
			scanConnectedJobs(jobs, passes)
		}()
	}
	scanConnectedJobs(jobs, connected[0])
}

// scanConnectedJobs runs passes until they end or all their jobs are cancelled. The jobs end together and report one duration, so
// the fills of a dashboard choose equal steps. After a failure that one of the plans may have caused, each scans by itself.
func scanConnectedJobs(jobs []*sharedJob, passes []*scanPass) {
	var members []*sharedJob
	for index, job := range jobs {
		if slices.ContainsFunc(passes, func(pass *scanPass) bool { return slices.Contains(pass.jobIndexes, index) }) {
			members = append(members, job)
		}
	}
	defer func() {
		for _, job := range members {
			close(job.done)
		}
	}()
	if len(members) == 1 {
		return
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(members[0].ctx))
	defer cancel()
	var cancelledCount atomic.Int64
	for _, job := range members {
		defer context.AfterFunc(job.ctx, func() {
			if cancelledCount.Add(1) == int64(len(members)) {
				cancel()
			}
		})()
	}
	release, err := admitJobs(ctx, members)
	if err != nil {
		return
	}
	defer release()
	start := time.Now()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentPasses)
	for _, pass := range passes {
		group.Go(func() error {
			tuning.GrowStack()
			err := pass.run(ctx, jobs)
			if isOutage(err) && ctx.Err() == nil {
				err = pass.run(ctx, jobs)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		for _, job := range members {
			if isOutage(err) {
				job.err = err
			}
		}
		return
	}
	duration := time.Since(start)
	for _, job := range members {
		job.result = &timeslice.JobResult{Duration: duration}
	}
	for _, pass := range passes {
		for position, index := range pass.jobIndexes {
			result, stats := jobs[index].result, divideCosts(pass.stats, len(pass.jobIndexes), position)
			stats.PresentFields = pass.combined.SelectMemberFields(stats.PresentFields, position)
			result.Slices = append(result.Slices, pass.scanned[position]...)
			result.Stats.Add(stats)
		}
	}
	members[0].client.gatherer.finishJobs(members...)
}

// isOutage reports whether err is the failure of a worker or of the object store, which each member would meet alone too.
func isOutage(err error) bool {
	failure, isAPIError := errors.AsType[*apierror.Error](err)
	return isAPIError && failure.Class == apierror.Unavailable
}

func (p *scanPass) run(ctx context.Context, jobs []*sharedJob) (err error) {
	first := jobs[p.jobIndexes[0]]
	e, members := *first.template, []*plan.Plan(nil)
	e.request, e.progress = new(*first.request), newQueryProgress(false)
	e.request.Query = plan.Request{}
	for _, index := range p.jobIndexes {
		members, e.request.Query.Members = append(members, jobs[index].plan), append(e.request.Query.Members, jobs[index].request.Query)
		e.memberProgress = append(e.memberProgress, jobs[index].template.progress)
	}
	e.plan = plan.Combine(members)
	e.coordinator.metrics.sharedScans.Inc()
	e.coordinator.metrics.sharedScanMembers.Add(float64(len(members)))
	defer e.progress.divideTimes(e.memberProgress)
	defer e.openQuery()()
	defer e.query.RecoverPanic(&err)
	p.scanned, err = e.scanSlices(ctx, slices.Clone(p.files), first.IsRefresh)
	p.stats, p.combined = e.stats, e.plan
	return err
}

// divideCosts returns stats with the share of the reads that the member with the given position pays.
func divideCosts(stats queryresult.Stats, memberCount, position int) queryresult.Stats {
	divide := func(total int64) int64 { return (total + int64(memberCount-1-position)) / int64(memberCount) }
	stats.ObjectReads, stats.Scan.BytesRead, stats.Scan.RowsMatched = divide(stats.ObjectReads), divide(stats.Scan.BytesRead), divide(stats.Scan.RowsMatched)
	return stats
}

// divideTimes adds the waits of a pass that has ended to each of members, and an equal share of its CPU time.
func (p *queryProgress) divideTimes(members []*queryProgress) {
	for _, member := range members {
		member.update(func() {
			member.cpuTime += p.cpuTime / time.Duration(len(members))
			for reason := range member.waits {
				member.waits[reason].total += p.waits[reason].total
			}
		})
	}
}
