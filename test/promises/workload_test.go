package promises

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

const (
	// requestInterval is the span of _time that belongs to one request number, so a time range selects whole requests.
	requestInterval      = 2 * time.Second
	largeEventCount      = 3000
	attemptTimeout       = 12 * time.Second
	tailPositionLifetime = 45 * time.Second
	requestsSQL          = "SELECT request, count(*), %s, sum(item), min(owner), max(owner) FROM %s GROUP BY request"
	// joinedRequestsSQL equals requestsSQL only if both of its scans read the same snapshot.
	joinedRequestsSQL = `SELECT coalesce(a.request, b.request), a.row_count, a.item_count, b.item_sum, a.first_owner, b.last_owner
		FROM (SELECT request, count(*) AS row_count, %s AS item_count, min(owner) AS first_owner FROM %[2]s GROUP BY request) a
		FULL JOIN (SELECT request, sum(item) AS item_sum, max(owner) AS last_owner FROM %[2]s GROUP BY request) b ON a.request = b.request`
)

// workload runs clients and records their history.
type workload struct {
	history
	cluster   *cluster
	streams   []*stream
	eventBase time.Time
	clients   sync.WaitGroup
	// stopped is done when no new request or read may start. Retries continue.
	stopped context.Context
	stop    context.CancelFunc
}

// stream is the traffic of one tenant to one table.
type stream struct {
	*tenant
	table string
	// isThrottled marks a tenant that exceeds its quota, and does not retry.
	isThrottled bool
	// isHeavy marks a tenant whose events are too many to tail or export.
	isHeavy bool
	// hasEventIDs marks a tenant with event_id_field. Each of its attempts has another body, so only the IDs identify a retry.
	hasEventIDs bool
	// The remaining fields belong to the stream's tail client. tailCopies is nil once the position has expired.
	tailCursor string
	// tailCursorTime is the start of the last call that reached the end.
	tailCursorTime time.Time
	tailCopies     map[[2]int]int
}

func startWorkload(t *testing.T, c *cluster) *workload {
	w := &workload{cluster: c, eventBase: time.Now().UTC().Truncate(time.Hour).Add(-24 * time.Hour)}
	w.Requests = map[string][]*ingestRequest{}
	for index, table := range []string{"logs", "spans", "events", "logs"} {
		w.streams = append(w.streams, &stream{tenant: c.createTenant(t, fmt.Sprint("history-", index), nil), table: table})
	}
	w.streams = append(w.streams,
		&stream{tenant: c.createTenant(t, "history-bulk", object{"ingest_path": "bulk"}), table: "logs"},
		&stream{tenant: c.createTenant(t, "history-ids", object{"event_id_field": "id"}), table: "logs", hasEventIDs: true},
		&stream{tenant: c.createTenant(t, "history-bulk-ids", object{"event_id_field": "id", "ingest_path": "bulk"}), table: "events", hasEventIDs: true})
	limited := c.createTenant(t, "history-throttled", object{"ingest_events_per_second": 50})
	w.streams = append(w.streams, &stream{tenant: limited, table: "logs", isThrottled: true})
	for _, s := range w.streams {
		s.tailCursorTime = time.Now()
		s.tailCursor, s.tailCopies = s.startTail(t, s.table), map[[2]int]int{}
	}
	w.streams = append(w.streams, createHeavyStreams(t, c)...)
	w.origin = time.Now()
	w.stopped, w.stop = context.WithCancel(t.Context())
	w.startSnapshotClients(t)
	for index, s := range w.streams {
		if s.isHeavy {
			w.startHeavyClients(t, index, s)
			continue
		}
		for client := range 3 {
			w.startClient(index*10+client, 200*time.Millisecond, func(random *rand.Rand) { w.sendNewRequest(t.Context(), s, random) })
		}
		for client := range 2 {
			w.startClient(index*10+5+client, 600*time.Millisecond, func(random *rand.Rand) { w.runRandomRead(s, random) })
		}
		w.startClient(index*10+9, time.Second, func(*rand.Rand) { w.pollTail(s) })
	}
	w.startClient(100, 3*time.Second, w.recordCompaction)
	return w
}

