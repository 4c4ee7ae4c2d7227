package metastore

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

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

// GarbageRecord lists the objects whose entries one swap deleted. A snapshot names one of them only if it is at least
// that object's AddedRevision and less than Revision.
type GarbageRecord struct {
	// BaseRevision is that of the swap. It is unique, so it identifies the record.
	BaseRevision int64
	// Revision is the revision of the swap.
	Revision int64
	Objects  []ReplacedObject
	// Tenants is nil if the swap preceded cluster version 3, or was not the controller's.
	Tenants *GarbageTenants
}

// IsInBackup reports whether one of backups may name replaced, which is an object of r.
func (r GarbageRecord) IsInBackup(replaced ReplacedObject, backups []Backup) bool {
	return slices.ContainsFunc(backups, func(backup Backup) bool {
		return backup.StartRevision < r.Revision && (!backup.IsComplete || replaced.AddedRevision <= backup.EndRevision)
	})
}

// ListBackupPacks returns the objects of records that one of backups may name, by name.
func ListBackupPacks(records []GarbageRecord, backups []Backup) map[string]ReplacedObject {
	packs := map[string]ReplacedObject{}
	for _, record := range records {
		for _, replaced := range record.Objects {
			if record.IsInBackup(replaced, backups) {
				packs[replaced.Object] = replaced
			}
		}
	}
	return packs
}

// ListGarbage is a linearizable read of the garbage records, oldest first.
func (c EntryStore) ListGarbage(ctx context.Context) ([]GarbageRecord, error) {
	records, _, err := listValues(ctx, c.connection, garbagePrefix, func(stored *mvccpb.KeyValue) (record GarbageRecord, err error) {
		record.Revision = stored.CreateRevision
		if record.BaseRevision, err = strconv.ParseInt(string(stored.Key[len(garbagePrefix):]), 16, 64); err == nil {
			record.Objects, record.Tenants, err = decodeReplacedObjects(stored.Value)
		}
		if err != nil {
			return record, newDecodeError(stored, err)
		}
		return record, nil
	})
	return records, err
}

// DeleteGarbage deletes records, which must be fewer than MaxTransactionOperations. Objects that remain of them become orphans.
func (l *Leadership) DeleteGarbage(ctx context.Context, records []GarbageRecord) error {
	_, err := l.updateKeys(ctx, nil, func(readSet) ([]clientv3.Op, error) {
		deletes := make([]clientv3.Op, len(records))
		for index, record := range records {
			deletes[index] = clientv3.OpDelete(formatGarbageKey(record.BaseRevision))
		}
		return deletes, nil
	})
	return err
}

func formatGarbageKey(baseRevision int64) string {
	return fmt.Sprintf("%s%016x", garbagePrefix, baseRevision)
}

// encodeReplacedObjects omits tenants if it is nil.
func encodeReplacedObjects(objects []ReplacedObject, tenants *GarbageTenants) []byte {
	b := binary.AppendUvarint([]byte{entryFormatVersion}, uint64(len(objects)))
	for _, object := range objects {
		b = binary.AppendUvarint(appendEntryString(b, object.Object), uint64(object.AddedRevision))
	}
	hasChecksums := tenants != nil || slices.ContainsFunc(objects, func(object ReplacedObject) bool { return object.Size > 0 })
	if hasChecksums || slices.ContainsFunc(objects, func(object ReplacedObject) bool { return len(object.Locations) > 0 }) {
		for _, object := range objects {
			b = binary.AppendUvarint(b, uint64(len(object.Locations)))
			for _, location := range object.Locations {
				b = appendEntryString(b, location)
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
	return appendEntryChecksum(b)
}

func decodeReplacedObjects(value []byte) (objects []ReplacedObject, tenants *GarbageTenants, err error) {
	d := newEntryDecoder(value)
	objects = make([]ReplacedObject, d.readCount(2))
	for index := range objects {
		objects[index] = ReplacedObject{Object: d.readString(), AddedRevision: int64(d.readUvarint())}
	}
	if len(d.rest) > 0 {
		for index := range objects {
			for range d.readCount(1) {
				objects[index].Locations = append(objects[index].Locations, d.readString())
			}
		}
	}
	if len(d.rest) > 0 {
		for index := range objects {
			objects[index].Size, objects[index].Checksum = int64(d.readUvarint()), d.readUint32()
		}
	}
	if len(d.rest) > 0 {
		tenants = d.readGarbageTenants(len(objects))
	}
	return objects, tenants, d.finish()
}
