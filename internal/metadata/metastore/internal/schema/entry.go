package schema

import (
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

// BuildPackPuts returns the operations that add the entry of pack.
func BuildPackPuts(pack *packmeta.Pack) ([]clientv3.Op, error) {
	put, err := buildPackPut(pack)
	return []clientv3.Op{put, clientv3.OpPut(EntryHeadKey, "")}, err
}

func buildPackPut(pack *packmeta.Pack) (clientv3.Op, error) {
	return clientv3.OpPut(EntryPrefix+pack.Object, string(packmeta.EncodePack(pack))), pack.Validate()
}

// buildEntryDelete deletes the pack's key and its removed items. Object names have one length, so the prefix covers no other key.
func buildEntryDelete(object string) clientv3.Op {
	return clientv3.OpDelete(EntryPrefix+object, clientv3.WithPrefix())
}

// BuildSwapOps returns the operations of swap.
func BuildSwapOps(swap *packmeta.Swap) ([]clientv3.Op, error) {
	swapValue := ""
	if swap.RestoresSoftDeletedRows {
		swapValue = ReturnSwapValue
	} else if swap.ErasesRows {
		swapValue = ErasureSwapValue
	}
	ops := []clientv3.Op{clientv3.OpPut(EntryHeadKey, ""), clientv3.OpPut(EntrySwapKey, swapValue)}
	for _, packs := range [][]*packmeta.Pack{swap.Add, swap.Update} {
		for _, pack := range packs {
			put, err := buildPackPut(pack)
			if err != nil {
				return nil, err
			}
			ops = append(ops, put)
		}
	}
	for object, removed := range swap.Trim {
		ops = append(ops, clientv3.OpPut(EntryPrefix+object+RemovedKeySuffix, string(packmeta.EncodeRemovedItems(removed, swap.SoftDeleted[object]))))
	}
	for _, replaced := range swap.Delete {
		ops = append(ops, buildEntryDelete(replaced.Object))
	}
	for _, object := range swap.Seal {
		ops = append(ops, buildEntryDelete(object))
	}
	if len(swap.Delete) > 0 {
		ops = append(ops, clientv3.OpPut(FormatGarbageKey(swap.BaseRevision), string(packmeta.EncodeReplacedObjects(swap.Delete, swap.DeletedTenants))))
	}
	return ops, nil
}
