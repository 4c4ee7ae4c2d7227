package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"strconv"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/platform/retry"
)

const (
	// promisedFreshness is the age after which an acknowledged event must be in every answer.
	promisedFreshness = 30 * time.Second
	probeInterval     = 200 * time.Millisecond
)

// sumCounts returns the sum of the first column.
func sumCounts(response api.QueryResponse) (total int64) {
	for _, row := range response.Rows {
		total += parseInteger(row[0])
	}
	return total
}

// parseInteger returns 0 for null.
func parseInteger(value json.RawMessage) int64 {
	number, _ := strconv.ParseInt(string(value), 10, 64)
	return number
}

// CountRunningProbes returns how many probed requests that were acknowledged before end are not visible yet.
func (d *Driver) CountRunningProbes(end time.Time) (count int) {
	for request := range d.runningProbes.Range {
		if request.(*Request).finished < getOffset(end) {
			count++
		}
	}
	return count
}

// probeFreshness polls until an acknowledged request is visible, and checks that it appears whole.
func (d *Driver) probeFreshness(ctx context.Context, t *Tenant, request *Request) {
	d.runningProbes.Store(request, nil)
	defer d.runningProbes.Delete(request)
	ctx, cancel := context.WithTimeout(ctx, retryTimeout)
	defer cancel()
	query := api.QueryRequest{SQL: fmt.Sprintf("SELECT count(*) FROM %s WHERE %s = %d", request.Table, RequestField, request.Number)}
	query.Start, query.End = new(time.Unix(0, request.minTime)), new(time.Unix(0, request.maxTime+1))
	for retry.Sleep(ctx, probeInterval) {
		response, err := d.query(ctx, d.pickGateway(), t, query)
		if err != nil {
			continue
		}
		if count := parseInteger(response.Rows[0][0]); count > 0 {
			if count != request.GetEventCount() && !request.lacksIdentity {
				d.addViolation("tenant %s: request %d of %d events appeared with %d", t.ID, request.Number, request.GetEventCount(), count)
			}
			break
		}
	}
	t.addSample(&t.probes, processStart.Add(request.finished), ctx.Err())
}
