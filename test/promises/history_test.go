package promises

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// history records what the clients sent and received. Times are offsets from origin on one monotonic clock.
type history struct {
	mutex  sync.Mutex
	origin time.Time
	// Requests holds each tenant's ingest requests by number.
	Requests map[string][]*ingestRequest
	Reads    []*read
	Faults   []string
	// Violations holds those that a single response shows.
	Violations []string
}

type ingestRequest struct {
	Number, EventCount int
	// Idempotent is false if the request has no key and does not identify itself, so that each attempt may be stored.
	Idempotent bool
	Attempts   []attempt
}

type attempt struct {
	Start, End time.Duration
	Gateway    string
	Status     int
}

// read is a successful query, or a file listing, which has only RowCount.
type read struct {
	Tenant     string
	Start, End time.Duration
	Snapshot   int64
	Stale      bool
	// First and Limit bound the request numbers that the query's time range covers. Limit is 0 without an upper bound.
	First, Limit int
	// Copies holds, by request number, how many times the request was visible.
	Copies    []uint8
	IsListing bool
	RowCount  int
	// CompleteUntil is the latest time before which every acknowledged attempt must be visible, or 0. It follows from
	// a forced compaction that returned before the read began, from wait_for_ingest, or from lag_seconds.
	CompleteUntil time.Duration
	// LagSeconds is nil if the reply's lag_seconds was null.
	LagSeconds            *float64
	WaitForIngest, IsJoin bool
}

func (r *read) getCopies(number int) int {
	if number < len(r.Copies) {
		return int(r.Copies[number])
	}
	return 0
}

func (h *history) getElapsed() time.Duration { return time.Since(h.origin) }

func (h *history) runLocked(action func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	action()
}

func (h *history) addViolation(format string, arguments ...any) {
	h.runLocked(func() {
		h.Violations = append(h.Violations, fmt.Sprintf("at %s: ", h.getElapsed())+fmt.Sprintf(format, arguments...))
	})
}

// getCopyBounds returns how many copies were acknowledged before now, and how many may be stored at that time.
func (r *ingestRequest) getCopyBounds(now time.Duration) (minimum, maximum int) {
	for _, attempt := range r.Attempts {
		if attempt.End < now && attempt.Status == http.StatusOK {
			minimum++
		}
		if attempt.Start < now && (attempt.Status < 400 || attempt.Status >= 500) {
			maximum++
		}
	}
	if r.Idempotent {
		return min(minimum, 1), min(maximum, 1)
	}
	return minimum, maximum
}

// findViolations checks the whole history. No client may be running.
func (h *history) findViolations() []string {
	violations := slices.Clone(h.Violations)
	for tenantID := range h.Requests {
		violations = append(violations, h.checkContents(tenantID)...)
	}
	return append(violations, h.checkSnapshotOrder()...)
}

// checkContents checks that no read has too many copies of a request, that it has those acknowledged before CompleteUntil, and that
// the visible copies are a non-decreasing function of the snapshot.
func (h *history) checkContents(tenantID string) (violations []string) {
	reads := slices.DeleteFunc(slices.Clone(h.Reads), func(r *read) bool { return r.Tenant != tenantID })
	slices.SortStableFunc(reads, func(a, b *read) int { return cmp.Compare(a.Snapshot, b.Snapshot) })
	previousReads := make([]*read, len(h.Requests[tenantID]))
	var previousTotal *read
	for _, current := range reads {
		addViolation := func(format string, arguments ...any) {
			prefix := fmt.Sprintf("tenant %s, read at %s, snapshot %d: ", tenantID, current.Start, current.Snapshot)
			violations = append(violations, prefix+fmt.Sprintf(format, arguments...))
		}
		if current.First == 0 && current.Limit == 0 {
			if p := previousTotal; p != nil && (current.RowCount < p.RowCount || current.Snapshot == p.Snapshot && current.RowCount != p.RowCount) {
				addViolation("inconsistent: %d rows, but snapshot %d had %d", current.RowCount, p.Snapshot, p.RowCount)
			}
			previousTotal = current
		}
		for number, request := range h.Requests[tenantID] {
			if current.IsListing || number < current.First || current.Limit > 0 && number >= current.Limit {
				continue
			}
			copies := current.getCopies(number)
			minimum, _ := request.getCopyBounds(current.CompleteUntil)
			_, maximum := request.getCopyBounds(current.End)
			if copies > maximum {
				addViolation("excess: %d copies of %+v, expected at most %d", copies, *request, maximum)
			}
			if copies < minimum {
				addViolation("lost: %d copies of %+v, expected at least %d", copies, *request, minimum)
			}
			if p := previousReads[number]; p != nil && (copies < p.getCopies(number) || p.Snapshot == current.Snapshot && copies != p.getCopies(number)) {
				addViolation("inconsistent: %d copies of request %d, but snapshot %d had %d", copies, number, p.Snapshot, p.getCopies(number))
			}
			previousReads[number] = current
		}
	}
	return violations
}

