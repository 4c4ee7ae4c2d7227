// Package usage encodes and reads the objects that hold each tenant's usage by table and hour. docs/formats/usage.md specifies them.
//
// Invariant: the usage at a snapshot is the sum of the objects that have an entry of [packmeta.TierUsage] at it. Sums are commutative,
// so any objects can be merged, and one hour may have rows in several.
package usage

import (
	"cmp"
	"math"
	"strings"
	"time"

	"github.com/zorvane/zorvane/internal/tenant"
)

// Hour is a Unix time divided by 3,600.
type Hour = int64

// GetHour returns the hour that contains t.
func GetHour(t time.Time) Hour { return t.Truncate(time.Hour).Unix() / 3600 }

// FinalityDelay is the time after its end from which the usage of an hour does not change.
const FinalityDelay = time.Minute

// GetHourStart is the inverse of GetHour, in UTC.
func GetHourStart(hour Hour) time.Time { return time.Unix(hour*3600, 0).UTC() }

// Key identifies a series. Table is empty for queries that read no table.
type Key struct {
	Tenant tenant.Ref
	Table  string
}

// Compare orders keys by tenant ID, incarnation and table name.
func (k Key) Compare(other Key) int {
	if order := strings.Compare(k.Tenant.ID, other.Tenant.ID); order != 0 {
		return order
	}
	return cmp.Or(cmp.Compare(k.Tenant.Incarnation, other.Tenant.Incarnation), strings.Compare(k.Table, other.Table))
}

// Counts is the usage of one table in one hour.
type Counts struct {
	Events, IngestedBytes int64
	// StoredBytes is a gauge: the size of the table's files at the hour's last sample.
	StoredBytes                         int64
	Queries, ReadBytes, CPUMicroseconds int64
}

// Add adds other to c. Of two samples of StoredBytes, it keeps the greater.
func (c *Counts) Add(other Counts) {
	c.Events += other.Events
	c.IngestedBytes += other.IngestedBytes
	c.StoredBytes = max(c.StoredBytes, other.StoredBytes)
	c.Queries += other.Queries
	c.ReadBytes += other.ReadBytes
	c.CPUMicroseconds += other.CPUMicroseconds
}

// Row is one hour of a series.
type Row struct {
	Hour Hour
	Counts
}

// Series is the rows of one key, which ascend by hour.
type Series struct {
	Key
	Rows []Row
}

// Totals accumulates usage in memory.
type Totals map[Key][]Row

// GetCounts returns the counts of key in hour, which it creates if necessary. The pointer is valid until the next call for key.
func (t Totals) GetCounts(key Key, hour Hour) *Counts {
	rows := t[key]
	for index := range rows {
		if rows[index].Hour == hour {
			return &rows[index].Counts
		}
	}
	rows = append(rows, Row{Hour: hour})
	t[key] = rows
	return &rows[len(rows)-1].Counts
}

// AddEncoded adds encoded series to t.
func (t Totals) AddEncoded(data []byte) error { return t.AddEncodedFrom(data, math.MinInt64) }

// AddEncodedFrom is AddEncoded, but adds the rows of hours before firstHour to that hour.
func (t Totals) AddEncodedFrom(data []byte, firstHour Hour) error {
	return VisitSeries(data, func(series Series) error {
		for _, row := range series.Rows {
			t.GetCounts(series.Key, max(row.Hour, firstHour)).Add(row.Counts)
		}
		return nil
	})
}