// recordCompaction sometimes forces a compaction, and then queries every stream. It is rare, so that the regular merges also run.
func (w *workload) recordCompaction(random *rand.Rand) {
	if random.IntN(12) != 0 {
		return
	}
	start := w.getElapsed()
	reply := sendRequestContext(w.stopped, http.MethodPost, w.cluster.selectGateway()+"/admin/v1/compact", *adminTokenFlag, "")
	if w.decodeRead("forced compaction", reply, &object{}) {
		for _, s := range w.streams {
			w.recordQuery(s, &read{CompleteUntil: start}, object{})
		}
	}
}

// startClient calls step at random intervals of mean meanInterval until the workload stops.
func (w *workload) startClient(clientIndex int, meanInterval time.Duration, step func(*rand.Rand)) {
	random := rand.New(rand.NewPCG(*seedFlag, uint64(clientIndex)))
	w.clients.Go(func() {
		for w.stopped.Err() == nil {
			step(random)
			time.Sleep(time.Duration(random.Int64N(int64(2 * meanInterval))))
		}
	})
}

// encodeEvents returns the body of a request. Its timestamps have a fraction only if hasFraction is set.
func (w *workload) encodeEvents(s *stream, request *ingestRequest, hasFraction bool) string {
	var body strings.Builder
	for item := range request.EventCount {
		eventTime := w.eventBase.Add(time.Duration(request.Number) * requestInterval)
		if hasFraction {
			eventTime = eventTime.Add(time.Duration(item + 1))
		}
		fmt.Fprintf(&body, `{"_time":%q,"owner":%q,"id":"%d-%d","request":%d,"item":%d,"message":"event %d of request %d","extra_%d":true}`+"\n",
			eventTime.Format(time.RFC3339Nano), s.id, request.Number, item, request.Number, item, item, request.Number, request.Number%40)
	}
	if request.EventCount == largeEventCount {
		body.WriteString(strings.Repeat(" ", 9<<20)) // A request of over 8 MiB goes to an overflow partition.
	}
	return body.String()
}

// reorderLines returns a body with the same events that differs for each attemptNumber.
func reorderLines(body string, attemptNumber int) string {
	lines := slices.Collect(strings.Lines(body))
	first := attemptNumber % len(lines)
	return strings.Join(slices.Concat(lines[first:], lines[:first]), "") + strings.Repeat("\n", attemptNumber)
}

// sendNewRequest sends one request as a client might: with or without a key, malformed, twice at once, with a
// short timeout, or again much later.
func (w *workload) sendNewRequest(ctx context.Context, s *stream, random *rand.Rand) {
	request := &ingestRequest{EventCount: 1 + random.IntN(40)}
	if random.IntN(100) == 0 && !s.isThrottled {
		request.EventCount = largeEventCount
	} else if s.isHeavy {
		request.EventCount += heavyEventCount
	}
	hasKey, hasFraction, isMalformed := random.IntN(2) == 0, random.IntN(4) != 0, random.IntN(30) == 0
	request.Idempotent = hasKey || hasFraction || s.hasEventIDs
	w.runLocked(func() {
		request.Number = len(w.Requests[s.id])
		w.Requests[s.id] = append(w.Requests[s.id], request)
	})
	body := w.encodeEvents(s, request, hasFraction)
	if isMalformed {
		body += `{"truncated":`
	}
	var headers []string
	if hasKey {
		headers = []string{"Idempotency-Key", fmt.Sprint("request-", request.Number)}
	}
	var startedAttempts atomic.Int32
	sendAttempt := func(timeout time.Duration) response {
		body := body
		if s.hasEventIDs && !isMalformed {
			body = reorderLines(body, int(startedAttempts.Add(1)))
		}
		record := attempt{Start: w.getElapsed(), Gateway: w.cluster.selectGateway()}
		reply := sendRequestWithTimeout(timeout, http.MethodPost, record.Gateway+"/v1/ingest/"+s.table, s.key, body, headers...)
		record.End, record.Status = w.getElapsed(), reply.status
		w.runLocked(func() { request.Attempts = append(request.Attempts, record) })
		w.checkIngestResponse(request, isMalformed, reply)
		return reply
	}
	if copyDelay := time.Duration(random.IntN(2)) * time.Duration(random.Int64N(int64(40*time.Second))); random.IntN(4) == 0 {
		w.clients.Go(func() {
			select {
			case <-time.After(copyDelay):
			case <-w.stopped.Done():
			}
			sendAttempt(attemptTimeout)
		})
	}
	timeout := 3 * time.Second
	if random.IntN(10) == 0 {
		timeout = time.Duration(1+random.IntN(15)) * time.Millisecond
	}
	isAbandoned := s.isThrottled || random.IntN(10) == 0
	for attemptCount := 1; sendAttempt(timeout).isRetryable() && !isAbandoned && attemptCount < 100 && ctx.Err() == nil; attemptCount++ {
		timeout = min(2*max(timeout, time.Second), attemptTimeout)
		time.Sleep(200 * time.Millisecond)
	}
}

