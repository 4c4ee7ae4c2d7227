package api

// DroppedEventsHeader counts the events of an accepted request that a rule has dropped, on every protocol. It is absent for 0.
const DroppedEventsHeader = "Zorvane-Dropped-Events"

// The values of [Rule.Action].
const (
	RuleDrop   = "drop"
	RuleRedact = "redact"
)

// RuleList is the body and the reply of /v1/rules.
type RuleList struct {
	Rules []Rule `json:"rules"`
}

// Rule drops or redacts events before they are stored.
type Rule struct {
	Action string `json:"action"`
	// Table is empty for every table.
	Table string `json:"table,omitempty"`
	// Search selects events as they were sent. A redact rule without it applies to all.
	Search string `json:"search,omitempty"`
	// Field limits a redact rule to the values of one field and of those nested in it.
	Field string `json:"field,omitempty"`
	// Pattern is a regular expression in RE2 syntax.
	Pattern string `json:"pattern,omitempty"`
	// Replacement is nil for "[redacted]". $1 to $9 stand for the groups of Pattern.
	Replacement *string `json:"replacement,omitempty"`
}
