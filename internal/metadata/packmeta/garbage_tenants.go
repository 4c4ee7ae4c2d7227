package packmeta

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/internal/frame"
)

// GarbageTenants tells whose data the objects of a [metastore.GarbageRecord] have. Tenants are given by their incarnations.
//
// The packs of the writers can have thousands of tenants each, so the shared objects of a record have one list together.
type GarbageTenants struct {
	// Owners has the only tenant of each object, or 0 for a shared one.
	Owners []uint64
	// Sharers ascends, and has the tenants of all shared objects.
	Sharers []uint64
	// FirstExpiryRevision is the least [Segment.NewestRevision] in the shared objects. Nothing in them expires before that commit does.
	FirstExpiryRevision int64
}

// ListGarbageTenants describes the entries that one swap deletes, in the order of [Swap.Delete].
func ListGarbageTenants(entries []Entry) *GarbageTenants {
	tenants, isSharer := &GarbageTenants{Owners: make([]uint64, len(entries))}, map[uint64]bool{}
	for index, entry := range entries {
		incarnations, revision := make([]uint64, 0, entry.ItemCount()), entry.Revision
		for item := range entry.Segments {
			incarnations, revision = append(incarnations, entry.Segments[item].Tenant.Incarnation), min(revision, entry.Segments[item].NewestRevision)
		}
		for _, record := range entry.Quarantined {
			if !record.Tenant.IsZero() {
				incarnations = append(incarnations, record.Tenant.Incarnation)
			}
		}
		if incarnations = slices.Compact(incarnations); len(incarnations) == 1 {
			tenants.Owners[index] = incarnations[0]
			continue
		}
		for _, incarnation := range incarnations {
			isSharer[incarnation] = true
		}
		if tenants.FirstExpiryRevision == 0 || revision < tenants.FirstExpiryRevision {
			tenants.FirstExpiryRevision = revision
		}
	}
	tenants.Sharers = slices.Sorted(maps.Keys(isSharer))
	return tenants
}

func (t *GarbageTenants) appendEncoded(b []byte) []byte {
	for _, owner := range t.Owners {
		b = binary.AppendUvarint(b, owner)
	}
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(t.FirstExpiryRevision)), uint64(len(t.Sharers)))
	previous := uint64(0)
	for _, sharer := range t.Sharers {
		b, previous = binary.AppendUvarint(b, sharer-previous), sharer
	}
	return b
}

func readGarbageTenants(d *frame.Decoder, objectCount int) *GarbageTenants {
	tenants := &GarbageTenants{Owners: make([]uint64, objectCount)}
	for index := range tenants.Owners {
		tenants.Owners[index] = d.ReadUvarint()
	}
	tenants.FirstExpiryRevision = int64(d.ReadUvarint())
	previous := uint64(0)
	for range d.ReadCount(1) {
		previous += d.ReadUvarint()
		tenants.Sharers = append(tenants.Sharers, previous)
	}
	return tenants
}
