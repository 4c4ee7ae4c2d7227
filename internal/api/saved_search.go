package api

// SavedSearch is a search or an SQL statement that a tenant's users can run again.
type SavedSearch struct {
	ID    string `json:"id"`
	Title string `json:"title"`
	// Search, which may be empty, selects events of Table. SQL replaces both.
	Table  string `json:"table,omitempty"`
	Search string `json:"search,omitempty"`
	SQL    string `json:"sql,omitempty"`
	// Range is the default time range as a duration before now, such as "15m".
	Range string `json:"range,omitempty"`
	// Columns names the fields that the web UI shows beside each event.
	Columns []string `json:"columns,omitempty"`
}

// SavedSearchList is the reply to GET /v1/searches.
type SavedSearchList struct {
	Searches []SavedSearch `json:"searches"`
	// Stale is true if the metastore has no quorum, so that recent changes may be missing.
	Stale bool `json:"stale"`
}
