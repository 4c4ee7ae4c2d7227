package packmeta

import (
	"slices"

	"github.com/zorvane/zorvane/internal/tenant"
)

// DeferredEnds selects the deferred records that the metastore may have replayed before it was lost and restored. The zero value selects none.
type DeferredEnds struct {
	// Offsets has, for each partition, the offset after its last such record.
	Offsets map[uint32]uint64 `json:"offsets"`
	// ReleasedKeys are the API keys that had released records at the restore. A replay waits until the change log has its release,
	// so the records of other keys were not visible.
	ReleasedKeys []tenant.KeyRef `json:"released_keys,omitempty"`
}

// AddRecord makes e select record, if that is deferred. REQUIRES: e.Offsets is not nil.
func (e *DeferredEnds) AddRecord(record *QuarantinedRecord) {
	if !record.IsClaimDeferred() {
		return
	}
	e.Offsets[record.Partition] = max(e.Offsets[record.Partition], record.QueueOffset+1)
	if !e.ContainsRecord(record) {
		e.ReleasedKeys = append(e.ReleasedKeys, record.GetRevokedKey())
	}
}

// ContainsRecord reports whether e selects record.
func (e *DeferredEnds) ContainsRecord(record *QuarantinedRecord) bool {
	return record.IsClaimDeferred() && record.QueueOffset < e.Offsets[record.Partition] &&
		(!record.IsReleased() || slices.Contains(e.ReleasedKeys, record.GetRevokedKey()))
}
