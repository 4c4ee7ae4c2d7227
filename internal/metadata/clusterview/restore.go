package clusterview

import (
	"slices"

	"github.com/zorvane/zorvane/internal/tenant"
)

// RestoreRevisionBump is added to the revision of a restored backup. It exceeds two years of 1,000 writes per second, so
// snapshots, incarnations and upload leases that were issued after the backup are not issued again.
const RestoreRevisionBump = 1 << 36

// Restore describes a restore that is not finished.
type Restore struct {
	// Revision is the last revision of the lost store that the restored one has.
	Revision int64 `json:"revision"`
	// HasWholeLog is true if the change log was applied up to where it ended when the file was made, and no loss was accepted since.
	HasWholeLog bool `json:"whole_log,omitempty"`
	// HadWholeLog is true if an accepted loss has cleared HasWholeLog.
	HadWholeLog bool `json:"had_whole_log,omitempty"`
	// LogID names the change log of the lost store, if it had one.
	LogID       string      `json:"log_id,omitempty"`
	LogLocation LogLocation `json:"log_location,omitzero"`
	// NextPartitionID is the first ID that the restored file had not issued.
	NextPartitionID uint32 `json:"next_partition_id,omitempty"`
}

// IsPartitionSkipped reports whether only a lost store can have issued id. An unfinished restore creates no partition.
func (r *Restore) IsPartitionSkipped(id uint32) bool {
	return r.NextPartitionID != 0 && id >= r.NextPartitionID
}

// LogLocation has the flags that locate a change log's bucket, without credentials.
type LogLocation struct {
	// Endpoints is separated by commas.
	Endpoints string `json:"endpoints"`
	Bucket    string `json:"bucket"`
	Region    string `json:"region"`
	CopyCount int    `json:"copies"`
}

// RestoreGaps has the revisions that finished restores have skipped. A lost store may have created tenants at them, and a gateway that was
// cut off during the restore can still acknowledge their events.
type RestoreGaps struct {
	// Ranges has the last revision before each gap, and the first after it.
	Ranges [][2]uint64 `json:"ranges"`
	// Recovered has the incarnations that [metastore.TenantStore.RecoverTenant] has created. If one does not exist, it was deleted.
	Recovered []uint64 `json:"recovered"`
}

// IsTenantRecoverable reports whether only a lost store has had ref, and is not known to have deleted it. Its events must be kept, even
// while another tenant has its ID.
func (v *View) IsTenantRecoverable(ref tenant.Ref) bool {
	index := slices.IndexFunc(v.RestoreGaps.Ranges, func(gap [2]uint64) bool { return gap[0] < ref.Incarnation && ref.Incarnation < gap[1] })
	if index < 0 || slices.Contains(v.RestoreGaps.Recovered, ref.Incarnation) {
		return false
	}
	// A later incarnation of the same gap shows that the lost store has deleted ref.
	current, isTaken := v.GetTenant(ref.ID)
	return !isTaken || current.Incarnation < ref.Incarnation || current.Incarnation >= v.RestoreGaps.Ranges[index][1]
}
