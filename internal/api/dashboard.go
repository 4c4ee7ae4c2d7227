package api

// Dashboard is a saved set of queries. It is the body and the reply of PUT /v1/dashboards/{id}.
type Dashboard struct {
	ID    string `json:"id"`
	Title string `json:"title"`
	// Range is the default time range as a duration before now, such as "15m".
	Range string `json:"range,omitempty"`
	// RefreshSeconds is the default refresh interval. Zero means no automatic refresh.
	RefreshSeconds int `json:"refresh_seconds,omitempty"`
	// Compare is the default offset of the earlier range that each panel is compared with, such as "7d". Empty means none.
	Compare   string     `json:"compare,omitempty"`
	Variables []Variable `json:"variables,omitempty"`
	Panels    []Panel    `json:"panels"`
}

// Variable is a value that a dashboard's viewer chooses. Panels get it as the string parameter $Name.
type Variable struct {
	Name string `json:"name"`
	// Values lists the choices, or the first column of SQL does. With neither, the viewer types a value.
	Values []string `json:"values,omitempty"`
	SQL    string   `json:"sql,omitempty"`
	// AllowsAll adds the choice "All", for which the parameter is NULL.
	AllowsAll bool `json:"all,omitempty"`
	// Default is the first value shown. If it is empty, that is the first choice.
	Default string `json:"default,omitempty"`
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
