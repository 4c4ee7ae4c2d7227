package compactor

import (
	"context"

	"github.com/zorvane/zorvane/internal/compactor/compactorclient"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/platform/fairqueue"
	"github.com/zorvane/zorvane/internal/query/deletion"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

// memorySource is the scan.Source of a file in memory.
type memorySource segment.Bytes

// ReadRanges implements scan.Source.
func (s memorySource) ReadRanges(ctx context.Context, ranges []segment.Range) (contents [][]byte, err error) {
	contents = make([][]byte, len(ranges))
	for index := 0; err == nil && index < len(ranges); index++ {
		contents[index], err = segment.Bytes(s).ReadRange(ctx, ranges[index])
	}
	return contents, err
}

// rowMarker finds the deleted rows in the files of one tenant.
type rowMarker struct {
	evaluator  *deletion.Evaluator
	predicates *deletion.PredicateSet
	tenantID   string
	// slot is one of the tenant's merge slots.
	slot *fairqueue.HeldSlot
}

func (e *Executor) newRowMarker(tenantID string, slot *fairqueue.HeldSlot) rowMarker {
	return rowMarker{evaluator: e.evaluator, predicates: deletion.NewPredicateSet(e.objects), tenantID: tenantID, slot: slot}
}

// markErasedRows sets input.erasedRows to the rows that match one of deletions.
func (m rowMarker) markErasedRows(ctx context.Context, input *loadedInput, deletions catalogclient.Deletions) error {
	if len(deletions) == 0 || input.RowCount == 0 {
		return nil
	}
	plans, err := m.predicates.LoadPlans(ctx, deletions)
	if err != nil {
		return err
	}
	footer, err := segment.ParseFooter(input.data, input.Size)
	if err != nil {
		return err
	}
	input.erasedRows = map[int]batch.RowSet{}
	scan := deletion.MatchScan{TenantID: m.tenantID, Plans: plans, Footer: footer, Source: memorySource(input.data)}
	return m.evaluator.VisitMatches(ctx, m.slot, scan, 0, len(footer.RowGroups), func(rowGroup int, rows batch.RowSet) bool {
		input.erasedRows[rowGroup], input.erasedRowCount = rows, input.erasedRowCount+int64(rows.CountRows())
		return true
	})
}

// markErasedInputs calls markErasedRows for each input of merge.
func (e *Executor) markErasedInputs(ctx context.Context, slot *fairqueue.HeldSlot, job *compactorclient.Job, merge *compactorclient.Merge, inputs []loadedInput) (err error) {
	if len(merge.Deletions) == 0 {
		return nil
	}
	marker := e.newRowMarker(merge.Stream.Tenant.ID, slot)
	for index := 0; err == nil && index < len(inputs); index++ {
		err = marker.markErasedRows(ctx, &inputs[index], job.ListCoveringDeletions(merge, inputs[index].Input))
	}
	return err
}

// countErasedRows returns [compactorclient.Result.ErasedRowCounts] for the inputs of each merge.
func (e *Executor) countErasedRows(merges [][]loadedInput) map[int]int64 {
	counts := map[int]int64{}
	for index, inputs := range merges {
		for _, input := range inputs {
			if input.erasedRowCount > 0 {
				counts[index] += input.erasedRowCount
				e.metrics.erasedRows.Add(float64(input.erasedRowCount))
			}
		}
	}
	return counts
}

// eraseReplayedRows returns the files of replayed records of one tenant without the rows that match one of deletions.
func (e *Executor) eraseReplayedRows(ctx context.Context, outputs []Output, deletions catalogclient.Deletions) (remaining []Output, err error) {
	if len(outputs) == 0 || len(deletions) == 0 {
		return outputs, nil
	}
	slot, closeSlot := e.mergeSlots.openSlot(outputs[0].Tenant.ID, 1)
	defer closeSlot()
	marker := e.newRowMarker(outputs[0].Tenant.ID, slot)
	for _, output := range outputs {
		var ofTable catalogclient.Deletions
		for _, described := range deletions {
			if described.Table == output.Table {
				ofTable = append(ofTable, described)
			}
		}
		input := loadedInput{Input: new(compactorclient.NewInput(0, 0, &output.Segment)), data: output.parts[0]}
		rewritten := []Output{output}
		err := marker.markErasedRows(ctx, &input, ofTable)
		if err == nil && input.erasedRowCount > 0 {
			rewritten, err = e.mergeInputs(ctx, nil, &compactorclient.Merge{Stream: output.Stream(), Tier: output.Tier}, []loadedInput{input})
		}
		if err != nil {
			return nil, err
		}
		remaining = append(remaining, rewritten...)
	}
	return remaining, nil
}
