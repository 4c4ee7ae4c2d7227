package bench

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvane/zorvane/internal/tenant"
)

// RequestField is the field that the driver adds to every event. It holds the number of the event's request.
const RequestField = "request"

// Outcome is the result of an ingest request as its client observed it.
type Outcome uint8

// The outcomes. A request in flight is Unknown.
const (
	Unknown      Outcome = iota // stored whole or not at all
	Acknowledged                // stored exactly once
	Refused                     // every attempt got a 4xx, so it is not stored
)

// measure names a number that both the driver and a query can compute over a set of events.
type measure uint8

const (
	eventCount measure = iota
	errorCount
	serverErrorCount
	routeCount
	timeoutCount
	userCount
	userIDSum
	measureCount
)

// measurePatterns holds the text that occurs once in each event that a measure counts.
var measurePatterns = [measureCount][]byte{
	errorCount:       []byte(`"level":"error"`),
	serverErrorCount: []byte(`"status":5`),
	routeCount:       []byte(`"route":`),
	timeoutCount:     []byte(`: i/o timeout"`),
}

func measureBody(body []byte, count int) (measures [measureCount]int64) {
	measures[eventCount] = int64(count)
	for index, pattern := range measurePatterns {
		if pattern != nil {
			measures[index] = int64(bytes.Count(body, pattern))
		}
	}
	for {
		var isFound bool
		if _, body, isFound = bytes.Cut(body, []byte(`"user_id":`)); !isFound {
			return measures
		}
		var id int64
		for ; body[0]-'0' < 10; body = body[1:] {
			id = 10*id + int64(body[0]-'0')
		}
		measures[userCount]++
		measures[userIDSum] += id
	}
}

// Request is the record of one ingest request. Times are relative to processStart.
type Request struct {
	// Number is the value of RequestField. Requests with the same body of a BodyPool share it.
	Number  int64
	Table   tenant.Table
	Outcome Outcome

	// lacksIdentity is true if the request has no key and its body does not identify it. Each attempt is then a new request.
	lacksIdentity bool
	// throttleCount and failureCount count the attempts that got 429, and that failed in any other way.
	throttleCount, failureCount int32
	scheduled, finished         time.Duration
	// lateness is the part of the latency for which the driver was behind its schedule.
	lateness time.Duration
	// minTime and maxTime bound the events' _time, in Unix nanoseconds.
	minTime, maxTime int64
	measures         [measureCount]int64
}

// GetEventCount returns the number of events in the request.
func (r *Request) GetEventCount() int64 { return r.measures[eventCount] }

// ContainsTime reports whether unixNanos is within the bounds of the request's event times.
func (r *Request) ContainsTime(unixNanos int64) bool {
	return unixNanos >= r.minTime && unixNanos <= r.maxTime
}

// sample is the record of one dashboard query, search or freshness probe.
type sample struct {
	scheduled, latency time.Duration
	hasFailed          bool
}

// newSample returns the sample of an operation that has just ended with err.
func newSample(scheduled time.Time, err error) sample {
	return sample{scheduled: getOffset(scheduled), latency: time.Since(scheduled), hasFailed: err != nil}
}

var processStart = time.Now()

func getOffset(t time.Time) time.Duration { return t.Sub(processStart) }

// Tenant is a tenant and the record of everything that was sent in its name.
type Tenant struct {
	ID, Key string

	// throttleCount counts the attempts that got 429 so far.
	throttleCount atomic.Int64
	agents        agentState

	mutex            sync.Mutex
	requests         []Request
	attempts         [][]attemptRecord // of each element of requests
	panels           []panelSample
	probes, searches []sample
	// history holds the linked files of each table. It does not change once the load has started.
	history map[tenant.Table][]historyLink
}

// ListRequests returns a copy of the tenant's ingest record.
func (t *Tenant) ListRequests() []Request {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clone(t.requests)
}

// computeFirstTryPercentage returns the share of the requests that were acknowledged at their first attempt.
func (t *Tenant) computeFirstTryPercentage() float64 {
	firstTryCount, requests := 0, t.ListRequests()
	for _, r := range requests {
		if r.Outcome == Acknowledged && r.throttleCount+r.failureCount == 0 {
			firstTryCount++
		}
	}
	return 100 * float64(firstTryCount) / float64(max(len(requests), 1))
}

// addRequest must be called before the request is sent. It returns the index for updateRequest.
func (t *Tenant) addRequest(request Request) int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.requests, t.attempts = append(t.requests, request), append(t.attempts, nil)
	return len(t.requests) - 1
}

func (t *Tenant) updateRequest(index int, request Request) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.requests[index] = request
}

func (t *Tenant) addSample(samples *[]sample, scheduled time.Time, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	*samples = append(*samples, newSample(scheduled, err))
}

// getBounds returns the range in which a measure over the events of table must lie, if their window starts between
// earliestStart and latestStart, and every request acknowledged before visibleBefore is visible.
func (t *Tenant) getBounds(table tenant.Table, m measure, earliestStart, latestStart, visibleBefore time.Time) (lower, upper int64) {
	earliestNanos, latestNanos, visibleOffset := earliestStart.UnixNano(), latestStart.UnixNano(), getOffset(visibleBefore)
	for _, link := range t.history[table] {
		fileLower, fileUpper := link.file.getBounds(m, earliestNanos, latestNanos)
		lower, upper = lower+int64(link.count)*fileLower, upper+int64(link.count)*fileUpper
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index := range t.requests {
		r := &t.requests[index]
		if r.Table != table || r.Outcome == Refused || r.maxTime < earliestNanos {
			continue
		}
		_, maxCopyCount := t.getCopyBoundsLocked(index)
		upper += maxCopyCount * r.measures[m]
		if r.Outcome == Acknowledged && r.finished < visibleOffset && r.minTime >= latestNanos {
			lower += r.measures[m]
		}
	}
	return lower, upper
}
