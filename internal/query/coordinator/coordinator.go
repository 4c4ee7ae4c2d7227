// Package coordinator runs a query from SQL text to rendered rows: it admits the query under the
// tenant's limits, lists the files of one snapshot, sends tasks to the tenant's shard of workers and
// merges their results.
//
// Every query worker is a coordinator. Gateways send all queries of a tenant to the first healthy
// worker of its shard, so the tenant's limits need no shared counter.
package coordinator

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zorvane/zorvane/internal/apierror"
	"github.com/zorvane/zorvane/internal/catalog"
	"github.com/zorvane/zorvane/internal/query/exec"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/routing"
	"github.com/zorvane/zorvane/internal/query/worker"
	"github.com/zorvane/zorvane/internal/query/worker/cache"
	"github.com/zorvane/zorvane/internal/tenant"
)

// Stable codes of the errors that a coordinator reports.
const (
	CodeConcurrencyLimit = "query_concurrency_limit"
	CodeTimeout          = "query_timeout"
	CodeTailExpired      = "tail_position_expired"
)

// maxSnapshots is the number of snapshots on which a query is tried when its files are deleted.
const maxSnapshots = 3

// Request is one query.
type Request struct {
	// Credential is nil for a query that no tenant sent, such as the readiness check.
	Credential *Credential
	// Tenant carries the limits as the gateway sees them, so a coordinator can serve a tenant that its view lacks.
	Tenant      tenant.Tenant
	Query       plan.Request
	AllowStale  bool
	MinSnapshot int64
	NoCache     bool
	NoReadCache bool
	// IsPaired reports that the caller sends a second query at the same time, which can share the read of the snapshot.
	IsPaired bool
	// AfterSnapshot, if not zero, selects only the events that became visible after that snapshot.
	// UntilSnapshot, if not zero, then excludes those that became visible after it.
	AfterSnapshot, UntilSnapshot int64

	// class is ClassClient unless the coordinator started the query itself.
	class worker.Class
}

// Response is the complete result of a query over one snapshot.
type Response struct {
	Snapshot int64
	IsStale  bool
	Stats    worker.Stats
	Result   exec.Result
}

// SplitLastField implements rpc.SplitResponse.
func (r Response) SplitLastField() (*Response, [][]byte) {
	parts := r.Result.Rows.AppendCBOR(nil)
	r.Result.Rows = nil
	return &r, parts
}

// Catalog lists the files of a snapshot.
type Catalog interface {
	ListFiles(ctx context.Context, request catalog.ListRequest) (*catalog.Listing, error)
	ListReplacements(ctx context.Context, request catalog.ReplacementRequest) ([]catalog.Replacement, error)
}

// Dependencies are the collaborators of a coordinator.
type Dependencies struct {
	// Name is this node's name among the router's nodes, and Worker its worker.
	Name    string
	Worker  *worker.Worker
	Catalog Catalog
	Router  *routing.Router
	// SendTask runs a task on another node.
	SendTask func(context.Context, routing.Node, *worker.TaskRequest) (*worker.Result, error)
	Metrics  prometheus.Registerer
}

// Coordinator runs queries. It is safe for concurrent use.
type Coordinator struct {
	dependencies Dependencies
	tenants      tenantStates
	recentPlans  *cache.Cache[plan.CacheKey, *planHistory]
	metrics      *metrics
}

// New returns a coordinator.
func New(dependencies Dependencies) *Coordinator {
	return &Coordinator{dependencies: dependencies, recentPlans: cache.New[plan.CacheKey, *planHistory](recentPlanBytes), metrics: newMetrics(dependencies.Metrics)}
}

// Query runs a query. It stops when ctx is cancelled.
func (c *Coordinator) Query(ctx context.Context, request *Request) (response *Response, err error) {
	start := time.Now()
	defer func() { c.metrics.recordQuery(time.Since(start), err) }()
	limits := request.Tenant.Limits
	state := c.tenants.get(request.Tenant.Ref())
	if err := state.admit(ctx, limits.QueryConcurrency); err != nil {
		return nil, err
	}
	defer state.finish()
	state.loads.addQueries(1)
	defer state.loads.addQueries(-1)

	timeout := time.Duration(limits.QueryTimeout)
	queryCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, err = c.runQuery(queryCtx, request, state)
	if err != nil && ctx.Err() == nil && errors.Is(queryCtx.Err(), context.DeadlineExceeded) {
		return nil, apierror.New(apierror.Invalid, CodeTimeout, "the query ran longer than its time limit of %v (query_timeout): narrow the time range", timeout)
	}
	return response, err
}