// checkIngestResponse expects `"idempotent": false` exactly for the requests that the history may store more than once.
func (w *workload) checkIngestResponse(request *ingestRequest, isMalformed bool, reply response) {
	var body struct {
		Accepted   int
		Idempotent *bool
	}
	switch {
	case reply.checkErrorForm() != nil:
		w.addViolation("ingest: %v", reply.checkErrorForm())
	case reply.isRetryable(), isMalformed && reply.status == http.StatusBadRequest:
	case isMalformed, reply.status != http.StatusOK, json.Unmarshal(reply.body, &body) != nil,
		body.Accepted != request.EventCount, (body.Idempotent == nil || *body.Idempotent) != request.Idempotent:
		w.addViolation("ingest of %d events (idempotent %t, malformed %t) returned %s", request.EventCount, request.Idempotent, isMalformed, reply)
	}
}

// decodeRead decodes a successful response into result. Any other response must be retryable and well formed.
func (w *workload) decodeRead(operation string, reply response, result any) bool {
	if reply.status == http.StatusOK && json.Unmarshal(reply.body, result) == nil {
		return true
	}
	if err := reply.checkErrorForm(); err != nil || !reply.isRetryable() {
		w.addViolation("%s returned %s (%v)", operation, reply, err)
	}
	return false
}

func (w *workload) runRandomRead(s *stream, random *rand.Rand) {
	if random.IntN(8) == 0 {
		w.recordListing(s)
		return
	}
	record := &read{IsJoin: random.IntN(4) == 0}
	options := object{"allow_stale": random.IntN(3) == 0, "no_cache": random.IntN(3) == 0}
	if options["allow_stale"] == false && random.IntN(4) == 0 {
		options["wait_for_ingest"] = true
	}
	if random.IntN(3) == 0 { // The bounds are multiples of 50, so that the same closed ranges recur.
		w.runLocked(func() { record.First = random.IntN(len(w.Requests[s.id])/50+1) * 50 })
		record.Limit = record.First + 100
		options["start"] = w.eventBase.Add(time.Duration(record.First) * requestInterval)
		options["end"] = w.eventBase.Add(time.Duration(record.Limit) * requestInterval)
	}
	if random.IntN(4) == 0 {
		w.runLocked(func() {
			if len(w.Reads) > 0 {
				options["min_snapshot"] = w.Reads[len(w.Reads)-1].Snapshot
			}
		})
	}
	w.recordQuery(s, record, options)
}

