package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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
	scanPeriod = 30 * 24 * time.Hour
	// maxScanPoolEvents bounds the distinct events of a scanning tenant. Further ones repeat them.
	maxScanPoolEvents  = 2_000_000
	preloadConcurrency = 128
	// limitPropagation is the time in which a changed limit takes effect.
	limitPropagation = 5 * time.Second
)

// scanStatement has a count as its first column, like a panel, and an exact answer.
type scanStatement struct {
	table   tenant.Table
	measure measure
	sql     string // the text after the first column
}

var scanStatements = []scanStatement{
	{tenant.Logs, timeoutCount, `, max(length(message)) FROM logs WHERE regexp_matches(message, '(?i)[:;] +[a-z]/[a-z] t.m[e]+o\w+$')`},
	{tenant.Spans, eventCount, `, count(DISTINCT span_id), count(DISTINCT trace_id) FROM spans`},
	{tenant.Logs, eventCount, `, time_bucket(INTERVAL '1 day', _time) AS day, service, max(duration_ms), min(message) FROM logs GROUP BY day, service ORDER BY day, service`},
	{tenant.Logs, measureCount, `, _time, message FROM logs GROUP BY _time, message ORDER BY n DESC, _time, message LIMIT 10`},
}

// scanner is a tenant that keeps uncached queries over 30 days in flight during the noisy blocks.
type scanner struct {
	*scenarioRun
	// share is the tenant's part of ScanEvents.
	share, weight float64
	// scanCount is the number of queries in flight, over all drivers.
	scanCount int
	// statementCount limits the scanStatements in use. 0 means all.
	statementCount int
	tenant         *Tenant
	// answers maps a statement to its first answer. The data does not change, so later answers must equal it.
	answers sync.Map
}

func (s *scanner) prepare(ctx context.Context) error { return scanners{s}.prepare(ctx) }

// scanners are tenants with equal data that scan at the same time.
type scanners []*scanner

func (all scanners) prepare(ctx context.Context) (err error) {
	first := all[0]
	load := first.newPooledLoad(nil, 0)
	load.MaxRequests = first.divideCount(int(float64(first.ScanEvents)*first.share)/load.RequestEvents + 1)
	load.Pool = first.NewBodyPool(load.BodyFormat, min(load.MaxRequests, maxScanPoolEvents/load.RequestEvents+1), scanPeriod)
	load.Concurrency, load.ProbeRate = preloadConcurrency, 0
	for _, s := range all {
		if s.tenant, err = s.createNoisyTenant(ctx, s.getLimits(nil)); err != nil {
			return err
		}
		load.Tenants = []*Tenant{s.tenant}
		s.RunIngest(ctx, load, time.Now().Add(time.Hour))
	}
	return first.Verify(ctx, all.listTenants())
}

func (all scanners) listTenants() (tenants []*Tenant) {
	for _, s := range all {
		tenants = append(tenants, s.tenant)
	}
	return tenants
}

func (all scanners) runBlock(ctx context.Context, block period) {
	var group sync.WaitGroup
	defer group.Wait()
	for _, s := range all {
		group.Go(func() { s.runBlock(ctx, block) })
	}
}

func (all scanners) check(context.Context) []Check {
	scans := all[0].summarizeBlocks(all.listTenants(), all[0].noisyBlocks).Panels
	lateCount := 0.0
	for _, s := range all {
		for _, block := range s.calmBlocks {
			lateCount += s.tenant.countFinishedQueries(block.start, block.end)
		}
	}
	return []Check{
		newMaxCheck(fmt.Sprintf("scans that failed, of %d (p50 %.1f s, max %.1f s)", scans.Count, scans.P50/1e3, scans.Max/1e3), float64(scans.FailureCount), 0),
		newMaxCheck("scans that outlasted --recovery, which lowers the ratios", lateCount, 0),
	}
}

func (s *scanner) getLimits(overrides map[string]any) map[string]any {
	limits := map[string]any{"weight": s.weight, "ingest_events_per_second": int64(4 * s.PeakRate)}
	for name, value := range overrides {
		limits[name] = value
	}
	return limits
}

func (s *scanner) runBlock(ctx context.Context, block period) {
	statements := scanStatements[:cmp.Or(s.statementCount, len(scanStatements))]
	var group sync.WaitGroup
	defer group.Wait()
	for first := range s.divideCount(max(s.scanCount, 1)) {
		group.Go(func() {
			for index := first + s.config.DriverIndex; ctx.Err() == nil && time.Now().Before(block.end); index++ {
				start := time.Now()
				s.tenant.addPanelSample(panelSample{sample: newSample(start, s.scanWithRetries(ctx, statements[index%len(statements)]))})
			}
		})
	}
}