func (c *Coordinator) runQuery(ctx context.Context, request *Request, state *tenantState) (response *Response, err error) {
	query := c.dependencies.Worker.OpenQuery(request.Tenant, rand.Text(), request.class)
	defer query.Close()
	defer query.RecoverPanic(&err)
	compiled, err := query.Compile(ctx, request.Query)
	if err != nil {
		return nil, err
	}
	if len(compiled.AmbiguousNames) > 0 {
		if request, err = c.findAbsentFields(ctx, request, compiled, state); err != nil {
			return nil, err
		}
		if compiled, err = query.Compile(ctx, request.Query); err != nil {
			return nil, err
		}
	}
	for snapshotCount, lowMemory, maySubstitute := 1, false, request.AfterSnapshot == 0; ; maySubstitute = false {
		listing, err := c.listFiles(ctx, request, compiled)
		if err != nil {
			return nil, err
		}
		if err := query.ChargeListing(ctx, len(listing.Files)); err != nil {
			return nil, err
		}
		run := execution{coordinator: c, request: request, plan: compiled, tenant: state, lowMemory: lowMemory, maySubstitute: maySubstitute}
		response, err := run.execute(ctx, listing)
		switch {
		case err != nil && ctx.Err() == nil && len(run.substitutedFiles) > 0:
			// Replaced files are deleted in time and are not repaired, so the snapshot's own may be readable.
		case apierror.HasCode(err, worker.CodeFileNotFound) && snapshotCount < maxSnapshots:
			// A replaced file is deleted some minutes after its replacement commits. A newer snapshot has the replacement.
			snapshotCount++
		case (apierror.HasCode(err, worker.CodeMemoryLimit) || apierror.HasCode(err, worker.CodeMemoryExhausted)) && !lowMemory:
			// Parallel scans each hold a copy of the groups, so the query may fit with few of them.
			lowMemory = true
		default:
			return response, err
		}
		c.metrics.restarts.WithLabelValues(apierror.From(err).Code).Inc()
	}
}

// findAbsentFields returns a copy of request with the plan's ambiguous names that no event between its start and end has.
// Counting a field that is absent reads only footers.
func (c *Coordinator) findAbsentFields(ctx context.Context, request *Request, compiled *plan.Plan, state *tenantState) (*Request, error) {
	var counts []string
	for _, name := range compiled.AmbiguousNames {
		counts = append(counts, fmt.Sprintf(`count("%s")`, strings.ReplaceAll(name, `"`, `""`)))
	}
	probe := *request
	probe.Query = plan.Request{SQL: "SELECT " + strings.Join(counts, ", ") + " FROM " + compiled.Table, Start: request.Query.Start, End: request.Query.End}
	response, err := c.runQuery(ctx, &probe, state)
	if err != nil {
		return nil, err
	}
	var rows [1][]int64
	if err := json.Unmarshal(response.Result.Rows, &rows); err != nil {
		return nil, fmt.Errorf("decode counts of fields: %w", err)
	}
	resolved := *request
	for index, count := range rows[0] {
		if count == 0 {
			resolved.Query.AbsentFields = append(resolved.Query.AbsentFields, compiled.AmbiguousNames[index])
		}
	}
	return &resolved, nil
}

func (c *Coordinator) listFiles(ctx context.Context, request *Request, compiled *plan.Plan) (*catalog.Listing, error) {
	table, err := tenant.ParseTable(compiled.Table)
	if err != nil {
		return nil, fmt.Errorf("resolve table of plan: %w", err)
	}
	listRequest := catalog.ListRequest{
		Tenant:        request.Tenant.Ref(),
		Table:         table,
		Start:         compiled.TimeRange.Min,
		End:           min(compiled.TimeRange.Max, catalog.MaxTime-1) + 1,
		AllowStale:    request.AllowStale,
		MinSnapshot:   max(request.MinSnapshot, request.AfterSnapshot, request.UntilSnapshot),
		AfterSnapshot: request.AfterSnapshot,
		IsPaired:      request.IsPaired,
	}
	listing, err := c.dependencies.Catalog.ListFiles(ctx, listRequest)
	if err != nil {
		return nil, err
	}
	if listing.IsIncomplete {
		return nil, apierror.New(apierror.Invalid, CodeTailExpired,
			"events after snapshot %d can no longer be told from older ones, after a compaction or a restore: start again without a cursor", request.AfterSnapshot)
	}
	if request.UntilSnapshot != 0 {
		listing.Snapshot = request.UntilSnapshot
		listing.Files = slices.DeleteFunc(listing.Files, func(file catalog.File) bool { return file.Revision > request.UntilSnapshot })
	}
	return listing, nil
}