// checkSnapshotOrder checks that a query that is not stale has a snapshot at least as new as that of every
// query, of any tenant, that finished before it began.
func (h *history) checkSnapshotOrder() (violations []string) {
	byStart := slices.DeleteFunc(slices.Clone(h.Reads), func(r *read) bool { return r.IsListing })
	byEnd := slices.Clone(byStart)
	slices.SortFunc(byStart, func(a, b *read) int { return cmp.Compare(a.Start, b.Start) })
	slices.SortFunc(byEnd, func(a, b *read) int { return cmp.Compare(a.End, b.End) })
	var newest int64
	for _, current := range byStart {
		for ; len(byEnd) > 0 && byEnd[0].End < current.Start; byEnd = byEnd[1:] {
			newest = max(newest, byEnd[0].Snapshot)
		}
		if !current.Stale && current.Snapshot < newest {
			violations = append(violations, fmt.Sprintf("regressed: the query at %s has snapshot %d after %d", current.Start, current.Snapshot, newest))
		}
	}
	return violations
}

// summarize counts the attempts by status, and the reads by kind.
func (h *history) summarize() map[string]int {
	counts := map[string]int{"faults": len(h.Faults)}
	for _, requests := range h.Requests {
		for _, request := range requests {
			counts["requests"]++
			counts["events"] += request.EventCount
			for _, attempt := range request.Attempts {
				counts[fmt.Sprint("status_", attempt.Status)]++
			}
		}
	}
	for _, r := range h.Reads {
		if r.LagSeconds != nil {
			counts["queries_with_lag"]++
			counts["max_lag_seconds"] = max(counts["max_lag_seconds"], int(*r.LagSeconds))
		}
		if r.IsJoin {
			counts["queries_with_join"]++
		}
		if r.WaitForIngest {
			counts["queries_with_wait_for_ingest"]++
		}
		switch {
		case r.IsListing:
			counts["listings"]++
		case r.Stale:
			counts["stale_queries"]++
		default:
			counts["queries"]++
		}
	}
	return counts
}

func TestCheckerDetectsViolations(t *testing.T) {
	for _, test := range []struct {
		expected string
		corrupt  func(request *ingestRequest, first, final *read)
	}{
		{"lost", func(_ *ingestRequest, first, final *read) { first.Copies, final.Copies = nil, nil }},
		{"excess", func(_ *ingestRequest, _, final *read) { final.Copies[0] = 2 }},
		{"excess", func(request *ingestRequest, _, _ *read) { request.Attempts = []attempt{{Status: 429}} }},
		{"excess", func(request *ingestRequest, _, _ *read) { request.Attempts = []attempt{{Start: 7, Status: 200}} }},
		{"inconsistent", func(_ *ingestRequest, _, final *read) { final.Copies, final.CompleteUntil = nil, 0 }},
		{"inconsistent", func(_ *ingestRequest, first, _ *read) { first.Copies, first.Snapshot = nil, 2 }},
		{"inconsistent", func(_ *ingestRequest, first, _ *read) { first.IsListing, first.RowCount = true, 1 }},
		{"regressed", func(_ *ingestRequest, first, _ *read) { first.Snapshot = 3 }},
	} {
		request := &ingestRequest{Idempotent: true, Attempts: []attempt{{Start: 1, Status: 503}, {Start: 2, Status: 200}}}
		first := &read{Tenant: "a", Start: 5, End: 6, Snapshot: 1, Copies: []uint8{1}}
		final := &read{Tenant: "a", Start: 8, End: 9, Snapshot: 2, Copies: []uint8{1}, CompleteUntil: 7}
		h := &history{Requests: map[string][]*ingestRequest{"a": {request}}, Reads: []*read{first, final}}
		require.Empty(t, h.findViolations())
		test.corrupt(request, first, final)
		require.Contains(t, fmt.Sprint(h.findViolations()), test.expected)
	}
}
