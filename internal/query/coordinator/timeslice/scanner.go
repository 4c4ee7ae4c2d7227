package timeslice

import (
	"context"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
)

// Job is a scan of Files over the times of Grid.
type Job struct {
	Grid  plan.Grid
	Files []catalogclient.File
	// RowCount estimates the cost of the scan, in rows.
	RowCount int64
	// Epoch is that of the listing of Files.
	Epoch int64
	// IsRefresh is false for a step of a fill, except for its scan of the new commits.
	IsRefresh bool
	// IsFirstStep is set if the window has no slices yet.
	IsFirstStep bool
	// IsDivision is set if no query waits for the job.
	IsDivision bool
	// CutsStart is set if the job keeps the rows at the start. RowCount omits the other rows of their row groups.
	CutsStart bool

	cause scanCause
}

// EstimateRowCount returns the rows that files have within bounds if each is uniform over its times.
func EstimateRowCount(files []catalogclient.File, bounds plan.TimeRange) int64 {
	return int64(estimateRowCount(files, bounds))
}

// StepProposal is the step that a fill would take alone.
type StepProposal struct {
	// Bounds is the range of the fill up to the present. The step would cover its gaps from Start on, which is math.MinInt64 for all.
	Bounds plan.TimeRange
	Start  int64
	// RemainingRowCount estimates the rows in all gaps.
	RemainingRowCount float64
	IsFirstStep       bool
}

// JobResult is the outcome of a Job.
type JobResult struct {
	// Slices are those of Request.Plan.WithGrid(Job.Grid). A cell may have several.
	Slices []queryresult.Slice
	Stats  queryresult.Stats
	// Duration is equal for jobs that shared a scan.
	Duration time.Duration
}

// Scanner runs the jobs of one update. Others may wait for its next call of Scan, to share their reads with it.
type Scanner interface {
	// ChooseStepStart returns proposal.Start, or a later time at which the step shares its reads with other fills. It may wait for those.
	ChooseStepStart(ctx context.Context, proposal StepProposal) (int64, error)
	// Scan returns a result for each of jobs, which is not empty.
	Scan(ctx context.Context, jobs []Job) ([]JobResult, error)
	Close()
}
