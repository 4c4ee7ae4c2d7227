package bench

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/retry"
	"github.com/zorvane/zorvane/internal/tenant"
)

// requestsPerPage keeps a result below the limit of 100,000 rows.
const requestsPerPage = 90_000

// Tables lists the tables that the driver writes.
var Tables = []tenant.Table{tenant.Logs, tenant.Spans, tenant.Events}

// Stored is what a reader found of one request. The sum tells a lost event beside a duplicated one from neither.
type Stored struct {
	EventCount, UserIDSum int64
}

func (r *Request) getStored() Stored { return Stored{r.measures[eventCount], r.measures[userIDSum]} }

// countCopies returns how many copies of request s holds, and whether it holds nothing else.
func (s Stored) countCopies(request *Request) (count int64, isWhole bool) {
	body := request.getStored()
	count = s.EventCount / body.EventCount
	return count, s == Stored{count * body.EventCount, count * body.UserIDSum}
}

// CompareStored returns the violations of exactly-once in stored, which maps
// request numbers to what one table of t holds, and whether one is an absent request.
func (t *Tenant) CompareStored(table tenant.Table, stored map[int64]Stored) (violations []string, isIncomplete bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// copyRange bounds how often one body is stored. A body of a BodyPool is sent as more than one request.
	type copyRange struct {
		lastIndex    int
		lower, upper int64
	}
	ranges := map[int64]copyRange{}
	for index := range t.requests {
		if r := &t.requests[index]; r.Table == table {
			lower, upper := t.getCopyBoundsLocked(index)
			ranges[r.Number] = copyRange{index, ranges[r.Number].lower + lower, ranges[r.Number].upper + upper}
		}
	}
	matchedCount := 0
	for number, copies := range ranges {
		actual, isStored := stored[number]
		if isStored {
			matchedCount++
		}
		request := &t.requests[copies.lastIndex]
		var violation string
		switch copyCount, isWhole := actual.countCopies(request); {
		case isStored && copies.upper == 0:
			violation = fmt.Sprintf("refused request %d is stored", number)
		case copyCount > copies.upper || !isWhole:
			violation = fmt.Sprintf("request %d is stored as %+v: expected %d to %d times %+v", number, actual, copies.lower, copies.upper, request.getStored())
		case copyCount < copies.lower:
			isIncomplete = true
			violation = fmt.Sprintf("acknowledged request %d is lost: found %d of %d copies", number, copyCount, copies.lower)
		default:
			continue
		}
		violations = append(violations, fmt.Sprintf("tenant %s: %s (%s)", t.ID, violation, t.describeAttemptsLocked(copies.lastIndex)))
	}
	if matchedCount < len(stored) {
		violations = append(violations, fmt.Sprintf("tenant %s: %s holds %d requests that were not sent to it", t.ID, table, len(stored)-matchedCount))
	}
	return violations, isIncomplete
}

// Verify checks through queries that each request of tenants is stored as its
// outcome demands. It waits for the promised freshness before it calls a request lost.
func (d *Driver) Verify(ctx context.Context, tenants []*Tenant) error {
	deadline := time.Now().Add(promisedFreshness)
	// Tenants share the query workers equally, so the largest, which are first, are checked when the others are done.
	tenants = slices.Clone(tenants)
	slices.Reverse(tenants)
	return forEachTenant(ctx, tenants, d.config.CheckConcurrency, func(ctx context.Context, t *Tenant) error {
		for _, table := range Tables {
			for {
				isLastAttempt := time.Now().After(deadline)
				stored, err := d.queryStored(ctx, t, table)
				if err != nil {
					return err
				}
				violations, isIncomplete := t.CompareStored(table, stored)
				if isIncomplete && !isLastAttempt && retry.Sleep(ctx, time.Second) {
					continue
				}
				for _, violation := range violations {
					d.addViolation("%s", violation)
				}
				break
			}
		}
		return nil
	})
}

func (d *Driver) queryStored(ctx context.Context, t *Tenant, table tenant.Table) (map[int64]Stored, error) {
	stored := map[int64]Stored{}
	for last := int64(-1); ; {
		response, err := d.query(ctx, d.admin, t, api.QueryRequest{SQL: fmt.Sprintf(
			"SELECT %[1]s, count(*), sum(user_id) FROM %[2]s WHERE %[1]s > %[3]d AND %[4]s GROUP BY 1 ORDER BY 1 LIMIT %[5]d",
			RequestField, table, last, d.formatOwnRequests(), requestsPerPage)})
		if err != nil {
			return nil, err
		}
		for _, row := range response.Rows {
			last = parseInteger(row[0])
			stored[last] = Stored{EventCount: parseInteger(row[1]), UserIDSum: parseInteger(row[2])}
		}
		if len(response.Rows) < requestsPerPage {
			return stored, nil
		}
	}
}

// MeasureStorage returns the bytes per event of the tenants' listed files.
func (d *Driver) MeasureStorage(ctx context.Context, tenants []*Tenant) (float64, error) {
	var byteCount, rowCount atomic.Int64
	err := forEachTenant(ctx, tenants, adminConcurrency, func(ctx context.Context, t *Tenant) error {
		for _, table := range Tables {
			list, err := d.admin.ListFiles(ctx, t.ID, table)
			if err != nil {
				return err
			}
			for _, file := range list.Files {
				byteCount.Add(file.Size)
				rowCount.Add(file.Rows)
			}
		}
		return nil
	})
	return float64(byteCount.Load()) / float64(max(rowCount.Load(), 1)), err
}
