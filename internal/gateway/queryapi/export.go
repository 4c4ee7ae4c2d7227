package queryapi

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/auth"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryclient"
)

const (
	// The first page has at most firstExportPageRows events. Each page decodes every row group that overlaps it in time, so
	// later ones grow, up to about exportPageBytes if their events are as large as those of the page before.
	firstExportPageRows = 20_000
	exportPageBytes     = 64 << 20
	// minExportPageBytes is the memory that an export reserves before its first query, and keeps to its end.
	minExportPageBytes = 1 << 20
	// A page after the first is tried for exportAttempts seconds, because its error could not be reported.
	exportAttempts = 30
)

// export is the position of a running export.
type export struct {
	*API
	caller  auth.Caller
	request api.ExportRequest
	// cursor is empty before the first page. remainingCount is 0 after the last.
	cursor         string
	remainingCount int64
	pageRowCount   int64
	// growthFactor bounds the ratio of consecutive page sizes. It is lower once a page has exceeded a limit.
	growthFactor int64
	// memory holds the page that is being sent. rowBytes is the mean size of that page's rows.
	memory   *replyMemory
	rowBytes int64
	// now is the value of now() on every page, in Unix nanoseconds.
	now int64
	// pendingLineEnd is withheld until the next event or the end, so that an export that fails between pages is not valid NDJSON, whatever a proxy reports.
	pendingLineEnd string
}

// handleExport streams events page by page. Each page is a query of its own on a snapshot at least as new
// as the one before, so an export holds no snapshot and survives the failure of any worker.
func (q *API) handleExport(w http.ResponseWriter, r *http.Request, caller auth.Caller) error {
	e := &export{API: q, caller: caller, pageRowCount: firstExportPageRows, growthFactor: 5}
	if err := httpapi.ReadJSON(r, &e.request); err != nil {
		return err
	}
	if e.request.Limit < 0 {
		return apierror.New(apierror.Invalid, codeInvalidQueryRequest, "limit is %d: expected 0 or more", e.request.Limit)
	}
	if httpapi.HasHTTP10Hop(r) && !e.request.AllowHTTP10 {
		return apierror.New(apierror.Invalid, codeInvalidQueryRequest, "an export over HTTP/1.0 can look complete after a failure: "+
			"use HTTP/1.1 (in nginx, proxy_http_version 1.1), or set allow_http_1_0 and check that the last line ends in a newline")
	}
	e.remainingCount = cmp.Or(e.request.Limit, math.MaxInt64)
	e.request.NoCache = true // No other query reads the same pages.
	e.memory = q.exportBudget.newMemory(caller.Tenant, forwardedFactor)
	defer func() { e.memory.release() }()
	if err := e.memory.reserve(minExportPageBytes); err != nil {
		return err
	}
	page, err := e.readPage(r.Context(), e.memory)
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/x-ndjson")
	w.Header().Set("Zorvane-Stale", strconv.FormatBool(page.IsStale)) // No later page has an older snapshot.
	httpapi.StreamReply(r, func() error {
		for page != nil && err == nil {
			page, err = e.writePageAndReadNext(r.Context(), w, page)
		}
		if err == nil {
			_, err = io.WriteString(w, e.pendingLineEnd)
		}
		return err
	})
	return nil
}

// writePageAndReadNext does both at once if the tenant's share has room for two pages. Otherwise the next page reuses half of
// this one's memory, so a running export needs no new memory, and returns some while there is too little.
// The next page is nil after the last.
func (e *export) writePageAndReadNext(ctx context.Context, w http.ResponseWriter, page *queryclient.Response) (next *queryclient.Response, err error) {
	if e.remainingCount == 0 {
		return nil, e.writeExportPage(w, page)
	}
	nextMemory := e.exportBudget.newMemory(e.caller.Tenant, forwardedFactor)
	if nextMemory.reserve(max(int(min(e.pageRowCount, e.remainingCount)*e.rowBytes), minExportPageBytes)) != nil {
		pageBytes := max(len(page.Result.Rows)/2, minExportPageBytes)
		if err := e.writeExportPage(w, page); err != nil {
			return nil, err
		}
		e.memory.shrinkTo(pageBytes)
		e.pageRowCount = max(min(e.pageRowCount, int64(pageBytes)*7/8/e.rowBytes), 1) // An eighth is left for larger rows.
		return e.readPageWithRetries(ctx, e.memory)
	}
	defer e.memory.release()
	e.memory = nextMemory
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var reader errgroup.Group
	reader.Go(func() (err error) {
		next, err = e.readPageWithRetries(ctx, nextMemory)
		return err
	})
	if err = e.writeExportPage(w, page); err != nil {
		cancel()
	}
	err = errors.Join(err, reader.Wait())
	return next, err
}

// readPage returns the next page and advances past it. It shortens a page that exceeds a size limit.
func (e *export) readPage(ctx context.Context, memory *replyMemory) (*queryclient.Response, error) {
	direction := "ASC"
	if e.request.NewestFirst {
		direction = "DESC"
	}
	for {
		limit := min(e.remainingCount, e.pageRowCount)
		query, err := newFilterQuery(e.caller, "SELECT * FROM", e.request.EventFilter, fmt.Sprintf("ORDER BY _time %s LIMIT %d", direction, limit), e.request.ReadOptions)
		if err != nil {
			return nil, err
		}
		e.now = cmp.Or(e.now, query.Query.Now)
		query.Query.Cursor, query.Query.Now = e.cursor, e.now
		response, err := e.sendFilterQuery(ctx, query, memory)
		if limit > 1 && (isPageTooLarge(err) || apierror.HasCode(err, codeReplyMemoryExhausted)) {
			e.pageRowCount, e.growthFactor = max(limit/pageShrinkFactor, 1), 2
			continue
		}
		if err != nil {
			return nil, err
		}
		rowCount := int64(response.Result.RowCount)
		e.cursor, e.request.MinSnapshot, e.request.WaitForIngest = response.Result.NextCursor, response.Snapshot, false
		if e.remainingCount -= rowCount; e.cursor == "" {
			e.remainingCount = 0
		}
		memory.shrinkTo(max(len(response.Result.Rows), minExportPageBytes))
		e.rowBytes = int64(len(response.Result.Rows))/max(rowCount, 1) + 1
		e.pageRowCount = max(min(e.growthFactor*e.pageRowCount, exportPageBytes/e.rowBytes, plan.MaxResultRows), 1)
		return response, nil
	}
}

func (e *export) readPageWithRetries(ctx context.Context, memory *replyMemory) (*queryclient.Response, error) {
	for attempt := 1; ; attempt++ {
		page, err := e.readPage(ctx, memory)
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
func (e *export) writeExportPage(w http.ResponseWriter, page *queryclient.Response) error {
	rows, err := splitRows(page, 2)
	if err != nil {
		return err
	}
	controller := http.NewResponseController(w)
	output := bufio.NewWriterSize(w, 64<<10)
	for i, row := range rows {
		if i%100 == 0 {
			httpapi.SetReplyDeadline(w)
		}
		line := append(output.AvailableBuffer(), e.pendingLineEnd...)
		line, e.pendingLineEnd = append(append(line, `{"_time":`...), row[0]...), "}\n"
		if fields := row[1]; len(fields) > len("{}") {
			line = append(append(line, ','), fields[1:len(fields)-1]...)
		}
		if _, err := output.Write(line); err != nil {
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
