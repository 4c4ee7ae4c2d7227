package api

// Annotation holds what an event's conventional fields mean, in normal form. Each member is empty if the event lacks it.
type Annotation struct {
	// Level is event_level(). Severity is "error" for that level and higher ones, and "warn" for that level.
	Level    string `json:"level,omitempty"`
	Severity string `json:"severity,omitempty"`
	// HasFailed marks a span with the status "error".
	HasFailed bool `json:"failed,omitempty"`
	// TraceID is event_trace_id(). TraceIDField names its field, unless it is inside the event's line.
	TraceID      string `json:"trace_id,omitempty"`
	TraceIDField string `json:"trace_id_field,omitempty"`
	SpanID       string `json:"span_id,omitempty"`
	ParentSpanID string `json:"parent_span_id,omitempty"`
}

// ContextRequest is the body of POST /v1/context.
type ContextRequest struct {
	// EventFilter narrows the neighbors further. Without Start and End, they are within an hour of Event.
	EventFilter
	ReadOptions
	// Event is a row of SELECT *. Of the events that have its time and fields, it means the one at index Occurrence.
	// A negative Occurrence counts from the last one, which is -1.
	Event      Event `json:"event"`
	Occurrence int   `json:"occurrence,omitempty"`
	// Before and After are the numbers of neighbors, from 1 to 5,000. The default is 50.
	Before int `json:"before,omitempty"`
	After  int `json:"after,omitempty"`
	// SourceFields names the fields that neighbors share with Event. The default is those that name its pod, container, host, file or service.
	SourceFields []string `json:"source_fields,omitzero"`
}

// ContextResponse is the reply to POST /v1/context.
type ContextResponse struct {
	// Events is in the order in which the source sent them, and the requested one is at EventIndex.
	Events       []Event  `json:"events"`
	EventIndex   int      `json:"event_index"`
	SourceFields []string `json:"source_fields"`
	// SourceCandidates names the fields of the requested event that may identify a source.
	SourceCandidates []string   `json:"source_candidates"`
	Stats            QueryStats `json:"stats"`
}

// PatternsRequest is the body of POST /v1/patterns.
type PatternsRequest struct {
	EventFilter
	ReadOptions
	// Field holds the text. The default is the event's message.
	Field string `json:"field,omitempty"`
	// Exact counts the field's values instead of their patterns.
	Exact bool `json:"exact,omitempty"`
	// Baseline is a range to compare with.
	Baseline *TimeRange `json:"baseline,omitempty"`
	// Limit is the number of patterns, from 1 to 1,000. The default is 100.
	Limit int `json:"limit,omitempty"`
}

// PatternsResponse is the reply to POST /v1/patterns.
type PatternsResponse struct {
	// Patterns is ordered by descending count or, with a baseline, by descending growth.
	Patterns []Pattern `json:"patterns"`
	// Count and BaselineCount cover all events with the field, also those of omitted patterns.
	Count         int64 `json:"count"`
	BaselineCount int64 `json:"baseline_count"`
	// PatternCount includes the omitted patterns.
	PatternCount int64 `json:"pattern_count"`
	// Warnings says if too many lines have no pattern in common for all to be counted.
	Warnings []string   `json:"warnings,omitempty"`
	Stats    QueryStats `json:"stats"`
}

// Pattern is a message with <*> for its variable parts, or a value as text.
type Pattern struct {
	Pattern       string `json:"pattern"`
	Count         int64  `json:"count"`
	BaselineCount int64  `json:"baseline_count"`
}
