package controller

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
)

// listWithheldRecords returns the records that were acknowledged after the revocation of their API keys.
func (t *term) listWithheldRecords() map[metastore.KeyRef][]quarantinedItem {
	recordsByKey := map[metastore.KeyRef][]quarantinedItem{}
	for _, q := range t.listQuarantined() {
		if q.record.IsWithheld() {
			recordsByKey[q.record.GetRevokedKey()] = append(recordsByKey[q.record.GetRevokedKey()], q)
		}
	}
	return recordsByKey
}

func (t *term) reportWithheldRecords() {
	recordsByKey := t.listWithheldRecords()
	var problems []api.Problem
	for _, key := range slices.SortedFunc(maps.Keys(recordsByKey), func(a, b metastore.KeyRef) int {
		return cmp.Or(cmp.Compare(a.TenantID, b.TenantID), cmp.Compare(a.KeyID, b.KeyID))
	}) {
		problems = append(problems, api.NewProblem("requests_withheld", api.SeverityWarning,
			"%d requests of tenant %s are not visible, because a cut-off gateway acknowledged them after the revocation of their API key: "+
				"run `zorvane key discard %[2]s %[3]s` or `zorvane key release %[2]s %[3]s`", len(recordsByKey[key]), key.TenantID, key.KeyID))
	}
	t.findings.setProblems("withheld", problems)
}

// serveWithheldDecision serves [catalogclient.ResolveWithheld].
func (c *Controller) serveWithheldDecision(ctx context.Context, decision *catalogclient.WithheldDecision) (*int, error) {
	t := c.current.Load()
	if t == nil {
		return nil, metastore.ErrNotController
	}
	if err := t.Entries.Sync(ctx); err != nil {
		return nil, err
	}
	defer t.reportWithheldRecords()
	// No record moves to another pack meanwhile, which would hide it from this call.
	t.quarantineMutex.Lock()
	defer t.quarantineMutex.Unlock()
	records := t.listWithheldRecords()[decision.Key]
	if !decision.IsReleased {
		return new(len(records)), t.discardRecords(ctx, records)
	}
	return new(len(records)), t.replayItems(ctx, records)
}

// discardRecords stages all records of a pack together, because one large entry already ends a swap.
func (t *term) discardRecords(ctx context.Context, records []quarantinedItem) error {
	itemsByObject := map[string][]int{}
	for _, q := range records {
		itemsByObject[q.entry.Object] = append(itemsByObject[q.entry.Object], q.item)
	}
	return commitEach(ctx, t.swapper, slices.Collect(maps.Keys(itemsByObject)), func(builder *swapBuilder, object string) {
		for _, item := range itemsByObject[object] {
			builder.removeItem(object, item)
		}
	})
}
