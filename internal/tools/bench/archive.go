package bench

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	// archiveWindow stays within the default retention.
	archiveWindow    = 29 * day
	idSearchInterval = 5 * time.Second
	// An ID is in every link of its file. maxSearchedLinks is about the number of files that a lookup opens in a full month without links.
	maxSearchedLinks = 40
)

// archiveScan is a query over the whole archive. Its first column adds up to measure, unless that is measureCount.
type archiveScan struct {
	name    string
	measure measure
	sql     string
}

var archiveScans = []archiveScan{
	{"two columns", eventCount, `SELECT count(*), service, avg(duration_ms) FROM logs GROUP BY service`},
	{"a substring", timeoutCount, `SELECT count(*) FROM logs WHERE message LIKE '%/o timeou%'`},
	{"a million groups", measureCount, `SELECT count(*) AS n, user_id FROM logs GROUP BY user_id ORDER BY n DESC LIMIT 10`},
}

// archive is a tenant that has only linked history. It scans that, and searches it for IDs.
type archive struct {
	*Driver
	tenant *Tenant
	scans  sync.WaitGroup
	// scanSamples has an element for each of archiveScans, once scans has ended.
	scanSamples []sample
	// searchReadCounts has the object reads of each ID search that was answered. tenant.mutex guards it.
	searchReadCounts []int64
}

// getRate returns the events per second at which the archive's logs have the rows of a scan.
func (a *archive) getRate() float64 {
	return fullScanRows * a.getTotalRate() / fullRate / tableShares[tenant.Logs] / archiveWindow.Seconds()
}

// runScans runs each of archiveScans once, without caches.
func (a *archive) runScans(ctx context.Context) {
	for _, scan := range archiveScans {
		request, start := api.QueryRequest{SQL: scan.sql}, time.Now()
		request.NoCache, request.NoReadCache = true, true
		response, err := a.query(ctx, a.admin, a.tenant, request)
		a.scanSamples = append(a.scanSamples, newSample(start, err))
		if err == nil && scan.measure < measureCount {
			expected, _ := a.tenant.getBounds(tenant.Logs, scan.measure, time.Unix(0, 0), time.Unix(0, 0), start)
			a.checkCount(request.SQL, sumCounts(response), expected)
		}
	}
}

// runIDSearches searches the whole archive for a new bare ID in each interval until end. Every second ID is absent.
func (a *archive) runIDSearches(ctx context.Context, end time.Time) {
	var group sync.WaitGroup
	defer group.Wait()
	random, links := a.newRandom(), selectSearchedLinks(a.tenant.history[tenant.Logs])
	order := random.Perm(len(links))
	for index, scheduled := 0, time.Now(); scheduled.Before(end) && retry.Sleep(ctx, time.Until(scheduled)); index, scheduled = index+1, scheduled.Add(idSearchInterval) {
		id, expected := fmt.Sprintf("%016x%016x", random.Uint64(), random.Uint64()), int64(0)
		if link := links[order[index/2%len(order)]]; index%2 == 0 && link.file.traceID != "" {
			id, expected = link.file.traceID, int64(link.count*link.file.traceEventCount)
		}
		group.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, panelTimeout)
			defer cancel()
			request := api.QueryRequest{SQL: fmt.Sprintf("SELECT count(*) FROM logs WHERE search('%s')", id)}
			request.AllowStale = a.isStaleAllowed(scheduled)
			response, err := a.query(ctx, a.pickGateway(), a.tenant, request)
			if a.tenant.addSample(&a.tenant.searches, scheduled, err); err == nil {
				a.checkCount(request.SQL, sumCounts(response), expected)
				a.tenant.mutex.Lock()
				defer a.tenant.mutex.Unlock()
				a.searchReadCounts = append(a.searchReadCounts, response.Stats.ObjectReads)
			}
		})
	}
}

// selectSearchedLinks returns those of links whose files have up to maxSearchedLinks, or else the fewest.
func selectSearchedLinks(links []historyLink) []historyLink {
	fewest := slices.MinFunc(links, func(a, b historyLink) int { return a.count - b.count }).count
	return slices.DeleteFunc(slices.Clone(links), func(link historyLink) bool { return link.count > max(maxSearchedLinks, fewest) })
}

func (a *archive) checkCount(sql string, count, expected int64) {
	if count != expected {
		a.addViolation("tenant %s: %q counts %d events: expected %d", a.tenant.ID, sql, count, expected)
	}
}
