package coordinator

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/query/exec"
	"github.com/zorvane/zorvane/internal/query/exec/scan"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryclient"
)

const (
	// minCutoffRowCount is the sum of LIMIT and OFFSET from which finding the cutoff costs less than the rendering that it saves.
	minCutoffRowCount = 2000
	// rowsPerRenderedRow is the number of rows whose first sort key can be scanned at the cost of rendering one.
	rowsPerRenderedRow = 50
	// minWholeEventScanBytes is the size of files, about two row groups, from which a cutoff pays for any page of SELECT *.
	minWholeEventScanBytes = 4 << 20
)

// needsCutoff reports whether the query is a page of events from many more rows, of which each file, or each row group, would
// otherwise render a full page. A computed key or a costly filter would be evaluated twice, which could double the cost.
func (e *execution) needsCutoff(files []catalogclient.File) bool {
	p := e.plan
	if p.Shape != plan.Events || p.FindsSortBound || p.Distinct || p.Limit <= 0 || p.Order[0].Expression.Operation != plan.Field {
		return false
	}
	rowCount, pageRowCount := sumRowCounts(files), p.Limit+p.Offset
	switch {
	case rowCount/2 <= pageRowCount:
		return false
	case p.TimeOrder != plan.Unordered:
		// The search stops early, so only a large page, such as one of an export, renders much that it does not need.
		return len(p.Filter) == 0 && pageRowCount >= minCutoffRowCount
	case !scan.HasCheapFilter(p):
		return false
	case pageRowCount >= minCutoffRowCount && rowCount/int64(len(files))/rowsPerRenderedRow < pageRowCount:
		return true
	}
	// A few whole events of each row group touch most blocks of every column.
	return sumSizes(files) >= minWholeEventScanBytes &&
		slices.ContainsFunc(p.Outputs, func(output *plan.Expression) bool { return output.Operation == plan.Event })
}

// applyCutoff finds where the page ends, by a scan of the first sort key alone. It returns a range that holds the whole page or,
// unless that key is _time, replaces the request and the plan by ones with a SortBound.
func (e *execution) applyCutoff(ctx context.Context, listing catalogclient.Listing, held *heldPlan) (plan.TimeRange, error) {
	bounds, request := e.plan.TimeRange, *e.request
	if e.plan.TimeOrder == plan.Unordered {
		finder, err := e.findSortBound(ctx, request, listing)
		if err != nil {
			return bounds, err
		}
		request.Query.SortBound = new(finder.GetSortBound())
		e.request = &request
		e.plan, err = held.compile(ctx, request.Query)
		return bounds, err
	}
	// Earlier pages may have returned rows at the cursor's time, so the first timestamp of the range is not counted.
	direction := "ASC"
	if request.Query = (plan.Request{Start: new(min(bounds.Min, math.MaxInt64-1) + 1)}); e.plan.TimeOrder == plan.NewestFirst {
		request.Query, direction = plan.Request{End: &bounds.Max}, "DESC"
	}
	request.Query.SQL = fmt.Sprintf("SELECT _time FROM %q ORDER BY _time %s LIMIT 1 OFFSET %d", e.plan.Table, direction, e.plan.Limit+e.plan.Offset-1)
	finder, err := e.findSortBound(ctx, request, listing)
	if err != nil {
		return bounds, err
	} else if e.plan.TimeOrder == plan.NewestFirst {
		return plan.TimeRange{Min: finder.GetNeededRange().Min, Max: bounds.Max}, nil
	}
	return plan.TimeRange{Min: bounds.Min, Max: finder.GetNeededRange().Max}, nil
}

// findSortBound runs request with FindsSortBound over the files of listing, and returns its closed executor.
func (e *execution) findSortBound(ctx context.Context, request queryclient.Request, listing catalogclient.Listing) (*exec.Executor, error) {
	request.Query.FindsSortBound = true
	compiled, releasePlan, err := e.query.Compile(ctx, request.Query)
	if err != nil {
		return nil, err
	}
	defer releasePlan()
	probe := execution{coordinator: e.coordinator, request: &request, plan: compiled, tenant: e.tenant, progress: e.progress, lostWorkers: e.lostWorkers, bypassesSlices: true}
	listing.Files = slices.Clone(listing.Files)
	response, err := probe.execute(ctx, &listing)
	if err != nil {
		return nil, err
	}
	e.stats.Add(response.Stats)
	return probe.executor, nil
}
