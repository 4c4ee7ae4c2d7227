package quarantine

import (
	"context"
	"slices"

	"github.com/zorvane/zorvane/internal/compactor/compactorclient"
	"github.com/zorvane/zorvane/internal/ingest/payload"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

const (
	// maxBatchSpan bounds the range of a pack that a batch reads, in bytes.
	maxBatchSpan = 4 << 20
	// maxBatchCost bounds the sum of [batch.Header.EstimateCost] over a batch, and so the memory of the writer and the compactor.
	maxBatchCost = 16 << 20
)

// planBatches splits items into runs of one pack and reason. Only deferred, released and withheld records share a batch: any other is a
// pointer, or has failed to be encoded. Below cluster version 3, writers and compactors may not serve batches.
func planBatches(items []quarantinedItem, clusterVersion int) (batches [][]quarantinedItem) {
	for len(items) > 0 {
		first, count := items[0], 1
		if clusterVersion >= release.ClusterVersion3 && (first.record.IsClaimDeferred() || first.record.IsWithheld()) {
			for _, q := range items[1:] {
				if q.entry.Object != first.entry.Object || q.record.Reason != first.record.Reason || q.record.Offset+q.record.Size-first.record.Offset > maxBatchSpan {
					break
				}
				count++
			}
		}
		batches, items = append(batches, items[:count]), items[count:]
	}
	return batches
}

// replayBatch replays what it can of a batch from planBatches with one read, one call of a writer, one upload and one swap. It returns
// the other items in smaller batches. Those that have failed are bisected, so an error is reported by the replay of a single record.
func (m *Manager) replayBatch(ctx context.Context, items []quarantinedItem) (retries [][]quarantinedItem) {
	compactorURL, err := m.selectCompactorURL()
	var encoded [][]byte
	if err == nil {
		encoded, err = m.readItems(ctx, items)
	}
	if err != nil {
		return bisectItems(items)
	}
	request := &payload.RecordBatch{IsLate: items[0].isLate()}
	var selected, excess []quarantinedItem
	var first batch.Header
	cost := 0
	for index, q := range items {
		header, err := batch.DecodeHeader(encoded[index])
		// In a late replay, untimed events may claim no keys. Only the stored rows of another record can then show a copy.
		if err != nil || header.Tenant != q.record.Tenant || request.IsLate && header.EventIDField != "" && header.UntimedRows.CountRows() > 0 {
			retries = append(retries, items[index:index+1])
			continue
		}
		if len(selected) == 0 {
			first = header
		} else if header.Table != first.Table || cost+header.EstimateCost() > maxBatchCost {
			excess = append(excess, q)
			continue
		}
		selected, cost = append(selected, q), cost+header.EstimateCost()
		request.Records = append(request.Records, payload.QueuedRecord{Partition: q.record.Partition, QueueOffset: q.record.QueueOffset, Data: encoded[index]})
	}
	if len(excess) > 0 {
		retries = append(retries, excess)
	}
	if len(selected) == 0 {
		return retries
	}
	if err := m.storeBatch(ctx, compactorURL, selected, request); err == nil {
		selected = m.selectLiveItems(selected)
	}
	return append(retries, bisectItems(selected)...)
}

func bisectItems(items []quarantinedItem) [][]quarantinedItem {
	return slices.Collect(slices.Chunk(items, max(1, (len(items)+1)/2)))
}

func listItemIndexes(items []quarantinedItem) []int {
	indexes := make([]int, len(items))
	for index, q := range items {
		indexes[index] = q.item
	}
	return indexes
}

// readItems returns the bytes of each of items, which are of one pack.
func (m *Manager) readItems(ctx context.Context, items []quarantinedItem) ([][]byte, error) {
	records, data, err := m.readQuarantined(ctx, items[0].entry, listItemIndexes(items))
	encoded := make([][]byte, len(records))
	for index, record := range records {
		encoded[index] = data[record.Offset:][:record.Size]
	}
	return encoded, err
}

// storeBatch replaces the items whose claims a writer decides by one pack of their winning rows. request is parallel to items.
func (m *Manager) storeBatch(ctx context.Context, compactorURL string, items []quarantinedItem, request *payload.RecordBatch) error {
	results, err := callWriter(ctx, m, payload.ClaimBatch, request)
	if err != nil {
		return err
	}
	var decided []quarantinedItem
	replay := &compactorclient.ReplayBatch{Deletions: m.listDeletions(items)}
	for index, result := range results {
		if result.IsDecided {
			decided = append(decided, items[index])
		}
		if len(result.Data) > 0 {
			replay.Records = append(replay.Records, result.Data)
		}
	}
	if len(decided) == 0 {
		return nil
	}
	uploaded := &compactorclient.ReplayResult{}
	if len(replay.Records) > 0 {
		if uploaded, err = m.Compactors.ReplayBatch(ctx, compactorURL, replay); err != nil {
			return err
		}
	}
	if err := m.recordErasedRows(ctx, uploaded.Pack, replay.Deletions, replay.Records...); err != nil {
		return err
	}
	return m.replaceQuarantined(decided, uploaded.Pack, nil, replay.Deletions)
}