// recordQuery runs one query, checks that each request in the result is whole, and adds record to the history.
func (w *workload) recordQuery(s *stream, record *read, options object) bool {
	itemCount := "count(DISTINCT item)"
	if s.isHeavy {
		itemCount = "max(item) + 1" // The distinct count would exceed the memory limit.
	}
	options["sql"] = fmt.Sprintf(requestsSQL, itemCount, s.table)
	if record.IsJoin {
		options["sql"] = fmt.Sprintf(joinedRequestsSQL, itemCount, s.table)
	}
	record.Tenant, record.Start = s.id, w.getElapsed()
	reply := sendRequestWithTimeout(attemptTimeout, http.MethodPost, w.cluster.selectGateway()+"/v1/query", s.key, encodeJSON(options))
	record.End = w.getElapsed()
	var result queryResult
	if !w.decodeRead("query", reply, &result) {
		return false
	}
	record.Snapshot, record.Stale = result.Stats.Snapshot, result.Stats.Stale
	if record.LagSeconds = result.Stats.LagSeconds; record.LagSeconds != nil {
		// The server's end of the query lies between Start and End, so only Start gives a sound bound.
		record.CompleteUntil = max(record.CompleteUntil, record.Start-time.Duration(*record.LagSeconds*float64(time.Second)))
	}
	if record.WaitForIngest = options["wait_for_ingest"] == true; record.WaitForIngest {
		record.CompleteUntil = record.Start
	}
	if minSnapshot, _ := options["min_snapshot"].(int64); record.Snapshot < minSnapshot || record.Stale && options["allow_stale"] != true {
		w.addViolation("query %s returned stats %+v", encodeJSON(options), result.Stats)
	}
	var requests []*ingestRequest
	w.runLocked(func() { requests = w.Requests[s.id] })
	record.Copies = make([]uint8, len(requests))
	for _, row := range result.Rows {
		getInteger := func(column int) int { value, _ := row[column].(float64); return int(value) }
		number, rowCount := getInteger(0), getInteger(1)
		if row[4] != s.id || row[5] != s.id || number >= len(requests) || number < record.First || record.Limit > 0 && number >= record.Limit {
			w.addViolation("query %s of %s returned the foreign row %v", encodeJSON(options), s.id, row)
			continue
		}
		eventCount := requests[number].EventCount
		copies := rowCount / eventCount
		if rowCount%eventCount != 0 || getInteger(2) != eventCount || getInteger(3) != copies*eventCount*(eventCount-1)/2 {
			w.addViolation("snapshot %d of %s has part of a request of %d events: %v", record.Snapshot, s.id, eventCount, row)
		}
		record.Copies[number] = uint8(min(copies, 255))
		record.RowCount += rowCount
	}
	w.runLocked(func() { w.Reads = append(w.Reads, record) })
	return true
}

func (w *workload) recordListing(s *stream) {
	record := &read{Tenant: s.id, Start: w.getElapsed(), IsListing: true}
	url := w.cluster.selectGateway() + "/admin/v1/tenants/" + s.id + "/files?table=" + s.table
	var listing fileListing
	if w.decodeRead("file listing", sendRequestWithTimeout(attemptTimeout, http.MethodGet, url, *adminTokenFlag, ""), &listing) {
		record.End, record.Snapshot, record.RowCount = w.getElapsed(), listing.Snapshot, listing.sumRows()
		w.runLocked(func() { w.Reads = append(w.Reads, record) })
	}
}

type tailPage struct {
	Events []struct {
		Event struct{ Request, Item int }
	}
	Cursor  string
	HasMore bool `json:"has_more"`
}

func (n *tenant) startTail(t *testing.T, table string) (cursor string) {
	t.Helper()
	return decodeJSON[tailPage](t, requireStatus(t, http.StatusOK, n.postJSON("/v1/tail", object{"table": table})).body).Cursor
}

// pollTail reads the stream's tail, and reports whether it has reached the end or has expired.
func (w *workload) pollTail(s *stream) bool {
	for s.tailCopies != nil {
		start := time.Now()
		body := encodeJSON(object{"table": s.table, "cursor": s.tailCursor})
		reply := sendRequestWithTimeout(attemptTimeout, http.MethodPost, w.cluster.selectGateway()+"/v1/tail", s.key, body)
		if code, _ := reply.getError(); code == "tail_position_expired" {
			if age := time.Since(s.tailCursorTime); age < tailPositionLifetime {
				w.addViolation("a tail position of %s expired after %s, expected at least %s", s.id, age, tailPositionLifetime)
			}
			s.tailCopies = nil
			break
		}
		var page tailPage
		if !w.decodeRead("tail", reply, &page) {
			return false
		}
		s.tailCursor = page.Cursor
		for _, element := range page.Events {
			s.tailCopies[[2]int{element.Event.Request, element.Event.Item}]++
		}
		if !page.HasMore {
			s.tailCursorTime = start
			break
		}
	}
	return true
}
