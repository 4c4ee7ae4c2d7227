package api

import "time"

// The values of the parameter step of a usage listing. Days and months are those of UTC.
const (
	UsageStepHour  = "hour"
	UsageStepDay   = "day"
	UsageStepMonth = "month"
)

// UsageHistory is the reply of GET /admin/v1/usage and GET /v1/usage/history.
type UsageHistory struct {
	// Rows ascends by tenant, incarnation, table and hour.
	Rows []UsageRow `json:"rows"`
}

// UsageRow is the usage of one table in one step.
type UsageRow struct {
	Tenant      string `json:"tenant"`
	Incarnation uint64 `json:"incarnation"`
	// Table is empty for queries that read no table.
	Table string `json:"table"`
	// Hour is the start of the step.
	Hour          time.Time `json:"hour"`
	Events        int64     `json:"events"`
	IngestedBytes int64     `json:"ingested_bytes"`
	// StoredBytes is the maximum, and StoredByteHours the sum, of the sizes of the table's files at the end of each hour.
	StoredBytes     int64   `json:"stored_bytes"`
	StoredByteHours int64   `json:"stored_byte_hours"`
	Queries         int64   `json:"queries"`
	ReadBytes       int64   `json:"read_bytes"`
	CPUSeconds      float64 `json:"cpu_seconds"`
}
