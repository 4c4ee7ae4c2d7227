package metastore

import (
	"fmt"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	// entryPrefix covers everything that a catalog watches. A pack's key is entryPrefix + its object name.
	entryPrefix = "zorvane/entries/"
	// entryHeadKey is written by every transaction that changes an entry, so its modification revision is the current
	// snapshot. A watch on entryPrefix always reaches that revision, whatever happens to other keys.
	entryHeadKey = entryPrefix + "head"
	// entrySwapKey is compared and written by every swap.
	entrySwapKey = entryPrefix + "swap"
	// returnSwapValue is the value of entrySwapKey after a swap with [Swap.ReturnsHeldRows]. It is empty after any other.
	returnSwapValue = "returns-held"
	// removedKeySuffix follows a pack's key to form the key of its removed items. They are a key of their own so that
	// a swap writes a few bytes per input, not the input's whole segment list.
	removedKeySuffix = "/removed"
	// garbagePrefix + the swap's base revision in hexadecimal is the key of a GarbageRecord.
	garbagePrefix = "zorvane/garbage/"
)

// buildPackPuts returns the operations that add the entry of pack.
func buildPackPuts(pack *Pack) ([]clientv3.Op, error) {
	put, err := buildPackPut(pack)
	return []clientv3.Op{put, clientv3.OpPut(entryHeadKey, "")}, err
}

func buildPackPut(pack *Pack) (clientv3.Op, error) {
	return clientv3.OpPut(entryPrefix+pack.Object, string(EncodePack(pack))), pack.Validate()
}

// addKeyValue appends the change to one key under entryPrefix.
func (u *EntryUpdate) addKeyValue(keyValue *mvccpb.KeyValue, isDeleted bool) error {
	switch string(keyValue.Key) {
	case entryHeadKey:
		u.Snapshot = keyValue.ModRevision
		return nil
	case entrySwapKey:
		if u.SwapRevision = keyValue.ModRevision; string(keyValue.Value) == returnSwapValue {
			u.returnRevision = keyValue.ModRevision // A watch delivers it before the packs of its transaction.
		}
		return nil
	}
	object, isRemovedKey := strings.CutSuffix(string(keyValue.Key[len(entryPrefix):]), removedKeySuffix)
	change := EntryChange{Object: object, Revision: keyValue.CreateRevision, IsDeleted: isDeleted}
	var err error
	switch {
	case isDeleted && isRemovedKey:
		return nil
	case isDeleted:
	case isRemovedKey:
		if change.Removed, change.Held, err = decodeRemovedItems(keyValue.Value); err != nil {
			return fmt.Errorf("%w: removed items of object %s: %w", ErrCorruptEntry, object, err)
		}
	default:
		change.ReturnsHeldRows = keyValue.CreateRevision == u.returnRevision
		if change.Pack, err = DecodePack(object, keyValue.Value); err != nil {
			return err
		}
	}
	u.Changes = append(u.Changes, change)
	return nil
}
