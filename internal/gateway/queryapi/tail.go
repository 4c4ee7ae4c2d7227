package queryapi

import (
	"net/http"
	"strconv"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/auth"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/platform/apierror"
)

const (
	defaultTailLimit = 1000
	maxTailLimit     = 10_000
)

// handleTail returns the events that became visible after the cursor's snapshot. The position is a
// snapshot and not a time, so an event with an old _time is not missed. If more events than the limit
// lie between two snapshots, the cursor keeps both and pages through that fixed set by time.
func (q *API) handleTail(w http.ResponseWriter, r *http.Request, caller auth.Caller) error {
	start := time.Now()
	var body api.TailRequest
	if err := httpapi.ReadJSON(r, &body); err != nil {
		return err
	}
	limit, err := resolveLimit(body.Limit, defaultTailLimit, maxTailLimit)
	if err != nil {
		return err
	}
	if body.AfterSnapshot < 0 {
		return apierror.New(apierror.Invalid, codeInvalidQueryRequest, "after_snapshot is %d: expected 0 or more", body.AfterSnapshot)
	}
	query, err := newFilterQuery(caller, "SELECT * FROM", body.EventFilter, "ORDER BY _time LIMIT ", api.ReadOptions{AllowStale: body.AllowStale, NoCache: true})
	if err != nil {
		return err
	}
	sqlPrefix := query.Query.SQL
	query.IsTail, query.Query.SQL = true, sqlPrefix+strconv.Itoa(limit)
	cursorScope := *query.Request
	cursor := queryCursor{Snapshot: body.AfterSnapshot}
	if body.Cursor != "" {
		if cursor, err = q.decodeCursor(&cursorScope, body.Cursor); err != nil {
			return err
		}
	}
	switch {
	case cursor.AfterSnapshot != 0:
		query.AfterSnapshot, query.UntilSnapshot = cursor.AfterSnapshot, cursor.Snapshot
		query.Query.Now, query.Query.Cursor = cursor.Now, cursor.Position
	case cursor.Snapshot != 0:
		query.AfterSnapshot = cursor.Snapshot
	default:
		// An empty time range checks the filter and returns the current snapshot.
		query.Query.Start, query.Query.End = new(int64), new(int64)
	}
	memory := q.replyBudget.newMemory(caller.Tenant, reencodedFactor)
	defer memory.release()
	events, response, err := q.listEvents(r.Context(), query, memory)
	for limit > 1 && isPageTooLarge(err) {
		limit = max(limit/pageShrinkFactor, 1)
		query.Request = new(*query.Request) // An abandoned call to a second coordinator may still read the previous one.
		query.Query.SQL = sqlPrefix + strconv.Itoa(limit)
		events, response, err = q.listEvents(r.Context(), query, memory)
	}
	if err != nil {
		return err
	}
	next := queryCursor{Snapshot: response.Snapshot}
	if position := response.Result.NextCursor; position != "" {
		next.AfterSnapshot, next.Now, next.Position = query.AfterSnapshot, query.Query.Now, position
	}
	return q.writeEventReply(r.Context(), w, caller.Tenant, func() any {
		return api.TailResponse{
			Events:  annotateEvents(events),
			Cursor:  q.encodeCursor(&cursorScope, next),
			HasMore: next.AfterSnapshot != 0 || query.UntilSnapshot != 0,
			Stats:   summarizeQueries(start, response),
		}
	})
}
