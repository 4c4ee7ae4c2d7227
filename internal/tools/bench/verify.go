package bench

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/tenant"
)

// requestsPerPage keeps a result below the limit of 100,000 rows.
const requestsPerPage = 90_000

// Tables lists the tables that the driver writes.
var Tables = []tenant.Table{tenant.Logs, tenant.Spans, tenant.Events}

// numberRange is an inclusive range of request numbers.
type numberRange struct{ first, last int64 }

func (r numberRange) contains(number int64) bool { return number >= r.first && number <= r.last }

func (r numberRange) formatPredicate() string {
	return fmt.Sprintf("%s BETWEEN %d AND %d", RequestField, r.first, r.last)
}

// Stored is what a reader found of one request. The sum distinguishes a lost event beside a duplicated one from neither.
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
	return t.compareRange(table, numberRange{0, math.MaxInt64}, stored)
}

func (t *Tenant) compareRange(table tenant.Table, numbers numberRange, stored map[int64]Stored) (violations []string, isIncomplete bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// copyRange bounds how often one body is stored. A body of a BodyPool is sent as more than one request.
	type copyRange struct {
		lastIndex    int
		lower, upper int64
	}
	ranges := map[int64]copyRange{}
	for index := range t.requests {
		if r := &t.requests[index]; r.Table == table && numbers.contains(r.Number) {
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
// It leaves out the requests that were checked before their expiry.
func (d *Driver) Verify(ctx context.Context, tenants []*Tenant) error {
	return d.verifyPage(ctx, tenants, page{numbers: d.getOwnNumbers()})
}

func (d *Driver) verifyPage(ctx context.Context, tenants []*Tenant, whole page) error {
	whole.numbers.first = max(whole.numbers.first, d.lastVerifiedNumber.Load()+1)
	deadline := time.Now().Add(promisedFreshness)
	// Tenants share the query workers equally, so the largest, which are first, are checked when the others are done.
	tenants = slices.Clone(tenants)
	slices.Reverse(tenants)
	return forEachTenant(ctx, tenants, d.config.CheckConcurrency, func(ctx context.Context, t *Tenant) error {
		for _, table := range Tables {
			for {
				isLastAttempt := time.Now().After(deadline)
				stored, err := d.queryStored(ctx, t, table, whole)
				if err != nil {
					return err
				}
				violations, isIncomplete := t.compareRange(table, whole.numbers, stored)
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

// page selects requests by their numbers. times contains all of their events.
type page struct {
	numbers numberRange
	times   api.TimeRange
}

// listPages divides whole into pages of at most pageSize requests to table. The bounds between pages are also times, so that a
// page reads only its own files.
func (t *Tenant) listPages(table tenant.Table, whole page, pageSize int) (pages []page) {
	requests := slices.DeleteFunc(t.ListRequests(), func(r Request) bool { return r.Table != table || !whole.numbers.contains(r.Number) })
	slices.SortFunc(requests, func(a, b Request) int { return cmp.Compare(a.Number, b.Number) })
	requests = slices.CompactFunc(requests, func(a, b Request) bool { return a.Number == b.Number })
	rest := whole
	for ; len(requests) > pageSize; requests = requests[pageSize:] {
		newest := slices.MaxFunc(requests[:pageSize], func(a, b Request) int { return cmp.Compare(a.maxTime, b.maxTime) })
		oldest := slices.MinFunc(requests[pageSize:], func(a, b Request) int { return cmp.Compare(a.minTime, b.minTime) })
		current := rest
		current.numbers.last, current.times.End = requests[pageSize].Number-1, new(time.Unix(0, newest.maxTime+1))
		rest.numbers.first, rest.times.Start = requests[pageSize].Number, new(time.Unix(0, oldest.minTime))
		pages = append(pages, current)
	}
	return append(pages, rest)
}

func (d *Driver) queryStored(ctx context.Context, t *Tenant, table tenant.Table, whole page) (map[int64]Stored, error) {
	stored := map[int64]Stored{}
	for _, p := range t.listPages(table, whole, requestsPerPage) {
		// A result that reaches the limit has a request that was not sent.
		response, err := d.query(ctx, d.admin, t, api.QueryRequest{TimeRange: p.times, SQL: fmt.Sprintf(
			"SELECT %s, count(*), sum(user_id) FROM %s WHERE %s GROUP BY 1 LIMIT %d", RequestField, table, p.numbers.formatPredicate(), requestsPerPage+1)})
		if err != nil {
			return nil, err
		}
		for _, row := range response.Rows {
			stored[parseInteger(row[0])] = Stored{EventCount: parseInteger(row[1]), UserIDSum: parseInteger(row[2])}
		}
	}
	return stored, nil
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
