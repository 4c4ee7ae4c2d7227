package coordinator

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/query/routing"
	"github.com/zorvane/zorvane/internal/tenant"
)

// maxListedSQLLength is the number of characters of a statement that a list of queries shows.
const maxListedSQLLength = 2000

// deletionCountSQL is listed in place of the condition of a deletion, which can be personal data.
const deletionCountSQL = "-- The count of the events of a deletion"

var errCancelled = apierror.New(apierror.Invalid, "query_cancelled", "an operator cancelled the query")

// runningQueries holds the queries that a coordinator has received and not yet answered. The tenants' slots and their queues bound it.
type runningQueries struct {
	mutex   sync.Mutex // guards queries
	queries map[tenant.Ref]map[*runningQuery]struct{}
}

type runningQuery struct {
	id        string
	request   *queryclient.Request
	startedAt time.Time
	progress  *queryProgress
	cancel    context.CancelCauseFunc
}

func (r *runningQueries) add(query *runningQuery) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	owner := query.request.Tenant.Ref()
	if r.queries[owner] == nil {
		r.queries[owner] = map[*runningQuery]struct{}{}
	}
	r.queries[owner][query] = struct{}{}
}

func (r *runningQueries) remove(query *runningQuery) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	owner := query.request.Tenant.Ref()
	if delete(r.queries[owner], query); len(r.queries[owner]) == 0 {
		delete(r.queries, owner)
	}
}

// list returns the queries of owner, or of all tenants if that is nil. An id that is not empty selects one.
func (r *runningQueries) list(owner *tenant.Ref, id string) (selected []*runningQuery) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	tenants := r.queries
	if owner != nil {
		tenants = map[tenant.Ref]map[*runningQuery]struct{}{*owner: r.queries[*owner]}
	}
	for _, queries := range tenants {
		for query := range queries {
			if id == "" || query.id == id {
				selected = append(selected, query)
			}
		}
	}
	return selected
}

func (q *runningQuery) describe() (api.QueryStatus, *queryclient.PartialResult) {
	status := api.QueryStatus{ID: q.id, SQL: q.request.Query.SQL, KeyTables: q.request.AllowedTables, StartedAt: q.startedAt.UTC(), ElapsedMS: toMilliseconds(time.Since(q.startedAt))}
	if q.request.IsDeletionCount {
		status.SQL = deletionCountSQL
	} else if len(status.SQL) > maxListedSQLLength {
		status.SQL = fmt.Sprintf("%.*s", maxListedSQLLength, status.SQL)
	}
	partial := q.progress.describe(&status)
	return status, partial
}

// Query runs a query. It stops when ctx is cancelled. Meanwhile its tenant can list it, and an operator can cancel it.
func (c *Coordinator) Query(parent context.Context, request *queryclient.Request) (response *queryclient.Response, err error) {
	if c.isPreferredWorkerHealthy(request) {
		c.metrics.recordQuery(0, routing.ErrRedirected)
		return nil, routing.ErrRedirected
	}
	ctx, cancel := context.WithCancelCause(parent)
	defer cancel(nil)
	if request.MinSnapshot < request.Tenant.DeletionSnapshot {
		request = new(*request)
		request.MinSnapshot = request.Tenant.DeletionSnapshot
	}
	// A gateway of release 0.2.0 sends no ID.
	query := &runningQuery{id: cmp.Or(request.ID, rand.Text()), request: request, startedAt: time.Now(), progress: newQueryProgress(request.AcceptsPartials), cancel: cancel}
	c.running.add(query)
	defer c.running.remove(query)
	if request.WaitForIngest {
		response, err = c.queryAfterIngest(ctx, *request, query.progress)
	} else {
		response, err = c.admitQuery(ctx, request, query.progress)
	}
	status, _ := query.describe()
	switch {
	case err == nil:
		status.State, response.Times = api.QuerySucceeded, status.QueryTimes
		status.Progress.FilesDone, status.Progress.RowsDone = status.Progress.FilesTotal, status.Progress.RowsTotal
	case errors.Is(context.Cause(ctx), errCancelled):
		status.State, err = api.QueryCancelled, errCancelled
	case errors.Is(context.Cause(ctx), routing.ErrWorkerStopped):
		status.State, err = api.QueryCancelled, routing.ErrWorkerStopped
	case parent.Err() != nil, errors.Is(err, routing.ErrRedirected):
		status.State = api.QueryCancelled
	default:
		failure := apierror.From(err)
		status.State, status.Error = api.QueryFailed, &api.ErrorDetail{Code: failure.Code, Message: failure.Message, Position: failure.Position}
		if request.IsDeletionCount { // The message can quote the condition.
			status.Error = &api.ErrorDetail{Code: failure.Code}
		}
	}
	c.recordCost(query, response, err)
	if !request.IsTail {
		c.history.add(&request.Tenant, &status)
	}
	return response, err
}

// StopQueries ends the running queries, which their gateways then send to another worker.
func (c *Coordinator) StopQueries() {
	for _, query := range c.running.list(nil, "") {
		query.cancel(routing.ErrWorkerStopped)
	}
}

// GetStatus serves queryclient.StatusProcedure.
func (c *Coordinator) GetStatus(_ context.Context, request *queryclient.StatusRequest) (*queryclient.StatusResponse, error) {
	var response queryclient.StatusResponse
	for _, query := range c.running.list(&request.Tenant, request.ID) {
		if query.request.IsTail {
			continue
		}
		status, partial := query.describe()
		if response.Queries = append(response.Queries, status); request.ID != "" && partial != nil && partial.Number > request.PartialNumber {
			response.Partial = partial
		}
	}
	if request.ID == "" {
		response.Queries = append(response.Queries, c.history.list(request.Tenant)...)
	}
	return &response, nil
}

// listRunningQueries serves queryclient.ListRunning.
func (c *Coordinator) listRunningQueries(_ context.Context, request *queryclient.RunningRequest) (*api.RunningQueryList, error) {
	var list api.RunningQueryList
	for _, query := range c.running.list(nil, request.CancelledID) {
		if request.CancelledID != "" {
			query.cancel(errCancelled)
		}
		status, _ := query.describe()
		list.Queries = append(list.Queries, api.RunningQuery{
			ID: query.id, Tenant: query.request.Tenant.ID, Worker: c.dependencies.Name, SQL: status.SQL,
			ElapsedSeconds: time.Since(query.startedAt).Round(time.Millisecond).Seconds(),
		})
	}
	return &list, nil
}
