// Package health collects the problems and the failures of the controller's tasks for the cluster's status.
package health

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zorvane/zorvane/internal/api"
)

// failureThreshold is the number of consecutive failures at which a task is a problem.
const failureThreshold = 3

// The problem codes that several tasks report.
const (
	CodeTaskFailing  = "task_failing"
	CodeFilesCorrupt = "files_corrupt"
)

// Registry holds the latest problems and failures of the tasks of one term. It is safe for concurrent use.
type Registry struct {
	logger      *slog.Logger
	errorCounts *prometheus.CounterVec

	mutex sync.Mutex // guards the fields below
	// problems maps the name of a check to its last result.
	problems map[string][]api.Problem
	// failures has the tasks whose last run failed.
	failures map[string]taskFailure
}

type taskFailure struct {
	consecutiveCount int
	lastError        error
}

// NewRegistry returns an empty registry. The only label of errorCounts is the task.
func NewRegistry(logger *slog.Logger, errorCounts *prometheus.CounterVec) *Registry {
	return &Registry{logger: logger, errorCounts: errorCounts, problems: map[string][]api.Problem{}, failures: map[string]taskFailure{}}
}

// SetProblems replaces the result of check.
func (r *Registry) SetProblems(check string, problems []api.Problem) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.problems[check] = problems
}

// recordRun records the result of one run of task.
func (r *Registry) recordRun(task string, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil {
		delete(r.failures, task)
		return
	}
	r.failures[task] = taskFailure{consecutiveCount: r.failures[task].consecutiveCount + 1, lastError: err}
}

// IsFailing reports whether the last run of task has failed.
func (r *Registry) IsFailing(task string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.failures[task].consecutiveCount > 0
}

// ListProblems returns the results of the checks, and the tasks that have failed failureThreshold times in a row.
func (r *Registry) ListProblems() (problems []api.Problem) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, check := range slices.Sorted(maps.Keys(r.problems)) {
		problems = append(problems, r.problems[check]...)
	}
	for _, task := range slices.Sorted(maps.Keys(r.failures)) {
		if failure := r.failures[task]; failure.consecutiveCount >= failureThreshold {
			problems = append(problems, NewTaskProblem(task, failure.consecutiveCount, failure.lastError))
		}
	}
	return problems
}

// NewTaskProblem describes a task whose last failureCount runs have failed.
func NewTaskProblem(task string, failureCount int, lastError error) api.Problem {
	return api.NewProblem(CodeTaskFailing, api.SeverityError, "the controller's task %q has failed %d times in a row: %v", task, failureCount, lastError)
}

// ReportResult records the result of one run of task, and logs an error.
func (r *Registry) ReportResult(ctx context.Context, task string, err error) {
	if ctx.Err() != nil {
		return
	}
	r.recordRun(task, err)
	if err != nil {
		r.errorCounts.WithLabelValues(task).Inc()
		r.logger.Warn("controller task failed", "task", task, "error", err)
	}
}
