package api

import "time"

// RunningQuery is a query that a coordinator has received and not yet answered.
type RunningQuery struct {
	ID     string `json:"id"`
	Tenant string `json:"tenant"`
	Worker string `json:"worker"`
	// SQL is the start of the statement.
	SQL            string  `json:"sql"`
	ElapsedSeconds float64 `json:"elapsed_seconds"`
}

// RunningQueryList is the reply to GET /admin/v1/queries and, with the cancelled query, to DELETE /admin/v1/queries/{id}.
type RunningQueryList struct {
	// Queries is ordered by descending ElapsedSeconds.
	Queries []RunningQuery `json:"queries"`
	// Unreachable names the query workers that did not answer.
	Unreachable []string `json:"unreachable,omitempty"`
}

// AuditEntry is one administrative change.
type AuditEntry struct {
	// ID sorts by Time.
	ID   string    `json:"id"`
	Time time.Time `json:"time"`
	// Request is the method and the path, and Body the start of the body.
	Request string `json:"request"`
	Body    string `json:"body,omitempty"`
	// Tenant and Key name the API key that made the change. They are empty for the admin token.
	Tenant string `json:"tenant,omitempty"`
	Key    string `json:"key,omitempty"`
	// User replaces Key for a signed-in user. Tenant is empty for staff.
	User string `json:"user,omitempty"`
	// Client is the address of the connection's peer.
	Client  string `json:"client"`
	Gateway string `json:"gateway"`
	// Outcome is "ok", an error code, or "unknown" if the gateway failed during the change.
	Outcome string `json:"outcome"`
	// Created is the path of a key or a deletion that the request created.
	Created string `json:"created,omitempty"`
}

// AuditLog is the reply to GET /admin/v1/audit-log.
type AuditLog struct {
	// Entries is ordered newest first.
	Entries []AuditEntry `json:"entries"`
}

// StoredDay sums the files of one table whose events were committed on one UTC day.
type StoredDay struct {
	Day    string `json:"day"`
	Table  string `json:"table"`
	Events int64  `json:"events"`
	Bytes  int64  `json:"bytes"`
}

// StorageReport is the reply to GET /admin/v1/tenants/{id}/storage.
type StorageReport struct {
	// Days is ordered by day and table.
	Days []StoredDay `json:"days"`
}
