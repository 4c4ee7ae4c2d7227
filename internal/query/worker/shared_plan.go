package worker

import (
	"context"
	"reflect"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/plan"
)

// sharedPlans holds the plans that the running tasks of one query use on one worker.
type sharedPlans struct {
	mutex   sync.Mutex // guards entries and their reference counts
	entries []*sharedPlan
}

// sharedPlan is the result of Compile for all tasks with an equal request.
type sharedPlan struct {
	request        plan.Request
	referenceCount int
	// compileLock guards compiled and releasePlan, which are nil until a task has compiled request without an error.
	compileLock *semaphore.Weighted
	compiled    *plan.Plan
	releasePlan func()
}

// compileShared is Compile for a task. Concurrent tasks of q, and the stages that they read, share one plan and one charge.
func (q *Query) compileShared(ctx context.Context, request plan.Request) (_ *plan.Plan, release func(), err error) {
	if len(request.Members) > 0 {
		return q.Compile(ctx, request)
	}
	request, stage := request.SplitStage()
	entry := q.plans.addReference(request)
	release = func() { q.plans.removeReference(entry) }
	compiled, err := entry.compileOnce(ctx, q)
	switch {
	case err != nil:
	case stage == 0:
		return compiled, release, nil
	case stage > 0 && stage < len(compiled.Stages):
		return compiled.Stages[stage], release, nil
	default:
		err = apierror.New(apierror.Internal, CodePanic, "a task of query %s selects stage %d, but the statement has %d stages", q.id, stage, len(compiled.Stages))
	}
	release()
	return nil, nil, err
}

// compileOnce does not store an error, since it may be that of one task's ctx.
func (s *sharedPlan) compileOnce(ctx context.Context, q *Query) (*plan.Plan, error) {
	if err := s.compileLock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.compileLock.Release(1)
	if s.compiled == nil {
		compiled, releasePlan, err := q.Compile(ctx, s.request)
		if err != nil {
			return nil, err
		}
		s.compiled, s.releasePlan = compiled, releasePlan
	}
	return s.compiled, nil
}

func (s *sharedPlans) addReference(request plan.Request) *sharedPlan {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.IndexFunc(s.entries, func(entry *sharedPlan) bool { return reflect.DeepEqual(&entry.request, &request) })
	if index < 0 {
		index, s.entries = len(s.entries), append(s.entries, &sharedPlan{request: request, compileLock: semaphore.NewWeighted(1)})
	}
	s.entries[index].referenceCount++
	return s.entries[index]
}

func (s *sharedPlans) removeReference(entry *sharedPlan) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if entry.referenceCount--; entry.referenceCount > 0 {
		return
	}
	s.entries = slices.DeleteFunc(s.entries, func(other *sharedPlan) bool { return other == entry })
	if entry.releasePlan != nil {
		entry.releasePlan()
	}
}
