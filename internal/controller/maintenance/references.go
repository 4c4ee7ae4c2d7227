package maintenance

import (
	"context"
	"iter"

	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

// References is the only source from which the inventory, repair, the scrub and the deletion of orphans learn which objects hold
// the cluster's current data.
type References interface {
	// LoadReferences returns a set that reflects every transaction that was committed before the call.
	LoadReferences(ctx context.Context) (ReferenceSet, error)
	// UpdateLocations records where repaired objects have their copies. It ignores objects that are no longer referenced.
	UpdateLocations(ctx context.Context, relocations []Relocation) error
	// RebuildManifests replaces each manifest without an intact copy by one that it builds from the packs, if it can prove which they were, and their contents allow only one.
	// seemsIntact is false for a manifest that no location lists, or that the scrub has reported. unreferenced is from a listing of every location.
	RebuildManifests(ctx context.Context, seemsIntact func(object string) bool, unreferenced []ListedObject) (rebuiltCount int, err error)
}

// ReferenceSet describes each object that one snapshot references by an entry, whether that is in the metastore or in a manifest.
// It is immutable, so an entry that is being sealed or unsealed is never missed.
type ReferenceSet interface {
	// GetSnapshot returns the revision of that snapshot. Every object of the set was uploaded before the load ended.
	GetSnapshot() int64
	GetEntry(object string) (packmeta.Entry, bool)
	// Entries counts manifests and sealed packs as final.
	Entries(first, last packmeta.Tier) iter.Seq[packmeta.Entry]
	// CheckComplete returns an error if some references could not be read. The other objects are still repaired and scrubbed, but
	// no orphan is deleted, and no restarted object store becomes ready.
	CheckComplete() error
}

// Relocation is the locations of an object after its repair.
type Relocation struct {
	Object    string
	Locations []string
}

// completeIndex is the [metastore.EntryIndex] of references. Its Sync fails unless every reference was read.
type completeIndex struct {
	references References
	ReferenceSet
}

func (i *completeIndex) Sync(ctx context.Context) (err error) {
	if i.ReferenceSet, err = i.references.LoadReferences(ctx); err != nil {
		return err
	}
	return i.CheckComplete()
}
