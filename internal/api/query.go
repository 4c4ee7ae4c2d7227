package api

import (
	"encoding/json"
	"fmt"
	"math"
	"time"
)

// TimeRange bounds _time. Start is inclusive and End is exclusive; a nil bound is open.
type TimeRange struct {
	Start *time.Time `json:"start,omitempty"`
	End   *time.Time `json:"end,omitempty"`
}

// ReadOptions selects the snapshot and the caches that a read may use.
type ReadOptions struct {
	// AllowStale accepts the newest known snapshot when the current one cannot be established.
	AllowStale bool `json:"allow_stale,omitempty"`
	// MinSnapshot is the oldest acceptable snapshot.
	MinSnapshot int64 `json:"min_snapshot,omitempty"`
	// WaitForIngest waits for a snapshot that has every event that was acknowledged before the read began.
	WaitForIngest bool `json:"wait_for_ingest,omitempty"`
	// NoCache scans the whole range, in place of reusing the slices of earlier queries.
	NoCache bool `json:"no_cache,omitempty"`
	// NoReadCache bypasses the footer and byte range caches, to measure a cold query.
	NoReadCache bool `json:"no_read_cache,omitempty"`
}

// QueryRequest is the body of POST /v1/query.
type QueryRequest struct {
	SQL string `json:"sql"`
	TimeRange
	ReadOptions
	// Cursor is the NextCursor of the previous page. SQL, Start and End must be the same as for that page.
	Cursor string `json:"cursor,omitempty"`
	// Annotate requests QueryResponse.Annotations.
	Annotate bool `json:"annotate,omitempty"`
	// Params has the value of each $name in SQL: a string, a number, a boolean or null.
	Params map[string]json.RawMessage `json:"params,omitempty"`
	// Progress asks for a streamed reply, in which QueryUpdate lines precede the QueryResponse. PartialResults implies it, and adds
	// the result so far to them.
	Progress       bool `json:"progress,omitempty"`
	PartialResults bool `json:"partial_results,omitempty"`
}

// QueryResponse is the reply to POST /v1/query.
type QueryResponse struct {
	Columns []string `json:"columns"`
	// Rows keeps each value as JSON text, so that 64-bit integers stay exact.
	Rows [][]json.RawMessage `json:"rows"`
	// Annotations has one element for each row, if they were requested and a column has events or a conventional name.
	Annotations []Annotation `json:"annotations,omitempty"`
	// NextCursor is set if the query returns events ordered by _time and reached its LIMIT.
	NextCursor string `json:"next_cursor,omitempty"`
	// Warnings name likely mistakes in the statement, such as a field that no scanned event has.
	Warnings []string   `json:"warnings,omitempty"`
	Stats    QueryStats `json:"stats"`
}

// QueryStats describes the snapshot that a read used and the work that it did.
type QueryStats struct {
	// ID is that in GET /v1/queries. For a reply that took several queries, it is that of the first.
	ID       string `json:"id"`
	Snapshot int64  `json:"snapshot"`
	Stale    bool   `json:"stale"`
	// LagSeconds is nil if it is unknown. The snapshot has every event that was acknowledged more than LagSeconds before the request.
	LagSeconds *float64 `json:"lag_seconds"`
	// RowsScanned and BytesRead exclude files whose partial result was cached.
	RowsScanned int64   `json:"rows_scanned"`
	BytesRead   int64   `json:"bytes_read"`
	ElapsedMS   float64 `json:"elapsed_ms"`
	QueryTimes
	// FilesScanned counts the files that were opened, and FilesCached the slices of earlier queries that were reused.
	FilesScanned int64 `json:"files_scanned"`
	FilesCached  int64 `json:"files_cached"`
	// ObjectReads counts range reads from the object store.
	ObjectReads int64 `json:"object_reads"`
}

// maxSilentLagSeconds is the largest lag_seconds that causes no warning.
const maxSilentLagSeconds = 30

// DescribeLag returns a warning if the lag is long or unknown, and otherwise an empty string.
func (s QueryStats) DescribeLag() string {
	if s.LagSeconds == nil {
		return "the ingest lag is unknown, so the result may lack acknowledged events"
	} else if *s.LagSeconds > maxSilentLagSeconds {
		return fmt.Sprintf("the result may lack events that were acknowledged in the last %.0f s", math.Ceil(*s.LagSeconds))
	}
	return ""
}

