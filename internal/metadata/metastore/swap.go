package metastore

import (
	"context"
	"fmt"

	"github.com/zorvane/zorvane/internal/platform/failpoint"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// Swap is one atomic change to existing entries.
//
// Invariant: every change to an existing entry is a Swap, and a Swap commits only if no other has since BaseRevision.
// That one comparison therefore covers all of its inputs, however many there are, and a swap applies at most once.
type Swap struct {
	// BaseRevision is the [EntryUpdate.SwapRevision] of the state from which the swap was computed.
	BaseRevision int64
	// Add lists new packs. The swap commits only while the lease in each of their names exists.
	Add []*Pack
	// Update lists existing packs with new locations or a new tier.
	Update []*Pack
	// Trim maps each entry that keeps some items to all of its removed items.
	Trim map[string]ItemSet
	// Held maps an entry of Trim to all of its held items.
	Held map[string]ItemSet
	// Delete lists the entries that lose their last item. The swap records them as garbage.
	Delete []ReplacedObject
	// DeletedTenants describes Delete. It must be nil below cluster version 3.
	DeletedTenants *GarbageTenants
	// ReturnsHeldRows means that the rows of Add were not visible before, although they are in no new commit.
	ReturnsHeldRows bool
}

// SwapEntries applies swap in one transaction and returns its revision. It is allowed while the store is full.
//
//   - ErrConflict: another swap, or an earlier attempt of this one, was applied after swap.BaseRevision.
//   - ErrLeaseExpired: the lease of an added pack is gone, so its object may be deleted at any time.
//   - ErrFenced: the term has ended.
//   - ErrUnavailable: the outcome is unknown.
func (l *Leadership) SwapEntries(ctx context.Context, swap *Swap) (int64, error) {
	writes, err := buildSwapOps(swap)
	if err != nil {
		return 0, newInvalidError("invalid_swap", err)
	}
	comparisons := []clientv3.Cmp{l.buildComparison(), clientv3.Compare(clientv3.ModRevision(entrySwapKey), "=", swap.BaseRevision)}
	for _, pack := range swap.Add {
		if lease, _ := ParseObjectLease(pack.Object); !failpoint.IsSet("disable/fencing") { // buildSwapOps has validated the name.
			comparisons = append(comparisons, buildUploadLeaseComparison(lease))
		}
	}
	if err := failpoint.Hit("controller/before-swap"); err != nil {
		return 0, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	response, err := l.client.runTransaction(ctx, comparisons, writes, []clientv3.Op{clientv3.OpGet(l.key), clientv3.OpGet(entrySwapKey)})
	if err != nil {
		return 0, err
	}
	if err := failpoint.Hit("controller/after-swap"); err != nil {
		return 0, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	switch {
	case response.Succeeded:
		return response.Header.Revision, nil
	case getFirstResult(response, 0).GetCreateRevision() != l.Term:
		return 0, l.endFencedTerm()
	case getFirstResult(response, 1).GetModRevision() != swap.BaseRevision:
		return 0, checkRevision(entrySwapKey, getFirstResult(response, 1), swap.BaseRevision)
	}
	return 0, fmt.Errorf("%w: upload lease of object %s", ErrLeaseExpired, swap.Add[0].Object)
}

// buildSwapOps returns the operations of swap.
func buildSwapOps(swap *Swap) ([]clientv3.Op, error) {
	swapValue := ""
	if swap.ReturnsHeldRows {
		swapValue = returnSwapValue
	}
	ops := []clientv3.Op{clientv3.OpPut(entryHeadKey, ""), clientv3.OpPut(entrySwapKey, swapValue)}
	for _, packs := range [][]*Pack{swap.Add, swap.Update} {
		for _, pack := range packs {
			put, err := buildPackPut(pack)
			if err != nil {
				return nil, err
			}
			ops = append(ops, put)
		}
	}
	for object, removed := range swap.Trim {
		ops = append(ops, clientv3.OpPut(entryPrefix+object+removedKeySuffix, string(encodeRemovedItems(removed, swap.Held[object]))))
	}
	for _, replaced := range swap.Delete {
		// Object names have one length, so the prefix covers only the pack's key and its removed items.
		ops = append(ops, clientv3.OpDelete(entryPrefix+replaced.Object, clientv3.WithPrefix()))
	}
	if len(swap.Delete) > 0 {
		ops = append(ops, clientv3.OpPut(formatGarbageKey(swap.BaseRevision), string(encodeReplacedObjects(swap.Delete, swap.DeletedTenants))))
	}
	return ops, nil
}
