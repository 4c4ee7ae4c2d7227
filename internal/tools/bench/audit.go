package bench

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	// maxAuditRange spans several compactions of the audited events, and keeps a result below the row limit.
	maxAuditRange       = 3 * time.Minute
	maxConcurrentAudits = 256
)

// visibility is what queries have shown of one request.
//
// Invariant: a request appears at one snapshot and stays, so lastAbsent < firstPresent. A lost event, a read of an
// uncommitted file and a partial result each break it.
type visibility struct {
	lastAbsent, firstPresent int64
}

var unobserved = visibility{lastAbsent: -1, firstPresent: math.MaxInt64}

// Auditor lists the stored requests while faults are active, and compares each answer with the ledger and with all
// other answers.
type Auditor struct {
	driver *Driver

	mutex        sync.Mutex
	visibilities map[int64]visibility
	samples      []sample
}

// NewAuditor returns an auditor of the driver's requests.
func (d *Driver) NewAuditor() *Auditor {
	return &Auditor{driver: d, visibilities: map[int64]visibility{}}
}

// Run starts one audit per interval until ctx ends. It prefers the first tenants, as the ingest load does.
func (a *Auditor) Run(ctx context.Context, tenants []*Tenant, interval time.Duration) {
	random := a.driver.newRandom()
	var group sync.WaitGroup
	defer group.Wait()
	slots := make(chan struct{}, maxConcurrentAudits)
	for retry.Sleep(ctx, interval) {
		t, table := tenants[int(math.Pow(random.Float64(), 4)*float64(len(tenants)))], Tables[random.IntN(len(Tables))]
		options := api.ReadOptions{AllowStale: random.IntN(4) == 0, NoCache: random.IntN(2) == 0}
		start := time.Now().Add(-time.Duration(random.Int64N(int64(maxAuditRange))))
		slots <- struct{}{}
		group.Go(func() {
			defer func() { <-slots }()
			a.auditAnyGateway(context.WithoutCancel(ctx), t, table, start, options)
		})
	}
}

// auditAnyGateway tries each gateway once. It records the outcome of a strict query.
func (a *Auditor) auditAnyGateway(ctx context.Context, t *Tenant, table tenant.Table, start time.Time, options api.ReadOptions) {
	scheduled, firstIndex := time.Now(), rand.IntN(len(a.driver.gateways))
	var err error
	for attempt := range a.driver.gateways {
		if _, err = a.Audit(ctx, firstIndex+attempt, t, table, start, options); err == nil {
			break
		}
	}
	if !options.AllowStale {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.samples = append(a.samples, sample{scheduled: getOffset(scheduled), latency: time.Since(scheduled), hasFailed: err != nil})
	}
}

// Audit checks the events of one table since start through one gateway. Wrong answers are violations, not errors.
func (a *Auditor) Audit(ctx context.Context, gatewayIndex int, t *Tenant, table tenant.Table, start time.Time, options api.ReadOptions) (api.QueryStats, error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	d := a.driver
	query := api.QueryRequest{SQL: fmt.Sprintf("SELECT %s, count(*), sum(user_id) FROM %s GROUP BY 1", RequestField, table), ReadOptions: options}
	query.Start = &start
	response, err := d.query(ctx, d.gateways[gatewayIndex%len(d.gateways)], t, query)
	if client.GetStatus(err) == http.StatusInternalServerError || err == nil && response.Stats.Stale && !options.AllowStale {
		d.addViolation("tenant %s: a query with %+v was answered with %+v, %v", t.ID, options, response.Stats, err)
	}
	if err != nil {
		return api.QueryStats{}, err
	}
	stored := map[int64]Stored{}
	for _, row := range response.Rows {
		stored[parseInteger(row[0])] = Stored{EventCount: parseInteger(row[1]), UserIDSum: parseInteger(row[2])}
	}
	a.compareAnswer(t, table, start.UnixNano(), response.Stats.Snapshot, stored)
	return response.Stats, nil
}

// compareAnswer consumes stored, which holds the events since startNanos at snapshot.
func (a *Auditor) compareAnswer(t *Tenant, table tenant.Table, startNanos, snapshot int64, stored map[int64]Stored) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index := range t.requests {
		r := &t.requests[index]
		if r.Table != table || r.maxTime < startNanos {
			continue
		}
		actual, isStored := stored[r.Number]
		delete(stored, r.Number)
		if r.minTime < startNanos {
			continue
		}
		_, maxCopyCount := t.getCopyBoundsLocked(index)
		if copyCount, isWhole := actual.countCopies(r); isStored && (!isWhole || copyCount > max(maxCopyCount, 1)) {
			a.driver.addViolation("tenant %s: request %d is stored as %+v at snapshot %d: expected at most %d times %+v (%s)",
				t.ID, r.Number, actual, snapshot, maxCopyCount, r.getStored(), t.describeAttemptsLocked(index))
		}
		if isStored && r.Outcome == Refused {
			a.driver.addViolation("tenant %s: refused request %d is visible at snapshot %d", t.ID, r.Number, snapshot)
		}
		a.recordVisibilityLocked(t, r.Number, snapshot, isStored)
	}
	if len(stored) > 0 {
		a.driver.addViolation("tenant %s: %s shows %d requests that were not sent to it at snapshot %d", t.ID, table, len(stored), snapshot)
	}
}

func (a *Auditor) recordVisibilityLocked(t *Tenant, number, snapshot int64, isPresent bool) {
	seen, isKnown := a.visibilities[number]
	if !isKnown {
		seen = unobserved
	}
	wasConsistent := seen.lastAbsent < seen.firstPresent
	if isPresent {
		seen.firstPresent = min(seen.firstPresent, snapshot)
	} else {
		seen.lastAbsent = max(seen.lastAbsent, snapshot)
	}
	a.visibilities[number] = seen
	if wasConsistent && seen.lastAbsent >= seen.firstPresent {
		a.driver.addViolation("tenant %s: request %d is visible at snapshot %d but not at snapshot %d", t.ID, number, seen.firstPresent, seen.lastAbsent)
	}
}

// AuditAll checks that every request that was ever visible still is, acknowledged or not. Call it after Run has returned.
func (a *Auditor) AuditAll(ctx context.Context, tenants []*Tenant) error {
	return forEachTenant(ctx, tenants, a.driver.config.CheckConcurrency, func(ctx context.Context, t *Tenant) error {
		for _, table := range Tables {
			stored, err := a.driver.queryStored(ctx, t, table, page{numbers: a.driver.getOwnNumbers()})
			if err != nil {
				return err
			}
			a.compareAnswer(t, table, 0, a.driver.newestSnapshot.Load(), stored)
		}
		return nil
	})
}

// Summarize reports on the strict queries that started between start and end. One fails if no gateway answers it.
func (a *Auditor) Summarize(start, end time.Time) Distribution {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return newDistribution(a.samples, getOffset(start), getOffset(end))
}
