package alerting

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	// lateAfter is how long after it was due a window may be unevaluated before the rule's state is no_data.
	lateAfter     = 10 * time.Second
	statusTimeout = 2 * time.Second
)

var getStatuses = rpc.Procedure[statusRequest, statusResponse]("gateway/GetAlertStatuses")

type statusRequest struct {
	Tenant tenant.Ref
	// ID selects one rule, unless it is empty.
	ID string
}

type statusResponse struct {
	Rules map[string]ruleStatus
}

type ruleStatus struct {
	Status   api.AlertStatus
	Warnings []string
	// Version is the rule's UpdatedAt in Unix nanoseconds.
	Version int64
}

func (e *Evaluator) serveStatuses(_ context.Context, request *statusRequest) (*statusResponse, error) {
	response := &statusResponse{Rules: map[string]ruleStatus{}}
	e.mutex.Lock()
	t := e.tenants[request.Tenant]
	e.mutex.Unlock()
	if t == nil || t.lifetime.Err() != nil {
		return response, nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for id, runner := range t.rules {
		if runner.rule != nil && (request.ID == "" || request.ID == id) {
			response.Rules[id] = ruleStatus{Status: runner.getStatusLocked(e.GetTime()), Warnings: slices.Concat(runner.defects, runner.warnings), Version: runner.rule.UpdatedAt.UnixNano()}
		}
	}
	return response, nil
}

// newUnevaluatedStatus returns the status of a rule without a result.
func newUnevaluatedStatus() api.AlertStatus {
	return api.AlertStatus{State: api.AlertNoData, Reason: "the rule waits for its first evaluation since it was saved, or moved to another gateway"}
}

func (r *ruleRunner) getStatusLocked(now time.Time) api.AlertStatus {
	status := api.AlertStatus{State: api.AlertOK, EvaluatedThrough: r.evaluatedThrough, TruncatedCount: r.truncatedCount, UndeliveredCount: max(r.undeliveredCount, r.withheldCount)}
	for index := range r.state.Instances {
		switch i := &r.state.Instances[index]; {
		case i.isHealthAlert():
		case i.getState() == api.AlertFiring:
			status.FiringCount++
		case i.isActive():
			status.PendingCount++
		}
	}
	if r.deliveryErr != nil {
		status.DeliveryError = r.deliveryErr.Error()
	}
	switch lateness := now.Sub(r.dueAt); {
	case r.err != nil && !isTemporary(r.err):
		status.State, status.Reason = api.AlertError, r.err.Error()
	case r.err != nil:
		status.State, status.Reason = api.AlertNoData, r.err.Error()
	case r.evaluatedThrough.IsZero():
		status.State, status.Reason = api.AlertNoData, newUnevaluatedStatus().Reason
	case lateness > lateAfter:
		status.State, status.Reason = api.AlertNoData, fmt.Sprintf("the next window has waited for ingest or for its query since %v ago", lateness.Round(time.Second))
	case status.FiringCount > 0:
		status.State = api.AlertFiring
	case status.PendingCount > 0:
		status.State = api.AlertPending
	}
	return status
}

// DescribeRules returns rules with the statuses that the gateway which evaluates them reports.
func (e *Evaluator) DescribeRules(ctx context.Context, owner tenant.Ref, rules []Rule) []api.Alert {
	request := &statusRequest{Tenant: owner}
	if len(rules) == 1 {
		request.ID = rules[0].ID
	}
	response, err := e.fetchStatuses(ctx, request)
	alerts := make([]api.Alert, len(rules))
	for index := range rules {
		rule, alert := &rules[index], &alerts[index]
		if *alert = rule.Describe(); err != nil {
			alert.Reason = "the gateway that evaluates the rule does not answer, and another one will take over"
		} else if reported := response.Rules[rule.ID]; reported.Version == rule.UpdatedAt.UnixNano() {
			alert.AlertStatus, alert.Warnings = reported.Status, append(alert.Warnings, reported.Warnings...)
		}
	}
	return alerts
}

// Describe returns r as it is before its first evaluation.
func (r *Rule) Describe() api.Alert {
	return api.Alert{AlertRule: r.AlertRule, AlertStatus: newUnevaluatedStatus(), UpdatedAt: r.UpdatedAt, UpdatedBy: r.UpdatedBy, Warnings: r.listWarnings()}
}

func (e *Evaluator) fetchStatuses(ctx context.Context, request *statusRequest) (*statusResponse, error) {
	view := e.Views.GetView()
	evaluator, exists := view.GetNode(selectOwner(listCandidates(view), getShardIndex(request.Tenant.ID)))
	if !exists || evaluator.Name == e.node.Name {
		return e.serveStatuses(ctx, request)
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	return getStatuses.Call(ctx, e.node.RPC, evaluator.URL, request)
}
