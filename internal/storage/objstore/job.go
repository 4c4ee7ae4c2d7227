package objstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"
)

// JobKind selects the operation of a [Job]. The numeric values are sent between nodes.
type JobKind uint8

// The kinds of jobs.
const (
	// JobCopy copies the object Name from Location to Target, unless it fails one of Checksums.
	JobCopy JobKind = iota + 1
	// JobVerify compares the copy of Name at Location, which has Size bytes, with Checksums.
	JobVerify
	// JobList lists up to maxJobPageCount pages of the objects at Location with the prefix Name, from Token.
	JobList
	// JobListDeleted is JobList for the objects of [Store.ListDeleted].
	JobListDeleted
)

// reachabilityTimeout is how long an endpoint may take to show that it is reachable.
const reachabilityTimeout = 5 * time.Second

// Job is a step of a repair, a scrub or a listing that transfers data, and that any node with the same endpoints can run.
// It is idempotent and changes no metadata, so it needs no fence.
type Job struct {
	Kind             JobKind
	Location, Target string
	Name, Token      string
	Size             int64
	Checksums        []RangeChecksum
	// BytesPerSecond limits the download and the upload of a JobCopy. Zero is no limit.
	BytesPerSecond float64
}

// ListLocations returns the locations that the job sends requests to.
func (j *Job) ListLocations() []string {
	if j.Kind == JobCopy {
		return []string{j.Location, j.Target}
	}
	return []string{j.Location}
}

// JobResult is what a [Job] has found.
type JobResult struct {
	// IsIntact is the result of a JobVerify.
	IsIntact bool
	// Objects has the pages that a listing has read, even if a later one failed. NextToken continues it.
	Objects   []Info
	NextToken string
	// Failure is nil if the job succeeded.
	Failure *JobFailure
}

// JobFailure is an error that keeps its class between nodes.
type JobFailure struct {
	Message                    string
	IsNotFound, IsInvalidRange bool
	// cause is nil after a transfer between nodes.
	cause error
}

func (f *JobFailure) Error() string { return f.Message }

// Unwrap implements the interface of [errors.Is].
func (f *JobFailure) Unwrap() error { return f.cause }

// Is implements the interface of [errors.Is].
func (f *JobFailure) Is(target error) bool {
	return f.IsNotFound && errors.Is(target, ErrNotFound) || f.IsInvalidRange && errors.Is(target, ErrInvalidRange)
}

// JobRunner runs a job on some node. An error means that the job has no result.
type JobRunner func(context.Context, *Job) (*JobResult, error)

// WithJobRunner returns a store with the endpoints of s whose repairs, scrubs and listings pass their jobs to runner.
func (s *Store) WithJobRunner(runner JobRunner) *Store {
	delegating := *s
	delegating.jobRunner = runner
	return &delegating
}

// submitJob returns a result that is not nil, and its failure as the error.
func (s *Store) submitJob(ctx context.Context, job *Job) (result *JobResult, err error) {
	if s.jobRunner == nil {
		result = s.RunJob(ctx, job)
	} else if result, err = s.jobRunner(ctx, job); err != nil {
		return &JobResult{NextToken: job.Token}, err
	}
	if result.Failure != nil {
		return result, result.Failure
	}
	return result, nil
}

// RunJob runs job in this process.
func (s *Store) RunJob(ctx context.Context, job *Job) *JobResult {
	result := &JobResult{}
	var err error
	switch job.Kind {
	case JobCopy:
		err = s.runCopyJob(ctx, job)
	case JobVerify:
		result.IsIntact, err = s.runVerifyJob(ctx, job)
	case JobList, JobListDeleted:
		result.Objects, result.NextToken, err = s.runListJob(ctx, job)
	default:
		err = fmt.Errorf("%w: the job has the unknown kind %d", errRejected, job.Kind)
	}
	if err != nil {
		result.Failure = &JobFailure{Message: err.Error(), IsNotFound: errors.Is(err, ErrNotFound), IsInvalidRange: errors.Is(err, ErrInvalidRange), cause: err}
	}
	return result
}

// ServeJob is RunJob for another node. It returns an error instead of a result that could be due to this node's flags,
// credentials, disk or network, because the caller would take that result for a lost or corrupt object.
func (s *Store) ServeJob(ctx context.Context, job *Job) (*JobResult, error) {
	for _, location := range job.ListLocations() {
		e, err := s.findEndpoint(location)
		if err != nil {
			return nil, err
		}
		if backend, isS3 := e.Backend.(*checkedBackend); isS3 {
			if err := backend.checkWrites(ctx); err != nil { // It proves that the catalogs have the same bucket under this name.
				return nil, err
			}
		}
	}
	result := s.RunJob(ctx, job)
	failure := result.Failure
	if failure == nil || failure.IsNotFound || failure.IsInvalidRange {
		return result, nil
	}
	if _, isDiskError := errors.AsType[*fs.PathError](failure); isDiskError || errors.Is(failure, errRejected) || s.CheckReachable(ctx, job.ListLocations()...) != nil {
		return nil, failure
	}
	return result, nil
}

// CheckReachable returns an error unless each of locations answers this process.
func (s *Store) CheckReachable(ctx context.Context, locations ...string) error {
	ctx, cancel := context.WithTimeout(ctx, reachabilityTimeout)
	defer cancel()
	for _, location := range locations {
		if _, err := s.listHedged(ctx, location, ProbePrefix); err != nil {
			return fmt.Errorf("object store %s does not answer: %w", location, err)
		}
	}
	return nil
}
