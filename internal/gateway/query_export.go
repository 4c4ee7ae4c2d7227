package gateway

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/apierror"
	"github.com/zorvane/zorvane/internal/query/coordinator"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/worker"
	"github.com/zorvane/zorvane/internal/retry"
	"github.com/zorvane/zorvane/internal/rpc"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	// The first page has at most firstExportPageRows events. Each page decodes every row group that overlaps it in time, so
	// later ones grow, up to about exportPageBytes if their events are as large as those of the page before.
	firstExportPageRows = 20_000
	exportPageBytes     = 64 << 20
	// A page after the first is tried for exportAttempts seconds, because its error could not be reported.
	exportAttempts = 30
)

// export is the position of a running export.
type export struct {
	*queryAPI
	owner   *tenant.Tenant
	request api.ExportRequest
	// cursor is empty before the first page. remainingCount is 0 after the last.
	cursor         string
	remainingCount int64
	pageRowCount   int64
	// growthFactor bounds the ratio of consecutive page sizes. It is lower once a page has exceeded a limit.
	growthFactor int64
	// now is the value of now() on every page, in Unix nanoseconds.
	now int64
}

// handleExport streams events page by page. Each page is a query of its own on a snapshot at least as new
// as the one before, so an export holds no snapshot and survives the failure of any worker.
func (q *queryAPI) handleExport(w http.ResponseWriter, r *http.Request, owner *tenant.Tenant) error {
	e := &export{queryAPI: q, owner: owner, pageRowCount: firstExportPageRows, growthFactor: 5}
	if err := readJSON(r, &e.request); err != nil {
		return err
	}
	if e.request.Limit < 0 {
		return apierror.New(apierror.Invalid, codeInvalidQueryRequest, "limit is %d: expected 0 or more", e.request.Limit)
	}
	e.remainingCount = cmp.Or(e.request.Limit, math.MaxInt64)
	e.request.NoCache = true // No other query asks for the same pages.
	page, err := e.readPage(r.Context())
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/x-ndjson")
	for page != nil && err == nil {
		page, err = e.writePageAndReadNext(r.Context(), w, page)
	}
	if err == nil {
		return nil
	}
	// Closing the connection without the final chunk tells the client that the export is incomplete.
	panic(http.ErrAbortHandler)
}

// writePageAndReadNext does both at once. The next page is nil after the last.
func (e *export) writePageAndReadNext(ctx context.Context, w http.ResponseWriter, page *coordinator.Response) (next *coordinator.Response, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var reader errgroup.Group
	if e.remainingCount > 0 {
		reader.Go(func() (err error) {
			next, err = e.readPageWithRetries(ctx)
			return err
		})
	}
	if err = writeExportPage(w, page); err != nil {
		cancel()
	}
	err = errors.Join(err, reader.Wait())
	return next, err
}

// readPage returns the next page and advances past it. It shortens a page that exceeds a size limit.
func (e *export) readPage(ctx context.Context) (*coordinator.Response, error) {
	direction := "ASC"
	if e.request.NewestFirst {
		direction = "DESC"
	}
	for {
		limit := min(e.remainingCount, e.pageRowCount)
		query, err := newFilterQuery(e.owner, "SELECT * FROM", e.request.EventFilter, fmt.Sprintf("ORDER BY _time %s LIMIT %d", direction, limit), e.request.ReadOptions)
		if err != nil {
			return nil, err
		}
		e.now = cmp.Or(e.now, query.Query.Now)
		query.Query.Cursor, query.Query.Now = e.cursor, e.now
		response, err := e.sendFilterQuery(ctx, query)
		if limit > 1 && (apierror.HasCode(err, worker.CodeMemoryLimit) || apierror.HasCode(err, rpc.CodeResultTooLarge)) {
			e.pageRowCount, e.growthFactor = max(limit/8, 1), 2
			continue
		}
		if err != nil {
			return nil, err
		}
		rowCount := int64(response.Result.RowCount)
		e.cursor, e.request.MinSnapshot = response.Result.NextCursor, response.Snapshot
		if e.remainingCount -= rowCount; e.cursor == "" {
			e.remainingCount = 0
		}
		fittingRowCount := rowCount * exportPageBytes / int64(len(response.Result.Rows))
		e.pageRowCount = max(min(e.growthFactor*e.pageRowCount, fittingRowCount, plan.MaxResultRows), 1)
		return response, nil
	}
}

func (e *export) readPageWithRetries(ctx context.Context) (*coordinator.Response, error) {
	for attempt := 1; ; attempt++ {
		page, err := e.readPage(ctx)
		if err == nil {
			return page, nil
		}
		class := apierror.From(err).Class
		if attempt == exportAttempts || class != apierror.Unavailable && class != apierror.Throttled || !retry.Sleep(ctx, time.Second) {
			return nil, err
		}
	}
}

// writeExportPage writes each row of SELECT * as one object with _time and the event's fields.
func writeExportPage(w http.ResponseWriter, page *coordinator.Response) error {
	rows, err := splitRows(page, 2)
	if err != nil {
		return err
	}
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
