package coordinator

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"math"
	"slices"

	"github.com/zorvane/zorvane/internal/catalog"
	"github.com/zorvane/zorvane/internal/query/plan"
)

// minCutoffRowCount is the LIMIT from which finding the cutoff costs less than the rendering that it saves.
const minCutoffRowCount = 2000

// needsCutoff reports whether the query is a large page of unfiltered events, such as one of an export, from many more rows.
// A filter would be evaluated twice, which doubles the cost of a selective one.
func (e *execution) needsCutoff(files []catalog.File) bool {
	p, rowCount := e.plan, int64(0)
	if p.TimeOrder == plan.Unordered || p.Distinct || len(p.Filter) > 0 || p.Limit < minCutoffRowCount {
		return false
	}
	for index := range files {
		rowCount += files[index].RowCount
	}
	return rowCount/2 > p.Limit+p.Offset && slices.ContainsFunc(p.Outputs, func(output *plan.Expression) bool { return output.Operation == plan.Event })
}

// findCutoff returns a range that holds the whole page, from a query of _time alone over the same files. Without it, each
// file and row group that overlaps the page in time renders a full page of events.
func (e *execution) findCutoff(ctx context.Context, listing catalog.Listing) (plan.TimeRange, error) {
	// Earlier pages may have returned rows at the cursor's time, so the first timestamp of the range is not counted.
	bounds, direction := e.plan.TimeRange, "ASC"
	request := *e.request
	request.Query = plan.Request{Start: new(min(bounds.Min, math.MaxInt64-1) + 1)}
	if e.plan.TimeOrder == plan.NewestFirst {
		request.Query, direction = plan.Request{End: &bounds.Max}, "DESC"
	}
	request.Query.SQL = fmt.Sprintf("SELECT epoch_ns(_time) FROM %s ORDER BY _time %s LIMIT 1 OFFSET %d", e.plan.Table, direction, e.plan.Limit+e.plan.Offset-1)
	compiled, err := e.query.Compile(ctx, request.Query)
	if err != nil {
		return bounds, err
	}
	probe := execution{coordinator: e.coordinator, request: &request, id: rand.Text(), plan: compiled, tenant: e.tenant, lowMemory: e.lowMemory}
	listing.Files = slices.Clone(listing.Files)
	response, err := probe.execute(ctx, &listing)
	if err != nil {
		return bounds, err
	}
	e.stats.Add(response.Stats)
	var rows [][1]int64
	if err := json.Unmarshal(response.Result.Rows, &rows); err != nil || len(rows) == 0 {
		return bounds, err
	}
	if e.plan.TimeOrder == plan.NewestFirst {
		return plan.TimeRange{Min: rows[0][0], Max: bounds.Max}, nil
	}
	return plan.TimeRange{Min: bounds.Min, Max: rows[0][0]}, nil
}
