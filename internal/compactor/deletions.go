package compactor

import (
	"context"
	"sync"

	"github.com/zorvane/zorvane/internal/compactor/compactorclient"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/query/deletion"
	"github.com/zorvane/zorvane/internal/query/exec/scan"
	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

// predicateSet holds the compiled predicates of the deletions of one call, by object. It is safe for concurrent use.
type predicateSet struct {
	objects *objstore.Store

	mutex sync.Mutex // guards plans
	plans map[string]*plan.Plan
}

func (e *Executor) newPredicateSet() *predicateSet {
	return &predicateSet{objects: e.objects, plans: map[string]*plan.Plan{}}
}

// loadPlans returns the plan of each of deletions.
func (s *predicateSet) loadPlans(ctx context.Context, deletions catalogclient.Deletions) (plans []*plan.Plan, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, described := range deletions {
		if s.plans[described.Object] == nil {
			data, err := deletion.ReadPredicate(ctx, s.objects, objstore.MaintenanceFlow, described)
			if err == nil {
				s.plans[described.Object], err = deletion.CompilePredicate(data)
			}
			if err != nil {
				return nil, err
			}
		}
		plans = append(plans, s.plans[described.Object])
	}
	return plans, nil
}

// visitMatches calls visit for each row group of a file in which plans match rows, until it returns false. It calls yield after about
// every millisecond of work.
func visitMatches(ctx context.Context, plans []*plan.Plan, footer *segment.Footer, source scan.Source, yield func() error, visit func(rowGroup int, rows batch.RowSet) bool) error {
	var runtime vector.Runtime
	runtime.Init(nil, yield, false)
	matcher := scan.NewDeletionMatcher(plans)
	return runtime.Run(int(min(footer.RowCount, segment.MaxRowGroupRows))*vector.WorkspaceBytesPerRow, func(w *vector.Workspace) {
		for index := range footer.RowGroups {
			if rows := matcher.FindRows(ctx, w, footer, source, index, new(queryresult.ScanStats)); rows != nil && !visit(index, rows) {
				return
			}
		}
	})
}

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

// markErasedRows sets input.erasedRows to the rows that match one of deletions.
func (s *predicateSet) markErasedRows(ctx context.Context, input *loadedInput, deletions catalogclient.Deletions) error {
	if len(deletions) == 0 || input.RowCount == 0 {
		return nil
	}
	plans, err := s.loadPlans(ctx, deletions)
	if err != nil {
		return err
	}
	footer, err := segment.ParseFooter(input.data, input.Size)
	if err != nil {
		return err
	}
	input.erasedRows = map[int]batch.RowSet{}
	return visitMatches(ctx, plans, footer, memorySource(input.data), ctx.Err, func(rowGroup int, rows batch.RowSet) bool {
		input.erasedRows[rowGroup], input.erasedRowCount = rows, input.erasedRowCount+int64(rows.CountRows())
		return true
	})
}

// markErasedInputs calls markErasedRows for each input of merge.
func (e *Executor) markErasedInputs(ctx context.Context, job *compactorclient.Job, merge *compactorclient.Merge, inputs []loadedInput) (err error) {
	if len(merge.Deletions) == 0 {
		return nil
	}
	predicates := e.newPredicateSet()
	for index := 0; err == nil && index < len(inputs); index++ {
		input := &inputs[index]
		err = predicates.markErasedRows(ctx, input, merge.Deletions.SelectCovering(job.PackRevisions[input.Pack], input.MinTime, input.MaxTime))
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

// eraseReplayedRows returns the files of replayed records without the rows that match one of deletions.
func (e *Executor) eraseReplayedRows(ctx context.Context, outputs []Output, deletions catalogclient.Deletions) (remaining []Output, err error) {
	predicates := e.newPredicateSet()
	for _, output := range outputs {
		var ofTable catalogclient.Deletions
		for _, described := range deletions {
			if described.Table == output.Table {
				ofTable = append(ofTable, described)
			}
		}
		input := loadedInput{Input: new(compactorclient.NewInput(0, 0, &output.Segment)), data: output.parts[0]}
		rewritten := []Output{output}
		err := predicates.markErasedRows(ctx, &input, ofTable)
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
