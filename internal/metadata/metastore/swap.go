package metastore

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/failpoint"
)

// SwapEntries applies swap in one transaction and returns its revision. It is allowed while the store is full.
//
//   - ErrConflict: another swap, or an earlier attempt of this one, was applied after swap.BaseRevision.
//   - ErrLeaseExpired: the lease of an added pack is gone, so its object may be deleted at any time.
//   - ErrFenced: the term has ended.
//   - ErrUnavailable: the outcome is unknown.
func (l *Leadership) SwapEntries(ctx context.Context, swap *packmeta.Swap) (int64, error) {
	writes, err := schema.BuildSwapOps(swap)
	if err != nil {
		return 0, metaapi.NewInvalidError("invalid_swap", err)
	}
	comparisons := []clientv3.Cmp{l.buildComparison(), clientv3.Compare(clientv3.ModRevision(schema.EntrySwapKey), "=", swap.BaseRevision)}
	for _, pack := range swap.Add {
		if lease, _ := packmeta.ParseObjectLease(pack.Object); pack.OriginalRevision == 0 && !failpoint.IsSet("disable/fencing") { // schema.BuildSwapOps has validated the name.
			comparisons = append(comparisons, buildUploadLeaseComparison(lease))
		}
	}
	if err := failpoint.Hit("controller/before-swap"); err != nil {
		return 0, fmt.Errorf("%w: %w", metaapi.ErrUnavailable, err)
	}
	response, err := l.client.etcd.RunTransaction(ctx, comparisons, writes, []clientv3.Op{clientv3.OpGet(l.key), clientv3.OpGet(schema.EntrySwapKey)})
	if err != nil {
		return 0, err
	}
	if err := failpoint.Hit("controller/after-swap"); err != nil {
		return 0, fmt.Errorf("%w: %w", metaapi.ErrUnavailable, err)
	}
	switch {
	case response.Succeeded:
		return response.Header.Revision, nil
	case etcdclient.GetFirstResult(response, 0).GetCreateRevision() != l.Term:
		return 0, l.endFencedTerm()
	case etcdclient.GetFirstResult(response, 1).GetModRevision() != swap.BaseRevision:
		return 0, etcdclient.CheckRevision(schema.EntrySwapKey, etcdclient.GetFirstResult(response, 1), swap.BaseRevision)
	}
	return 0, fmt.Errorf("%w: upload lease of object %s", metaapi.ErrLeaseExpired, swap.Add[0].Object)
}
