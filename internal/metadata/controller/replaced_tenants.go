package controller

import (
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
)

// replacedTenants has the tenants of the packs that this term has replaced. A garbage record does not store them.
type replacedTenants struct {
	idsByObject sync.Map
}

// addPack may precede a swap that fails, since the tenants of a pack never change.
func (r *replacedTenants) addPack(pack *metastore.Pack) {
	ids := make([]string, len(pack.Segments))
	for index := range pack.Segments {
		ids[index] = pack.Segments[index].Tenant.ID
	}
	r.idsByObject.Store(pack.Object, ids)
}

// takeQueryTimeouts returns the longest query timeout of the tenants of each known object of record, by index, and forgets the objects.
func (r *replacedTenants) takeQueryTimeouts(record metastore.GarbageRecord, view *metastore.View) map[int]time.Duration {
	timeouts := map[int]time.Duration{}
	for index, replaced := range record.Objects {
		value, _ := r.idsByObject.LoadAndDelete(replaced.Object)
		ids, isKnown := value.([]string)
		if !isKnown {
			continue
		}
		timeouts[index] = 0
		for _, id := range ids {
			if owner, exists := view.GetTenant(id); exists {
				timeouts[index] = max(timeouts[index], owner.Limits.QueryTimeout.Duration())
			}
		}
	}
	return timeouts
}
