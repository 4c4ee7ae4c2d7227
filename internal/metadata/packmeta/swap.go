package packmeta

import (
	"encoding/binary"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/internal/frame"
)

// Swap is one atomic change to existing entries.
//
// Invariant: every change to an existing entry is a Swap, and a Swap commits only if no other has since BaseRevision.
// That one comparison therefore covers all of its inputs, however many there are, and a swap applies at most once.
type Swap struct {
	// BaseRevision is the [EntryUpdate.SwapRevision] of the state from which the swap was computed.
	BaseRevision int64
	// Add lists new packs, and unsealed ones, which have an OriginalRevision. The swap commits only while the lease in the name of
	// each new one exists.
	Add []*Pack
	// Update lists existing packs with new locations or a new tier.
	Update []*Pack
	// Trim maps each entry that keeps some items to all of its removed items.
	Trim map[string]ItemSet
	// SoftDeleted maps an entry of Trim to all of its soft-deleted items.
	SoftDeleted map[string]ItemSet
	// Delete lists the entries that lose their last item. The swap records them as garbage.
	Delete []ReplacedObject
	// Seal names the entries that move to a manifest of Add. Their objects are not garbage.
	Seal []string
	// DeletedTenants describes Delete. It must be nil below cluster version 3.
	DeletedTenants *GarbageTenants
	// RestoresSoftDeletedRows means that the rows of Add were not visible before, although they are in no new commit.
	RestoresSoftDeletedRows bool
	// ErasesRows means that the swap is a merge whose outputs lack rows that deletions hide, and that it changes nothing else.
	ErasesRows bool
}

// ReplacedObject is an object whose entry a swap has deleted.
type ReplacedObject struct {
	Object string
	// AddedRevision is the [Entry.Revision] of the deleted entry.
	AddedRevision int64
	// Locations are those of the deleted entry. Empty means that any location may hold a copy.
	Locations []string
	// Size and Checksum, a CRC32C, describe the whole object. Size is 0 if they were not recorded.
	Size     int64
	Checksum uint32
}

// EncodeReplacedObjects omits tenants if it is nil.
func EncodeReplacedObjects(objects []ReplacedObject, tenants *GarbageTenants) []byte {
	b := binary.AppendUvarint([]byte{frame.Version}, uint64(len(objects)))
	for _, object := range objects {
		b = binary.AppendUvarint(frame.AppendString(b, object.Object), uint64(object.AddedRevision))
	}
	hasChecksums := tenants != nil || slices.ContainsFunc(objects, func(object ReplacedObject) bool { return object.Size > 0 })
	if hasChecksums || slices.ContainsFunc(objects, func(object ReplacedObject) bool { return len(object.Locations) > 0 }) {
		for _, object := range objects {
			b = binary.AppendUvarint(b, uint64(len(object.Locations)))
			for _, location := range object.Locations {
				b = frame.AppendString(b, location)
			}
		}
	}
	if hasChecksums {
		for _, object := range objects {
			b = binary.LittleEndian.AppendUint32(binary.AppendUvarint(b, uint64(object.Size)), object.Checksum)
		}
	}
	if tenants != nil {
		b = tenants.appendEncoded(b)
	}
	return frame.AppendChecksum(b)
}

// DecodeReplacedObjects is the inverse of EncodeReplacedObjects.
func DecodeReplacedObjects(value []byte) (objects []ReplacedObject, tenants *GarbageTenants, err error) {
	d := frame.NewDecoder(value)
	objects = make([]ReplacedObject, d.ReadCount(2))
	for index := range objects {
		objects[index] = ReplacedObject{Object: d.ReadString(), AddedRevision: int64(d.ReadUvarint())}
	}
	if d.HasMore() {
		for index := range objects {
			for range d.ReadCount(1) {
				objects[index].Locations = append(objects[index].Locations, d.ReadString())
			}
		}
	}
	if d.HasMore() {
		for index := range objects {
			objects[index].Size, objects[index].Checksum = int64(d.ReadUvarint()), d.ReadUint32()
		}
	}
	if d.HasMore() {
		tenants = readGarbageTenants(d, len(objects))
	}
	return objects, tenants, d.Finish()
}
