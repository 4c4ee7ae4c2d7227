package bench

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"sort"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	// minExpiryMargin is the least time between the start of a query and the expiry of the events that it expects.
	minExpiryMargin = 20 * time.Second
	// checkAgePeriods is the age of the oldest request when its check starts, in intervals between checks.
	checkAgePeriods = 7
)

// getMaxQueriedAge returns the age up to which a query may expect an event not to have expired.
func (d *Driver) getMaxQueriedAge() time.Duration {
	retention := cmp.Or(d.config.Retention, tenant.DefaultRetention.Duration())
	return retention - max(retention/(checkAgePeriods+1), minExpiryMargin)
}

// verifyBeforeExpiry checks the requests of each period as late as it can, so that they have been through every tier.
func (d *Driver) verifyBeforeExpiry(ctx context.Context, tenants []*Tenant, end time.Time) {
	period := d.getMaxQueriedAge() / checkAgePeriods
	var unchecked []page
	for due := time.Now().Add(period); due.Before(end) && retry.Sleep(ctx, time.Until(due)); due = due.Add(period) {
		sent := page{numbers: numberRange{d.getOwnNumbers().first, d.newRequestNumber()}}
		sent.times.End = new(time.Now().Add(time.Second + time.Duration(d.config.RequestEvents)*defaultEventInterval))
		if unchecked = append(unchecked, sent); len(unchecked) < checkAgePeriods {
			continue
		}
		lastNumber := unchecked[0].numbers.last
		if err := d.verifyPage(ctx, tenants, unchecked[0]); err != nil {
			d.addViolation("the check up to request %d did not finish: %v", lastNumber, err)
		}
		d.lastVerifiedNumber.Store(lastNumber)
		unchecked = unchecked[1:]
	}
}

// runSearches starts Config.Searches per second until end. It prefers the first tenants, as the ingest load does.
func (d *Driver) runSearches(ctx context.Context, tenants []*Tenant, end time.Time) {
	if d.config.Searches <= 0 {
		return
	}
	var group sync.WaitGroup
	defer group.Wait()
	random, interval := d.newRandom(), time.Duration(float64(time.Second)/d.config.Searches)
	for scheduled := time.Now(); scheduled.Before(end) && retry.Sleep(ctx, time.Until(scheduled)); scheduled = scheduled.Add(interval) {
		t, now := tenants[int(math.Pow(random.Float64(), 4)*float64(len(tenants)))], getOffset(scheduled)
		if request, exists := t.pickRequest(now-d.getMaxQueriedAge(), now-promisedFreshness, random.Float64()); exists {
			group.Go(func() { t.addSample(&t.searches, scheduled, d.searchRequest(ctx, t, &request)) })
		}
	}
}

// pickRequest returns a request to the logs that was sent and acknowledged between start and end, at about fraction of them.
func (t *Tenant) pickRequest(start, end time.Duration, fraction float64) (Request, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	first := sort.Search(len(t.requests), func(index int) bool { return t.requests[index].scheduled >= start })
	for _, r := range t.requests[first+int(fraction*float64(len(t.requests)-first)):] {
		if r.Table == tenant.Logs && r.Outcome == Acknowledged && !r.lacksIdentity && r.scheduled >= start && r.finished < end {
			return r, true
		}
	}
	return Request{}, false
}

// searchRequest counts the events of request that have a token. The query has no time range.
func (d *Driver) searchRequest(ctx context.Context, t *Tenant, request *Request) error {
	ctx, cancel := context.WithTimeout(ctx, panelTimeout)
	defer cancel()
	sql := fmt.Sprintf("SELECT count(*) FROM logs WHERE has_token(message, 'timeout') AND %s = %d", RequestField, request.Number)
	response, err := d.query(ctx, d.pickGateway(), t, api.QueryRequest{SQL: sql})
	if count, expected := sumCounts(response), request.measures[timeoutCount]; err == nil && count != expected {
		d.addViolation("tenant %s: %q counts %d events at snapshot %d: expected %d", t.ID, sql, count, response.Stats.Snapshot, expected)
	}
	return err
}
