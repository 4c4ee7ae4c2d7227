package api

import "github.com/zorvane/zorvane/internal/tenant"

// TableHeader names the request header with which OTLP, Loki and _bulk requests choose a table.
const TableHeader = "Zorvane-Table"

// TableList is the reply to GET /v1/tables.
type TableList struct {
	// Tables has the tables that the key may use: the built-in ones, and then the others by name.
	Tables []Table `json:"tables"`
}

// Table describes one of a tenant's tables.
type Table struct {
	Name      tenant.Table    `json:"name"`
	Retention tenant.Duration `json:"retention"`
}