// EventFilter selects events without a full SQL statement. An event must satisfy every part that is set.
type EventFilter struct {
	// Table is "logs" (the default), "spans" or "events".
	Table string `json:"table,omitempty"`
	// Where is an SQL predicate.
	Where string `json:"where,omitempty"`
	// Search is text in the syntax of search().
	Search string `json:"search,omitempty"`
	TimeRange
}

// FieldsRequest is the body of POST /v1/fields.
type FieldsRequest struct {
	EventFilter
	ReadOptions
}

// FieldsResponse is the reply to POST /v1/fields.
type FieldsResponse struct {
	Fields []Field `json:"fields"`
	// Warnings names each list that is truncated.
	Warnings []string   `json:"warnings,omitempty"`
	Stats    QueryStats `json:"stats"`
}

// Field is a name with one of its kinds, and the number of events in which it has that kind.
type Field struct {
	Name  string `json:"name"`
	Kind  string `json:"kind"`
	Count int64  `json:"count"`
}

// FieldValuesRequest is the body of POST /v1/fields/values.
type FieldValuesRequest struct {
	EventFilter
	ReadOptions
	Field string `json:"field"`
	// Limit is the number of values, from 1 to 1,000. The default is 10.
	Limit int `json:"limit,omitempty"`
}

// FieldValuesResponse is the reply to POST /v1/fields/values.
type FieldValuesResponse struct {
	// Values is ordered by descending count.
	Values []FieldValue `json:"values"`
	Stats  QueryStats   `json:"stats"`
}

// FieldValue is a value and the number of events that have it.
type FieldValue struct {
	Value json.RawMessage `json:"value"`
	Count int64           `json:"count"`
}

// Event is one row of SELECT *.
type Event struct {
	Time time.Time `json:"_time"`
	// Fields is a JSON object of the other fields, flattened.
	Fields json.RawMessage `json:"event"`
	// Annotation is derived from Fields. A request's is ignored.
	Annotation Annotation `json:"annotation,omitzero"`
}

// TraceResponse is the reply to GET /v1/traces/{id}. Spans and Logs are ordered by time.
type TraceResponse struct {
	TraceID string  `json:"trace_id"`
	Spans   []Event `json:"spans"`
	Logs    []Event `json:"logs"`
	// Warnings names each list that is truncated.
	Warnings []string   `json:"warnings,omitempty"`
	Stats    QueryStats `json:"stats"`
}

// ExportRequest is the body of POST /v1/export. The reply has one JSON object per line: _time and the
// event's fields, which is the form that the ingest API accepts.
type ExportRequest struct {
	EventFilter
	ReadOptions
	// NewestFirst reverses the default order, which is by ascending _time.
	NewestFirst bool `json:"newest_first,omitempty"`
	// Limit is the maximum number of events. Zero exports all.
	Limit int64 `json:"limit,omitempty"`
	// AllowHTTP10 accepts HTTP/1.0, in which a proxy can end a failed reply like a complete one.
	AllowHTTP10 bool `json:"allow_http_1_0,omitempty"`
}

// TailRequest is the body of POST /v1/tail, which returns the events that became visible after a
// position, whatever their _time. With neither Cursor nor AfterSnapshot it returns no events and the
// current position.
type TailRequest struct {
	EventFilter
	// Cursor is that of the previous reply. The filter and Limit must be the same as for that reply.
	Cursor string `json:"cursor,omitempty"`
	// AfterSnapshot starts after the snapshot of an earlier query. It is ignored if Cursor is set.
	AfterSnapshot int64 `json:"after_snapshot,omitempty"`
	// Limit is the maximum number of events in the reply, from 1 to 10,000. The default is 1,000.
	Limit      int  `json:"limit,omitempty"`
	AllowStale bool `json:"allow_stale,omitempty"`
}

// TailResponse is the reply to POST /v1/tail.
type TailResponse struct {
	// Events is ordered by time.
	Events []Event `json:"events"`
	Cursor string  `json:"cursor"`
	// HasMore reports that more events may be available now, so the client should not wait before its next call.
	HasMore bool       `json:"has_more"`
	Stats   QueryStats `json:"stats"`
}
