package api

// Dashboard is a saved set of queries. It is the body and the reply of PUT /v1/dashboards/{id}.
type Dashboard struct {
	ID    string `json:"id"`
	Title string `json:"title"`
	// Range is the default time range as a duration before now, such as "15m".
	Range string `json:"range,omitempty"`
	// RefreshSeconds is the default refresh interval. Zero means no automatic refresh.
	RefreshSeconds int     `json:"refresh_seconds,omitempty"`
	Panels         []Panel `json:"panels"`
}

// Panel is one query of a dashboard.
type Panel struct {
	Title string `json:"title"`
	SQL   string `json:"sql"`
	// Type selects how the web UI draws the result: line, bar, stat, top or table. The gateway does not interpret Unit or Width.
	Type  string `json:"type,omitempty"`
	Unit  string `json:"unit,omitempty"`
	Width int    `json:"width,omitempty"`
}

// DashboardList is the reply to GET /v1/dashboards.
type DashboardList struct {
	Dashboards []Dashboard `json:"dashboards"`
	// Stale is true if the metastore has no quorum, so that recent changes may be missing.
	Stale bool `json:"stale"`
}
