package queryapi

import (
	"bytes"
	"encoding/json"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/auth"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryclient"
)

// queryStream writes the reply to a query that asked for progress: any number of api.QueryUpdate lines, and then the ordinary reply
// or an api.StreamError. The status is sent with the first line, so a query that fails before has an ordinary error reply.
type queryStream struct {
	w      http.ResponseWriter
	memory *replyMemory
	// annotate is nil unless the client has asked for annotations.
	annotate func(*queryclient.Response) ([]api.Annotation, error)

	mutex                  sync.Mutex // guards the fields below, and w until stopUpdates
	hasStarted, hasStopped bool
}

// writeUpdate is a queryclient.Request.OnProgress.
func (s *queryStream) writeUpdate(status api.QueryStatus, partial *queryclient.PartialResult) {
	update := api.QueryUpdate{IsPartial: true, QueryStatus: status}
	// Under a shortage of reply memory, the client gets only the progress.
	if update.SQL = ""; partial != nil && s.memory.reserve(len(partial.Result.Rows)) == nil {
		update.Result = &api.PartialResult{Columns: partial.Result.Columns, Rows: json.RawMessage(partial.Result.Rows), Covered: convertCoveredRange(partial.Covered)}
		if s.annotate != nil {
			update.Result.Annotations, _ = s.annotate(&queryclient.Response{Result: partial.Result}) // The last line reports an error.
		}
	}
	line, err := json.Marshal(update)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil && !s.hasStopped {
		s.writeLine(line)
	}
}

func convertCoveredRange(covered *plan.TimeRange) *api.TimeRange {
	if covered == nil {
		return nil
	}
	var converted api.TimeRange
	if covered.Min > math.MinInt64 {
		converted.Start = new(time.Unix(0, covered.Min).UTC())
	}
	if covered.Max < math.MaxInt64 {
		converted.End = new(time.Unix(0, covered.Max+1).UTC())
	}
	return &converted
}

// stopUpdates makes later calls of writeUpdate do nothing, and reports whether the status has been sent.
func (s *queryStream) stopUpdates() (hasStarted bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hasStopped = true
	return s.hasStarted
}

// writeLine writes the concatenation of parts, which is one JSON value. An error means that the client is gone, which cancels the query.
func (s *queryStream) writeLine(parts ...[]byte) {
	if !s.hasStarted {
		s.hasStarted = true
		s.w.Header().Set("Content-Type", "application/x-ndjson")
		s.w.Header().Set("X-Accel-Buffering", "no") // Otherwise nginx holds the lines back.
	}
	httpapi.SetReplyDeadline(s.w)
	for _, part := range parts {
		if bytes.IndexByte(part, '\n') >= 0 { // It is whitespace in a stored array.
			part = bytes.ReplaceAll(part, []byte{'\n'}, []byte{' '})
		}
		_, _ = s.w.Write(part)
	}
	_, _ = s.w.Write([]byte{'\n'})
	controller := http.NewResponseController(s.w)
	_ = controller.Flush()
	_ = controller.SetWriteDeadline(time.Time{})
}

// finish writes the last line: the reply in parts, or else err. It returns err if that needs an ordinary error reply instead.
func (s *queryStream) finish(parts [][]byte, err error) error {
	switch hasStarted := s.stopUpdates(); {
	case err == nil:
		s.writeLine(parts...)
		return nil
	case !hasStarted:
		return err
	}
	failure := apierror.From(err)
	last := api.StreamError{Error: api.ErrorDetail{Code: failure.Code, Message: failure.Message, Position: failure.Position}, Status: failure.Class.HTTPStatus()}
	if last.Status == http.StatusTooManyRequests || last.Status == http.StatusServiceUnavailable {
		last.RetryAfterSeconds = httpapi.GetRetryAfterSeconds(failure)
	}
	line, _ := json.Marshal(last) // It has only strings and integers.
	s.writeLine(line)
	return nil
}

// ServeQueryList serves GET /v1/queries.
func (q *API) ServeQueryList(w http.ResponseWriter, r *http.Request, caller auth.Caller) error {
	list := q.querier.ListQueries(r.Context(), caller.Ref())
	// The text or the error of a query can have values of any table that its key may read.
	list.Queries = slices.DeleteFunc(list.Queries, func(status api.QueryStatus) bool { return !caller.AllowedTables.Covers(status.KeyTables) })
	return writeChargedJSON(w, list)
}
