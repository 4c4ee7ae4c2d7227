package quarantine

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/controller/swap"
	"github.com/zorvane/zorvane/internal/ingest/payload"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/tenant"
)

// listWithheldRecords returns the records that were acknowledged after the revocation of their API keys.
func (m *Manager) listWithheldRecords() map[tenant.KeyRef][]quarantinedItem {
	recordsByKey := map[tenant.KeyRef][]quarantinedItem{}
	for _, q := range m.listQuarantined() {
		if q.record.IsWithheld() {
			recordsByKey[q.record.GetRevokedKey()] = append(recordsByKey[q.record.GetRevokedKey()], q)
		}
	}
	return recordsByKey
}

// withholdPayload replaces q, which holds pointer, by a withheld record with the same position in the queue.
func (m *Manager) withholdPayload(ctx context.Context, q quarantinedItem, pointer *payload.Pointer) error {
	data, err := pointer.ReadRecord(ctx, m.Objects)
	if err != nil {
		return err
	}
	header, err := batch.DecodeHeader(data)
	if err != nil {
		return err
	}
	record := *q.record
	record.Offset, record.Size, record.Checksum = 0, int64(len(data)), crc32c.Checksum(data)
	record.Reason = packmeta.FormatWithheldReason(header.GetUnverifiedKeyID())
	return m.replaceRecords(ctx, q.entry, []int{q.item}, []packmeta.QuarantinedRecord{record}, data)
}

func (m *Manager) reportWithheldRecords() {
	recordsByKey := m.listWithheldRecords()
	var problems []api.Problem
	for _, key := range slices.SortedFunc(maps.Keys(recordsByKey), func(a, b tenant.KeyRef) int {
		return cmp.Or(cmp.Compare(a.TenantID, b.TenantID), cmp.Compare(a.KeyID, b.KeyID))
	}) {
		problems = append(problems, api.NewProblem("requests_withheld", api.SeverityWarning,
			"%d requests of tenant %s are not visible, because a cut-off gateway acknowledged them after the revocation of their API key: "+
				"run `zorvane key discard %[2]s %[3]s` or `zorvane key release %[2]s %[3]s`", len(recordsByKey[key]), key.TenantID, key.KeyID))
	}
	m.Health.SetProblems("withheld", problems)
}

// ResolveWithheld serves [catalogclient.ResolveWithheld].
func (m *Manager) ResolveWithheld(ctx context.Context, decision *catalogclient.WithheldDecision) (*int, error) {
	if err := m.Entries.Sync(ctx); err != nil {
		return nil, err
	}
	defer m.reportWithheldRecords()
	// No record moves to another pack meanwhile, which would hide it from this call.
	m.repackMutex.Lock()
	defer m.repackMutex.Unlock()
	records := m.listWithheldRecords()[decision.Key]
	if decision.IsReleased {
		releasedCount, err := m.releaseRecords(ctx, decision.Key, records)
		return &releasedCount, err
	}
	winnerCount, err := m.releaseWinners(ctx, records)
	if err != nil {
		return nil, err
	}
	return new(len(records) - winnerCount), m.discardRecords(ctx, records) // The winners have left their packs.
}

// discardRecords stages all records of a pack together, because one large entry already ends a swap.
func (m *Manager) discardRecords(ctx context.Context, records []quarantinedItem) error {
	itemsByObject := map[string][]int{}
	for _, q := range records {
		itemsByObject[q.entry.Object] = append(itemsByObject[q.entry.Object], q.item)
	}
	return swap.CommitEach(ctx, m.Swapper, slices.Collect(maps.Keys(itemsByObject)), func(builder *swap.Builder, object string) {
		for _, item := range itemsByObject[object] {
			builder.RemoveItem(object, item)
		}
	})
}
