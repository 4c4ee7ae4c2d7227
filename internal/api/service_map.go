package api

// ServiceMapRequest is the body of POST /v1/service-map. Table defaults to spans, End to the time of the request, and Start to an hour
// before End. The filter selects the counted spans, and does not apply to their parents.
type ServiceMapRequest struct {
	EventFilter
	ReadOptions
}

// RequestSummary describes the requests that a service has served, to all callers or to one.
type RequestSummary struct {
	Requests int64 `json:"requests"`
	Errors   int64 `json:"errors"`
	// Rate is Requests per second of the time range.
	Rate float64 `json:"rate"`
	// P50MS and P99MS are quantiles of the successful requests, or of all if none succeeded. They are nil without a numeric duration_ms.
	P50MS *float64 `json:"p50_ms,omitempty"`
	P99MS *float64 `json:"p99_ms,omitempty"`
}

// Service is a node of the map. Its counts are exact.
type Service struct {
	Name string `json:"name"`
	RequestSummary
}

// ServiceCall is an edge of the map: the spans of Callee whose parent is a span of Caller.
type ServiceCall struct {
	Caller string `json:"caller"`
	Callee string `json:"callee"`
	RequestSummary
	// IsEstimated is set if a part of the numbers is from a sample.
	IsEstimated bool `json:"estimated,omitempty"`
	// SlowTraceID and FailedTraceID name the traces with the slowest sampled call that succeeded, and that failed.
	SlowTraceID   string `json:"slow_trace_id,omitempty"`
	FailedTraceID string `json:"failed_trace_id,omitempty"`
}

// ServiceMap is the reply to POST /v1/service-map. Both lists descend by Requests.
type ServiceMap struct {
	TimeRange
	Services []Service     `json:"services"`
	Calls    []ServiceCall `json:"calls"`
	Warnings []string      `json:"warnings,omitempty"`
	Stats    QueryStats    `json:"stats"`
}
