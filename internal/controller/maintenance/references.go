package maintenance

import (
	"context"
	"iter"

	"github.com/zorvane/zorvane/internal/controller/swap"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

// References is the only source from which the inventory, repair, the scrub and the deletion of orphans learn which objects hold
// the cluster's current data.
type References interface {
	// LoadReferences returns a set that reflects every transaction that was committed before the call.
	LoadReferences(ctx context.Context) (ReferenceSet, error)
	// UpdateLocations records where repaired objects have their copies. It ignores objects that are no longer referenced.
	UpdateLocations(ctx context.Context, relocations []Relocation) error
}

// ReferenceSet describes each referenced object by an entry. It may follow later transactions, and is safe for concurrent use.
//
// Invariant: unless CheckComplete fails, GetEntry finds every object that has been referenced ever since the set was loaded,
// wherever its reference is stored or moves to.
type ReferenceSet interface {
	// GetSnapshot returns a revision that preceded the end of the load. Every entry up to it was uploaded before then.
	GetSnapshot() int64
	GetEntry(object string) (packmeta.Entry, bool)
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

// EntryReferences is the [References] of the entries in the metastore.
type EntryReferences struct {
	Index   Entries
	Swapper *swap.Swapper
}

type entrySet struct {
	index    Entries
	snapshot int64
}

// LoadReferences implements [References].
func (r EntryReferences) LoadReferences(ctx context.Context) (ReferenceSet, error) {
	if err := r.Index.Sync(ctx); err != nil {
		return nil, err
	}
	return entrySet{index: r.Index, snapshot: r.Index.GetVersion().Snapshot}, nil
}

// UpdateLocations implements [References].
func (r EntryReferences) UpdateLocations(ctx context.Context, relocations []Relocation) error {
	return swap.CommitEach(ctx, r.Swapper, relocations, func(builder *swap.Builder, relocation Relocation) {
		builder.UpdatePack(relocation.Object, func(pack *packmeta.Pack) { pack.Locations = relocation.Locations })
	})
}

func (s entrySet) GetSnapshot() int64                            { return s.snapshot }
func (s entrySet) GetEntry(object string) (packmeta.Entry, bool) { return s.index.GetEntry(object) }
func (s entrySet) CheckComplete() error                          { return nil }

func (s entrySet) Entries(first, last packmeta.Tier) iter.Seq[packmeta.Entry] {
	return s.index.Entries(first, last)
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
