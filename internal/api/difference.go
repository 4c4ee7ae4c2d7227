package api

import "encoding/json"

// DifferencesRequest is the body of POST /v1/differences. Its filter is the selection.
type DifferencesRequest struct {
	EventFilter
	ReadOptions
	// Baseline has the events to compare with, apart from the selected ones. Without bounds it has those of the selection.
	Baseline struct {
		Where  string `json:"where,omitempty"`
		Search string `json:"search,omitempty"`
		TimeRange
	} `json:"baseline,omitzero"`
}

// DifferencesResponse is the reply to POST /v1/differences.
type DifferencesResponse struct {
	// Differences is in descending order of how much larger their share of the selection is than that of the baseline.
	Differences   []Difference `json:"differences"`
	Count         int64        `json:"count"`
	BaselineCount int64        `json:"baseline_count"`
	Warnings      []string     `json:"warnings,omitempty"`
	Stats         QueryStats   `json:"stats"`
}

// Difference has the exact numbers of events that satisfy one or two conditions.
type Difference struct {
	Conditions []FieldCondition `json:"conditions"`
	// Where is the conditions as an SQL predicate.
	Where         string `json:"where"`
	Count         int64  `json:"count"`
	BaselineCount int64  `json:"baseline_count"`
}

// FieldCondition compares a field with a value.
type FieldCondition struct {
	Field string `json:"field"`
	// Operator is "=", ">=" or "<".
	Operator string          `json:"operator"`
	Value    json.RawMessage `json:"value"`
}
