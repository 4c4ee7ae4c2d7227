package catalogclient

import (
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/rpc"
)

// TableHistory says how a table's events have changed other than by commits and compactions. It decides whether state that was
// derived from an earlier snapshot still holds.
type TableHistory struct {
	// Epoch is the snapshot since which only commits and Expiries have changed the events. State from an older snapshot is invalid.
	// A catalog that does not know a period reports its end, so catalogs can differ. Epoch is 0 only from release 0.2.0 or earlier.
	Epoch int64 `cbor:",omitempty"`
	// Expiries is in ascending order of Snapshot and descending order of NewestRevision. Do not modify it.
	Expiries []Expiry `cbor:",omitempty"`
}

// Expiry states that retention removed events up to Snapshot, all of which had been committed up to NewestRevision.
type Expiry struct{ Snapshot, NewestRevision int64 }

// FindExpiredRevision returns a bound on the commit revisions of the events that were removed after snapshot, or 0 if none was.
func (h TableHistory) FindExpiredRevision(snapshot int64) int64 {
	for _, expiry := range h.Expiries {
		if expiry.Snapshot > snapshot {
			return expiry.NewestRevision
		}
	}
	return 0
}

// TableHistories holds the history of every table.
type TableHistories struct {
	// MinEpoch is the least epoch of each table.
	MinEpoch int64
	Tables   []StreamHistory
}

// StreamHistory is the history of one tenant's table.
type StreamHistory struct {
	Stream  packmeta.Stream
	History TableHistory
}

// HistoriesProcedure returns the histories up to at least the snapshot in its request. A starting catalog calls it on the others.
var HistoriesProcedure = rpc.Procedure[int64, TableHistories]("catalog/GetTableHistories")
