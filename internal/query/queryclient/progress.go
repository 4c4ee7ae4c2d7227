package queryclient

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/query/routing"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	// progressInterval is the time between the polls for a query's progress, so a query that is quicker causes none.
	progressInterval = 400 * time.Millisecond
	statusTimeout    = 2 * time.Second
)

// StatusProcedure returns the state of a tenant's queries on one coordinator.
var StatusProcedure = rpc.Procedure[StatusRequest, StatusResponse]("query/GetStatus")

// StatusRequest selects the running query with ID or, if that is empty, all running and recent queries of Tenant.
type StatusRequest struct {
	Tenant tenant.Ref
	ID     string
	// PartialNumber is the Number of the last partial result that the caller has.
	PartialNumber int
}

// StatusResponse has a Partial if the request has an ID, and the query has a newer one than the caller.
type StatusResponse struct {
	Queries []api.QueryStatus
	Partial *PartialResult
}

// PartialResult is the answer of a query over some of its files. It is immutable.
type PartialResult struct {
	// Number counts the partial results of a query on one coordinator, from 1.
	Number int
	// Covered, if not nil, holds times whose events are all in Result.
	Covered *plan.TimeRange
	Result  queryresult.Result
}

// pollProgress calls request.OnProgress until ctx ends, while isCurrent reports that the query has not moved away from node.
func (c *Client) pollProgress(ctx context.Context, node routing.Node, request *Request, isCurrent func() bool) {
	poll := StatusRequest{Tenant: request.Tenant.Ref(), ID: request.ID}
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(progressInterval):
		}
		// The query's own call detects a failed coordinator. One of an earlier release reports no progress.
		response, err := c.SendStatus(ctx, node, &poll)
		if err != nil || len(response.Queries) == 0 || !isCurrent() {
			continue
		}
		if response.Partial != nil {
			poll.PartialNumber = response.Partial.Number
		}
		request.OnProgress(response.Queries[0], response.Partial)
	}
}

// ListQueries returns the running and recent queries that the workers of owner's smallest shard have coordinated.
func (c *Client) ListQueries(ctx context.Context, owner tenant.Ref) api.QueryList {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	var (
		list  = api.QueryList{Queries: []api.QueryStatus{}}
		mutex sync.Mutex // guards list
		calls sync.WaitGroup
	)
	for _, node := range c.Router.SelectShard(owner, routing.MinShardSize) {
		calls.Go(func() {
			response, err := c.SendStatus(ctx, node, &StatusRequest{Tenant: owner})
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				list.Queries = append(list.Queries, response.Queries...)
			} else {
				list.Unreachable = append(list.Unreachable, node.Name)
			}
		})
	}
	calls.Wait()
	slices.Sort(list.Unreachable)
	list.Queries = removeAbandonedAttempts(list.Queries)
	slices.SortFunc(list.Queries, func(a, b api.QueryStatus) int {
		if a.IsFinished() == b.IsFinished() {
			return b.StartedAt.Compare(a.StartedAt)
		} else if a.IsFinished() {
			return 1
		}
		return -1
	})
	return list
}

// removeAbandonedAttempts keeps one entry for each ID. A query that moved to another coordinator has one from each.
func removeAbandonedAttempts(queries []api.QueryStatus) []api.QueryStatus {
	preference := []string{api.QuerySucceeded, api.QueryRunning, api.QueryQueued, api.QueryFailed, api.QueryCancelled}
	slices.SortFunc(queries, func(a, b api.QueryStatus) int {
		return cmp.Or(cmp.Compare(a.ID, b.ID), slices.Index(preference, a.State)-slices.Index(preference, b.State), b.StartedAt.Compare(a.StartedAt))
	})
	return slices.CompactFunc(queries, func(a, b api.QueryStatus) bool { return a.ID == b.ID })
}
