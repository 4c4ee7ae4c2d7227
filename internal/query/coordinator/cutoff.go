package coordinator

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/zorvane/zorvane/internal/catalog"
	"github.com/zorvane/zorvane/internal/query/exec"
	"github.com/zorvane/zorvane/internal/query/plan"
)

const (
	// minCutoffRowCount is the sum of LIMIT and OFFSET from which finding the cutoff costs less than the rendering that it saves.
	minCutoffRowCount = 2000
	// rowsPerRenderedRow is the number of rows whose first sort key can be scanned at the cost of rendering one.
	rowsPerRenderedRow = 50
)

// needsCutoff reports whether the query is a large page of unfiltered events, such as one of an export, from many more rows.
// Without a cutoff, each file would render a full page of events, or several. A filter or a computed key would be evaluated
// twice, which doubles the cost of a selective or expensive one.
func (e *execution) needsCutoff(files []catalog.File) bool {
	p := e.plan
	if p.Shape != plan.Events || p.FindsSortBound || p.Distinct || len(p.Filter) > 0 || p.Limit <= 0 || p.Order[0].Expression.Operation != plan.Field {
		return false
	}
	rowCount, pageRowCount := sumRowCounts(files), p.Limit+p.Offset
	// A search in time order stops early.
	return pageRowCount >= minCutoffRowCount && rowCount/2 > pageRowCount &&
		(p.TimeOrder != plan.Unordered || rowCount/int64(len(files))/rowsPerRenderedRow < pageRowCount)
}

// applyCutoff finds where the page ends, by a scan of the first sort key alone. It returns a range that holds the whole page or,
// unless that key is _time, replaces the request and the plan by ones with a SortBound.
func (e *execution) applyCutoff(ctx context.Context, listing catalog.Listing) (plan.TimeRange, error) {
	bounds, request := e.plan.TimeRange, *e.request
	if e.plan.TimeOrder == plan.Unordered {
		finder, err := e.findSortBound(ctx, request, listing)
		if err != nil {
			return bounds, err
		}
		request.Query.SortBound = new(finder.GetSortBound())
		e.request = &request
		e.plan, err = e.query.Compile(ctx, request.Query)
		return bounds, err
	}
	// Earlier pages may have returned rows at the cursor's time, so the first timestamp of the range is not counted.
	direction := "ASC"
	if request.Query = (plan.Request{Start: new(min(bounds.Min, math.MaxInt64-1) + 1)}); e.plan.TimeOrder == plan.NewestFirst {
		request.Query, direction = plan.Request{End: &bounds.Max}, "DESC"
	}
	request.Query.SQL = fmt.Sprintf("SELECT _time FROM %s ORDER BY _time %s LIMIT 1 OFFSET %d", e.plan.Table, direction, e.plan.Limit+e.plan.Offset-1)
	finder, err := e.findSortBound(ctx, request, listing)
	if err != nil {
		return bounds, err
	} else if e.plan.TimeOrder == plan.NewestFirst {
		return plan.TimeRange{Min: finder.GetNeededRange().Min, Max: bounds.Max}, nil
	}
	return plan.TimeRange{Min: bounds.Min, Max: finder.GetNeededRange().Max}, nil
}

// findSortBound runs request with FindsSortBound over the files of listing, and returns its closed executor.
func (e *execution) findSortBound(ctx context.Context, request Request, listing catalog.Listing) (*exec.Executor, error) {
	request.Query.FindsSortBound = true
	compiled, err := e.query.Compile(ctx, request.Query)
	if err != nil {
		return nil, err
	}
	probe := execution{coordinator: e.coordinator, request: &request, plan: compiled, tenant: e.tenant, lowMemory: e.lowMemory}
	listing.Files = slices.Clone(listing.Files)
	response, err := probe.execute(ctx, &listing)
	if err != nil {
		return nil, err
	}
	e.stats.Add(response.Stats)
	return probe.executor, nil
}
