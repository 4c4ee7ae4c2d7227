package gateway

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/apierror"
	"github.com/zorvane/zorvane/internal/query/coordinator"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	exportPageRows = 20_000
	// A page after the first is tried for exportAttempts seconds, because its error could not be reported.
	exportAttempts = 30
)

// handleExport streams events page by page. Each page is a query of its own on a snapshot at least as new
// as the one before, so an export holds no snapshot and survives the failure of any worker.
func (q *queryAPI) handleExport(w http.ResponseWriter, r *http.Request, owner *tenant.Tenant) error {
	var body api.ExportRequest
	if err := readJSON(r, &body); err != nil {
		return err
	}
	remainingCount := body.Limit
	if remainingCount < 0 {
		return apierror.New(apierror.Invalid, codeInvalidQueryRequest, "limit is %d: expected 0 or more", body.Limit)
	} else if remainingCount == 0 {
		remainingCount = math.MaxInt64
	}
	direction := "ASC"
	if body.NewestFirst {
		direction = "DESC"
	}
	body.NoCache = true // No other query asks for the same pages.
	query, err := newFilterQuery(owner, "SELECT * FROM", body.EventFilter,
		fmt.Sprintf("ORDER BY _time %s LIMIT %d", direction, min(remainingCount, exportPageRows)), body.ReadOptions)
	if err != nil {
		return err
	}
	rows, response, err := q.runFilterQuery(r.Context(), query, 2)
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/x-ndjson")
	for {
		rows = rows[:min(int64(len(rows)), remainingCount)]
		if err = writeExportPage(w, rows); err != nil {
			break
		}
		if remainingCount -= int64(len(rows)); remainingCount == 0 || response.Result.NextCursor == "" {
			return nil
		}
		query.Query.Cursor, query.MinSnapshot = response.Result.NextCursor, response.Snapshot
		if rows, response, err = q.readExportPage(r.Context(), query); err != nil {
			break
		}
	}
	// Closing the connection without the final chunk tells the client that the export is incomplete.
	panic(http.ErrAbortHandler)
}

func (q *queryAPI) readExportPage(ctx context.Context, query *filterQuery) ([][]json.RawMessage, *coordinator.Response, error) {
	for attempt := 1; ; attempt++ {
		rows, response, err := q.runFilterQuery(ctx, query, 2)
		if err == nil {
			return rows, response, nil
		}
		if class := apierror.From(err).Class; attempt == exportAttempts || class != apierror.Unavailable && class != apierror.Throttled {
			return nil, nil, err
		}
		select {
		case <-ctx.Done():
			return nil, nil, ctx.Err()
		case <-time.After(time.Second):
		}
	}
}

// writeExportPage writes each row of SELECT * as one object with _time and the event's fields.
func writeExportPage(w http.ResponseWriter, rows [][]json.RawMessage) error {
	controller := http.NewResponseController(w)
	output := bufio.NewWriterSize(w, 64<<10)
	for i, row := range rows {
		if i%100 == 0 {
			_ = controller.SetWriteDeadline(time.Now().Add(queryReplyTimeout)) // Unsupported only by test recorders.
		}
		line := append(append(output.AvailableBuffer(), `{"_time":`...), row[0]...)
		if fields := row[1]; len(fields) > len("{}") {
			line = append(append(line, ','), fields[1:len(fields)-1]...)
		}
		if _, err := output.Write(append(line, "}\n"...)); err != nil {
			return err
		}
	}
	if err := output.Flush(); err != nil {
		return err
	}
	if err := controller.Flush(); err != nil {
		return err
	}
	// The next page may take longer than the write timeout, and may be empty.
	_ = controller.SetWriteDeadline(time.Time{})
	return nil
}
