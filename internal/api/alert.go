package api

import (
	"encoding/json"
	"time"

	"github.com/zorvane/zorvane/internal/tenant"
)

// AlertRule is a query that runs periodically. Each row of its result is one [AlertInstance].
type AlertRule struct {
	ID          string                     `json:"id"`
	Title       string                     `json:"title"`
	Description string                     `json:"description,omitempty"`
	SQL         string                     `json:"sql"`
	Params      map[string]json.RawMessage `json:"params,omitempty"`
	// Range is the length of a window of event time, and Every the distance between the ends of two windows.
	Range tenant.Duration `json:"range"`
	Every tenant.Duration `json:"every"`
	// For is how long a row must be in each result before its instance fires.
	For tenant.Duration `json:"for"`
	// Delay is how long after its end a window still waits for events.
	Delay tenant.Duration `json:"delay,omitempty"`
	// Labels are added to those of each instance.
	Labels map[string]string `json:"labels,omitempty"`
	AlertDestination
}

// AlertDestination has at most one URL.
type AlertDestination struct {
	// Webhook receives the JSON of Alertmanager's webhooks.
	Webhook string `json:"webhook,omitempty"`
	// Alertmanager is the base URL of an Alertmanager.
	Alertmanager string `json:"alertmanager,omitempty"`
}

// AlertState is the state of a rule or of an instance.
type AlertState string

// The values of AlertState. Only an instance is resolved, and only a rule has the last three.
const (
	AlertPending  AlertState = "pending"
	AlertFiring   AlertState = "firing"
	AlertResolved AlertState = "resolved"
	AlertOK       AlertState = "ok"
	AlertNoData   AlertState = "no_data"
	AlertError    AlertState = "error"
)

// AlertStatus is what the gateway that evaluates a rule reports about it.
type AlertStatus struct {
	State AlertState `json:"state,omitempty"`
	// Reason explains the states no_data and error.
	Reason string `json:"reason,omitempty"`
	// EvaluatedThrough is the end of the last window that was evaluated.
	EvaluatedThrough time.Time `json:"evaluated_through,omitzero"`
	FiringCount      int       `json:"firing_count,omitempty"`
	PendingCount     int       `json:"pending_count,omitempty"`
	// TruncatedCount is the number of rows of the last result without an instance: beyond the limit, or with the labels of another.
	TruncatedCount int `json:"truncated_count,omitempty"`
	// UndeliveredCount is the number of instances with a notification that is neither delivered nor silenced. It stays
	// positive while the rule catches up with the windows that waited for such notifications.
	UndeliveredCount int    `json:"undelivered_count,omitempty"`
	DeliveryError    string `json:"delivery_error,omitempty"`
}

// Alert is the reply to GET and PUT /v1/alerts/{id}. It is also the body of PUT, which reads only the AlertRule.
type Alert struct {
	AlertRule
	AlertStatus
	UpdatedAt time.Time `json:"updated_at,omitzero"`
	// UpdatedBy is the ID of the API key that saved the rule.
	UpdatedBy string `json:"updated_by,omitempty"`
	// Instances are the pending and firing ones. A list omits them.
	Instances []AlertInstance `json:"instances,omitempty"`
	Warnings  []string        `json:"warnings,omitempty"`
}

// AlertList is the reply to GET /v1/alerts.
type AlertList struct {
	Alerts []Alert `json:"alerts"`
	// Stale is true if the metastore has no quorum, so that recent changes may be missing.
	Stale bool `json:"stale"`
}

// AlertInstance is one set of labels from the first result that has it until the first that lacks it.
type AlertInstance struct {
	State       AlertState `json:"state"`
	Fingerprint string     `json:"fingerprint,omitempty"`
	// Labels are the row's group keys and the columns that no aggregate computes, and those of the rule. Values are the other columns, as of StartsAt.
	Labels map[string]string `json:"labels,omitempty"`
	Values map[string]string `json:"values,omitempty"`
	// ActiveAt, StartsAt and EndsAt are the ends of the windows in which the instance appeared, fired and was resolved.
	// The last two are not before the save of the rule, unless their window was overdue then.
	ActiveAt time.Time `json:"active_at"`
	StartsAt time.Time `json:"starts_at,omitzero"`
	EndsAt   time.Time `json:"ends_at,omitzero"`
	// Notification is about State: "delivered", "waiting", "silenced", or empty if none is due.
	Notification string `json:"notification,omitempty"`
	// IsErased is true if Fingerprint, Labels and Values were removed, because the tenant has deleted events since.
	IsErased bool `json:"erased,omitempty"`
}

// AlertHistory is the reply to GET /v1/alerts/{id}/history. It has the firing and resolved instances, newest first.
type AlertHistory struct {
	Instances []AlertInstance `json:"instances"`
	Stale     bool            `json:"stale"`
}

// AlertTestRequest is the body of POST /v1/alerts/test. Its range is that of the windows' ends.
type AlertTestRequest struct {
	Alert
	TimeRange
}

// AlertTestResult has the instances that a rule would have had, newest first.
type AlertTestResult struct {
	Instances []AlertInstance `json:"instances"`
	// Step is the distance between the evaluated windows, a multiple of the rule's Every.
	Step        tenant.Duration `json:"step"`
	WindowCount int             `json:"window_count"`
	Warnings    []string        `json:"warnings,omitempty"`
}

// Silence suppresses the notifications of firing instances. It is the body and the reply of PUT /v1/silences/{id}.
type Silence struct {
	ID string `json:"id"`
	// Matchers are labels that an instance must all have. The label alertname is the ID of its rule.
	Matchers map[string]string `json:"matchers"`
	StartsAt time.Time         `json:"starts_at,omitzero"`
	EndsAt   time.Time         `json:"ends_at,omitzero"`
	// Duration can replace EndsAt in a request.
	Duration tenant.Duration `json:"duration,omitempty"`
	Comment  string          `json:"comment,omitempty"`
}

// SilenceList is the reply to GET /v1/silences. It omits the silences that have ended.
type SilenceList struct {
	Silences []Silence `json:"silences"`
	Stale    bool      `json:"stale"`
}
