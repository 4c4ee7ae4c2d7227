// Package api defines the JSON request and reply bodies of the public HTTP API, for the gateway and its clients.
package api

// IdempotencyKeyHeader names the request header that distinguishes ingest requests with equal bodies.
const IdempotencyKeyHeader = "Idempotency-Key"

// ErrorResponse is the body of every error reply, except on the OTLP and Loki endpoints.
type ErrorResponse struct {
	Error ErrorDetail `json:"error"`
}

// ErrorDetail describes why a request failed.
type ErrorDetail struct {
	// Code is a stable identifier of the cause.
	Code    string `json:"code"`
	Message string `json:"message"`
	// Position locates an error in SQL text. It is omitted for other errors.
	Position int `json:"position,omitempty"`
}

// The query parameters of POST /v1/ingest/{table}, which say how times and numbers are read.
const (
	TimeFieldParameter        = "time_field"
	TimeZoneParameter         = "time_zone"
	DateOrderParameter        = "date_order"
	DecimalSeparatorParameter = "decimal_separator"
)

// IngestResponse is the reply to POST /v1/ingest/{table}.
type IngestResponse struct {
	Accepted int `json:"accepted"`
	// Dropped counts the events that a rule has dropped. They are not among the accepted ones.
	Dropped int `json:"dropped,omitempty"`
	// Untimed counts the accepted events that had no usable time, and have the time of receipt.
	Untimed int `json:"untimed,omitempty"`
	// TimeGuessed counts the other accepted events whose fields or words disagree about their time, or give it several readings.
	TimeGuessed int `json:"time_guessed,omitempty"`
	// Idempotent is false if a retry of the request would be stored again, and nil otherwise.
	Idempotent *bool `json:"idempotent,omitempty"`
}

// IsIdempotent reports whether a retry of the request would be stored once.
func (r IngestResponse) IsIdempotent() bool {
	return r.Idempotent == nil || *r.Idempotent
}
