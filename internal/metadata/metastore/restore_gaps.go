package metastore

import (
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/zorvane/zorvane/internal/tenant"
)

const restoreGapsKey = configPrefix + "restore-gaps"

// RestoreGaps has the revisions that finished restores have skipped. A lost store may have created tenants at them, and a gateway that was
// cut off during the restore can still acknowledge their events.
type RestoreGaps struct {
	// Ranges has the last revision before each gap, and the first after it.
	Ranges [][2]uint64 `json:"ranges"`
	// Recovered has the incarnations that [RecoveryStore.RecoverTenant] has created. If one does not exist, it was deleted.
	Recovered []uint64 `json:"recovered"`
}

func decodeRestoreGaps(stored *mvccpb.KeyValue) (RestoreGaps, error) {
	if stored == nil {
		return RestoreGaps{}, nil
	}
	return decodeValue[RestoreGaps](stored)
}

// IsTenantRecoverable reports whether only a lost store has had ref, and its ID is free. Its events must be kept.
func (v *View) IsTenantRecoverable(ref tenant.Ref) bool {
	isInGap := slices.ContainsFunc(v.RestoreGaps.Ranges, func(gap [2]uint64) bool { return gap[0] < ref.Incarnation && ref.Incarnation < gap[1] })
	if !isInGap || slices.Contains(v.RestoreGaps.Recovered, ref.Incarnation) {
		return false
	}
	_, isTaken := v.GetTenant(ref.ID)
	return !isTaken
}
