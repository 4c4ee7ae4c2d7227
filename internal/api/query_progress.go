package api

import (
	"encoding/json"
	"time"

	"github.com/zorvane/zorvane/internal/tenant"
)

// QueryTimes says where the time of a query went, in milliseconds.
type QueryTimes struct {
	// QueuedMS is the wait for one of the tenant's query slots and for the admission of a scan.
	QueuedMS float64 `json:"queued_ms"`
	// ThrottledMS is the time during which the query waited for the tenant's query_read_bytes_per_second.
	ThrottledMS float64 `json:"throttled_ms"`
	// CPUMS is the CPU time of scans and merges, summed over all workers.
	CPUMS float64 `json:"cpu_ms"`
}

// QueryProgress counts the files that a query has to cover, and their events. A file is done once it was scanned, answered from a
// cache or skipped.
type QueryProgress struct {
	FilesDone  int64 `json:"files_done"`
	FilesTotal int64 `json:"files_total"`
	RowsDone   int64 `json:"rows_done"`
	RowsTotal  int64 `json:"rows_total"`
	// MergesDone and MergesTotal count the tasks that merge or join large groups after their files are done.
	MergesDone  int64 `json:"merges_done"`
	MergesTotal int64 `json:"merges_total"`
	// RowsScanned and BytesRead are as in QueryStats.
	RowsScanned int64 `json:"rows_scanned"`
	BytesRead   int64 `json:"bytes_read"`
}

// The values of QueryStatus.State.
const (
	QueryQueued    = "queued"
	QueryRunning   = "running"
	QuerySucceeded = "succeeded"
	QueryFailed    = "failed"
	QueryCancelled = "cancelled"
)

// QueryStatus describes a running or finished query.
type QueryStatus struct {
	ID string `json:"id"`
	// SQL is the start of the statement. A QueryUpdate omits it.
	SQL       string    `json:"sql,omitempty"`
	State     string    `json:"state"`
	StartedAt time.Time `json:"started_at"`
	ElapsedMS float64   `json:"elapsed_ms"`
	QueryTimes
	Progress QueryProgress `json:"progress"`
	// KeyTables is empty unless the key that sent the query is limited to these tables.
	KeyTables tenant.TableSet `json:"key_tables,omitempty"`
	// Error is set if State is QueryFailed.
	Error *ErrorDetail `json:"error,omitempty"`
}

// IsFinished reports whether the query has ended.
func (s *QueryStatus) IsFinished() bool { return s.State != QueryQueued && s.State != QueryRunning }

// QueryList is the reply to GET /v1/queries.
type QueryList struct {
	// Queries has the unfinished queries and then the finished ones, each from the latest start on.
	Queries []QueryStatus `json:"queries"`
	// Unreachable names the query workers that did not answer.
	Unreachable []string `json:"unreachable,omitempty"`
}

// QueryUpdate is a line of a streamed reply to POST /v1/query, other than the last.
type QueryUpdate struct {
	// IsPartial is always true. The last line has no such member.
	IsPartial bool `json:"partial"`
	QueryStatus
	// Result is set if it has changed since the previous line.
	Result *PartialResult `json:"result,omitempty"`
}

// PartialResult is the statement's answer over the files that are done. It replaces earlier ones.
type PartialResult struct {
	Columns     []string        `json:"columns"`
	Rows        json.RawMessage `json:"rows"`
	Annotations []Annotation    `json:"annotations,omitempty"`
	// Covered, if set, is a range all of whose events the result includes. It may include others too.
	Covered *TimeRange `json:"covered,omitempty"`
}

// StreamError is the last line of a streamed reply that failed after its status was sent.
type StreamError struct {
	Error ErrorDetail `json:"error"`
	// Status and RetryAfterSeconds are those that an ordinary reply would have had.
	Status            int `json:"status"`
	RetryAfterSeconds int `json:"retry_after_seconds,omitempty"`
}