// scanWithRetries obeys Retry-After, as a client must.
func (s *scanner) scanWithRetries(ctx context.Context, statement scanStatement) error {
	for deadline := time.Now().Add(retryTimeout); ; {
		err := s.scan(ctx, statement)
		reply, isReply := errors.AsType[*client.Error](err)
		if !isReply || reply.RetryAfter == 0 || time.Now().After(deadline) || !retry.Sleep(ctx, reply.RetryAfter) {
			return err
		}
		s.tenant.throttleCount.Add(1)
	}
}

func (s *scanner) scan(ctx context.Context, statement scanStatement) error {
	request := api.QueryRequest{SQL: s.formatCount() + statement.sql}
	request.NoCache, request.NoReadCache, request.AllowStale = true, s.ColdScans, s.config.AllowStale
	gateways := s.noisyGateways[s.tenant] // The reason is that of newNoisyLoad.
	response, err := s.query(ctx, gateways[rand.IntN(len(gateways))], s.tenant, request)
	if err != nil {
		return err
	}
	if statement.measure < measureCount {
		if expected, _ := s.tenant.getBounds(statement.table, statement.measure, time.Unix(0, 0), time.Unix(0, 0), time.Now()); sumCounts(response) != expected {
			s.addViolation("tenant %s: %q counts %d events: expected %d", s.tenant.ID, request.SQL, sumCounts(response), expected)
		}
	}
	answer := fmt.Sprintf("%s", response.Rows)
	if first, _ := s.answers.LoadOrStore(request.SQL, answer); first != answer {
		s.addViolation("tenant %s: %q returns %.200s: expected %.200s", s.tenant.ID, request.SQL, answer, first)
	}
	return nil
}

func (s *scanner) check(ctx context.Context) []Check {
	checks := scanners{s}.check(ctx)
	if s.share < 1 || s.config.DriverCount > 1 || s.hasFault() {
		return checks
	}
	largest := scanStatements[len(scanStatements)-1]
	isRefusedWith := func(code string) func() bool {
		return func() bool {
			reply, isReply := errors.AsType[*client.Error](s.scan(ctx, largest))
			return isReply && reply.Status == http.StatusBadRequest && reply.Code == code
		}
	}
	return append(checks,
		s.checkUnderLimits(ctx, "a query over its memory limit gets query_memory_limit", map[string]any{"query_memory_bytes": 1 << 20}, isRefusedWith("query_memory_limit")),
		s.checkUnderLimits(ctx, "a query over its time limit gets query_timeout", map[string]any{"query_timeout": "1ms"}, isRefusedWith("query_timeout")),
		// The scan would hold the tenant's only slot for minutes.
		s.checkUnderLimits(ctx, "a disconnected client's query stops", map[string]any{"query_concurrency": 1, "query_read_bytes_per_second": 100_000}, func() bool {
			scanCtx, cancelScan := context.WithTimeout(ctx, 50*time.Millisecond)
			defer cancelScan()
			nextCtx, cancelNext := context.WithTimeout(ctx, time.Second)
			defer cancelNext()
			next := api.QueryRequest{SQL: "SELECT count(*) FROM logs", TimeRange: api.TimeRange{End: new(time.Unix(1, 0))}}
			isInterrupted := errors.Is(s.scan(scanCtx, largest), context.DeadlineExceeded)
			_, err := s.query(nextCtx, s.pickGateway(), s.tenant, next)
			return isInterrupted && err == nil
		}))
}

// checkUnderLimits passes if condition holds once limits have taken effect.
func (s *scanner) checkUnderLimits(ctx context.Context, name string, limits map[string]any, condition func() bool) Check {
	check := newMinCheck(name, 0, 1)
	_, err := s.admin.PutTenant(ctx, s.tenant.ID, s.getLimits(limits))
	for deadline := time.Now().Add(limitPropagation); err == nil && time.Now().Before(deadline) && retry.Sleep(ctx, probeInterval); {
		if condition() {
			check = newMinCheck(name, 1, 1)
			break
		}
	}
	if _, err := s.admin.PutTenant(ctx, s.tenant.ID, s.getLimits(nil)); err != nil {
		return newMinCheck(name, 0, 1)
	}
	return check
}

// countFinishedQueries returns the queries that were answered between start and end.
func (t *Tenant) countFinishedQueries(start, end time.Time) (count float64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, s := range t.panels {
		if finished := s.scheduled + s.latency; finished >= getOffset(start) && finished < getOffset(end) && !s.hasFailed {
			count++
		}
	}
	return count
}
