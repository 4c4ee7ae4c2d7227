package metastore

import (
	"cmp"
	"fmt"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

// entryUpdateBuilder decodes keys under schema.EntryPrefix into an EntryUpdate.
type entryUpdateBuilder struct {
	packmeta.EntryUpdate
	// returnRevision is that of the last swap with [packmeta.Swap.RestoresSoftDeletedRows], or 0.
	returnRevision int64
	// erasureRevision is the same for [packmeta.Swap.ErasesRows].
	erasureRevision int64
}

// addKeyValue appends the change to one key under schema.EntryPrefix.
func (b *entryUpdateBuilder) addKeyValue(keyValue *mvccpb.KeyValue, isDeleted bool) error {
	switch string(keyValue.Key) {
	case schema.EntryHeadKey:
		b.Snapshot = keyValue.ModRevision
		return nil
	case schema.EntrySwapKey:
		if b.SwapRevision = keyValue.ModRevision; string(keyValue.Value) == schema.ReturnSwapValue {
			b.returnRevision = keyValue.ModRevision // A watch delivers it before the packs of its transaction.
		} else if string(keyValue.Value) == schema.ErasureSwapValue {
			b.erasureRevision = keyValue.ModRevision
		}
		return nil
	}
	object, isRemovedKey := strings.CutSuffix(string(keyValue.Key[len(schema.EntryPrefix):]), schema.RemovedKeySuffix)
	change := packmeta.EntryChange{Object: object, Revision: keyValue.CreateRevision, IsDeleted: isDeleted, ErasesRows: keyValue.ModRevision == b.erasureRevision}
	var err error
	switch {
	case isDeleted && isRemovedKey:
		return nil
	case isDeleted:
	case isRemovedKey:
		if change.Removed, change.SoftDeleted, err = packmeta.DecodeRemovedItems(keyValue.Value); err != nil {
			return fmt.Errorf("%w: removed items of object %s: %w", packmeta.ErrCorruptEntry, object, err)
		}
	default:
		change.RestoresSoftDeletedRows = keyValue.CreateRevision == b.returnRevision
		if change.Pack, err = packmeta.DecodePack(object, keyValue.Value); err != nil {
			return err
		}
		change.Revision = cmp.Or(change.Pack.OriginalRevision, change.Revision)
	}
	b.Changes = append(b.Changes, change)
	return nil
}

func (b *entryUpdateBuilder) addKeyValues(results []*mvccpb.KeyValue) error {
	for _, stored := range results {
		if err := b.addKeyValue(stored, false); err != nil {
			return err
		}
	}
	return nil
}
