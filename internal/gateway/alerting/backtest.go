package alerting

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	defaultTestRange = time.Hour
	// maxTestWindowCount bounds the queries of a test run, and maxTestInstanceCount its result.
	maxTestWindowCount   = 400
	maxTestInstanceCount = 1000
)

// RunTest evaluates rule over the past windows that end within timeRange. It stores and sends nothing.
// The whole run has the tenant's query_timeout. reserveMemory gets the size of the instances so far.
func (e *Evaluator) RunTest(ctx context.Context, owner *tenant.Tenant, rule *Rule, timeRange api.TimeRange, reserveMemory func(byteCount int) error) (*api.AlertTestResult, error) {
	s, now := rule.getSchedule(owner.ID), e.GetTime()
	last := getEarlierTime(s.findLastEnd(*cmp.Or(timeRange.End, &now)), s.findLastDueEnd(now))
	start := *cmp.Or(timeRange.Start, new(last.Add(-max(defaultTestRange, s.every))))
	if start.After(last) {
		return nil, apierror.New(apierror.Invalid, "invalid_request", "no past window ends between start and end: the last one ends at %s", last.Format(time.RFC3339))
	}
	step := (last.Sub(start)/maxTestWindowCount/s.every + 1) * s.every
	if maxStep := max(s.every, rule.Range.Duration().Truncate(s.every)); step > maxStep {
		return nil, apierror.New(apierror.Invalid, "invalid_request", "a test run has at most %d windows, which cover less than %v for this rule: choose a later start",
			maxTestWindowCount, tenant.Duration(maxTestWindowCount*maxStep))
	}
	var passed watermark
	if err := passed.advance(ctx, e.runQuery, owner); err != nil && passed.time.Before(last) {
		return nil, err
	}
	timeout := owner.Limits.QueryTimeout
	queryCtx, cancel := context.WithTimeout(ctx, timeout.Duration())
	defer cancel()
	outcome := &api.AlertTestResult{Step: tenant.Duration(step), Warnings: rule.listWarnings()}
	if step > s.every && rule.For > 0 {
		outcome.Warnings = append(outcome.Warnings, fmt.Sprintf("the windows are %v apart, so a row that is absent between two of them can seem to last for %v", outcome.Step, rule.For))
	}
	var state State
	var current *result
	var err error
	maxTruncatedCount := 0
	for end := last.Add(-last.Sub(start).Truncate(step)); !end.After(last); end = end.Add(step) {
		if current, err = e.queryWindow(queryCtx, e.runQuery, owner, rule, end, passed.snapshot); err != nil && queryCtx.Err() != nil && ctx.Err() == nil {
			return nil, apierror.New(apierror.Invalid, "query_timeout", "the test run took longer than its time limit of %v (query_timeout), for %d windows: choose a later start", timeout, outcome.WindowCount)
		} else if err != nil {
			return nil, err
		}
		outcome.WindowCount++
		previousCount := len(state.Instances)
		if maxTruncatedCount = max(maxTruncatedCount, state.applyResult(rule, current, end, 0)); len(state.Instances) > previousCount {
			if err := reserveMemory(len(state.encode())); err != nil {
				return nil, err
			}
		}
		if len(state.Instances) > maxTestInstanceCount {
			outcome.Warnings = append(outcome.Warnings, fmt.Sprintf("the run stopped at %s, with more than %d instances", end.Format(time.RFC3339), maxTestInstanceCount))
			break
		}
	}
	if maxTruncatedCount > 0 {
		outcome.Warnings = append(outcome.Warnings, fmt.Sprintf("up to %d rows of a result were beyond the limit on a rule's instances, or had the labels of another row", maxTruncatedCount))
	}
	outcome.Warnings, outcome.Instances = append(outcome.Warnings, current.warnings...), []api.AlertInstance{}
	for _, i := range slices.Backward(state.Instances) {
		outcome.Instances = append(outcome.Instances, i.describe())
	}
	return outcome, nil
}
