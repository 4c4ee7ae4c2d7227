package compactor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"runtime/debug"
	"slices"
	"sync"

	"github.com/zorvane/zorvane/internal/compactor/compactorclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

const (
	// The outputs of a merge may take twice the size of its inputs plus defaultOutputMargin. A string that many rows share is stored in
	// each row group that has one of them, so nothing else bounds their size.
	defaultOutputMargin = 64 << 20
	// maxIdleMergerSize is the largest reservation after which a merger keeps its buffers.
	maxIdleMergerSize = 192 << 20
)

var errOutputTooLarge = errors.New("the outputs exceed twice the size of the inputs plus the margin")

// mergeOutput is an arenaWriter with a size limit.
type mergeOutput struct {
	arenaWriter
	// remainingSize is shared by the outputs of one merge.
	remainingSize *int64
}

// Write implements io.Writer.
func (w *mergeOutput) Write(data []byte) (int, error) {
	if *w.remainingSize -= int64(len(data)); *w.remainingSize < 0 {
		return 0, errOutputTooLarge
	}
	return w.arenaWriter.Write(data)
}

// mergerStack keeps the buffers of idle mergers, at most one per core. A sync.Pool would lose them between rounds,
// and growing them again took a fifth of the CPU of a merge.
type mergerStack struct {
	mutex sync.Mutex // guards idle
	idle  []*segment.Merger
}

func (s *mergerStack) pop() *segment.Merger {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.idle) == 0 {
		return new(segment.Merger)
	}
	merger := s.idle[len(s.idle)-1]
	s.idle = slices.Delete(s.idle, len(s.idle)-1, len(s.idle))
	return merger
}

func (s *mergerStack) push(merger *segment.Merger) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.idle = append(s.idle, merger)
}

// mergeOrSplit returns outputs that hold all rows of inputs. If the inputs cannot be merged although their checksums
// match, it merges each half instead, down to a byte copy, so one bad segment costs a few extra files.
func (e *Executor) mergeOrSplit(ctx context.Context, memory *arena, merge *compactorclient.Merge, inputs []loadedInput) ([]Output, error) {
	if len(inputs) == 0 {
		return nil, nil
	}
	if merge.IsCopy && inputs[0].erasedRowCount == 0 {
		return e.copyInput(merge, inputs[0]), nil
	}
	outputs, err := e.mergeInputs(ctx, memory, merge, inputs)
	if err == nil || ctx.Err() != nil {
		return outputs, err
	}
	if errors.Is(err, errOutputTooLarge) || errors.Is(err, segment.ErrMetadataTooLarge) {
		e.logger.Info("merge is too large; splitting it", "stream", merge.Stream, "input_count", len(inputs), "error", err)
	} else {
		e.metrics.failedMerges.Inc()
		e.logger.Error("merge failed; splitting it", "stream", merge.Stream, "input_count", len(inputs), "error", err)
	}
	if len(inputs) == 1 && inputs[0].erasedRowCount > 0 {
		return nil, fmt.Errorf("rewrite a file of %s without its deleted rows: %w", merge.Stream, err)
	} else if len(inputs) == 1 {
		return e.copyInput(merge, inputs[0]), nil
	}
	for _, half := range [][]loadedInput{inputs[:len(inputs)/2], inputs[len(inputs)/2:]} {
		// An arena would keep the partial outputs of every further failure until the job ends.
		halfOutputs, err := e.mergeOrSplit(ctx, nil, merge, half)
		if err != nil {
			return nil, err
		}
		outputs = append(outputs, halfOutputs...)
	}
	return outputs, nil
}

func (e *Executor) copyInput(merge *compactorclient.Merge, input loadedInput) []Output {
	e.metrics.rows.WithLabelValues(merge.Tier.String(), "copied").Add(float64(input.RowCount))
	return []Output{{Segment: compactorclient.DescribeOutput(merge.Stream, []compactorclient.Input{*input.Input}, true), Tier: merge.Tier, parts: [][]byte{input.data}}}
}

func (e *Executor) mergeInputs(ctx context.Context, memory *arena, merge *compactorclient.Merge, inputs []loadedInput) (outputs []Output, err error) {
	defer recoverAsError(&err)
	descriptions := make([]compactorclient.Input, len(inputs))
	sources := make([]segment.Input, len(inputs))
	var erasedRowCount, storedIDSize int64
	for _, input := range inputs {
		erasedRowCount += input.erasedRowCount
		if footer, err := segment.ParseFooter(input.data, input.Size); err == nil { // AddInput reports an error.
			storedIDSize += footer.EstimateRequestIDMemory()
		}
	}
	if fingerprintSize := min(storedIDSize+erasedRowCount*segment.MemoryPerErasedRow, e.memorySize); fingerprintSize > 0 {
		if err := e.fingerprintMemory.Acquire(ctx, fingerprintSize); err != nil {
			return nil, err
		}
		defer e.fingerprintMemory.Release(fingerprintSize)
	}
	var requestIDs segment.RequestIDSet
	merger := e.mergers.pop()
	for index, input := range inputs {
		descriptions[index] = *input.Input
		descriptions[index].RowCount -= input.erasedRowCount
		sources[index] = segment.Input{Reader: segment.Bytes(input.data), Size: input.Size, FooterSize: input.FooterSize, ErasedRows: input.erasedRows}
		if err := cmp.Or(requestIDs.AddInput(ctx, sources[index]), merger.AddErasedIDs(ctx, &requestIDs, sources[index])); err != nil {
			return nil, &segment.InputError{Index: index, Err: err}
		}
	}
	total := compactorclient.DescribeOutput(merge.Stream, descriptions, false)

	dayRanges := []segment.DayRange{{First: math.MinInt64, Last: math.MaxInt64}}
	if total.RowCount == 0 {
		dayRanges = nil
	} else if merge.Tier != packmeta.TierMinute && segment.NeedsDaySplit(total.RowCount, total.MinTime, total.MaxTime) {
		if dayRanges, err = merger.SplitDays(ctx, sources); err != nil {
			return nil, err
		}
	}
	var rowCount, copiedRowCount, reservedSize int64
	defer func() { e.decodeMemory.Release(min(reservedSize, e.memorySize)) }()
	reserveMemory := func(byteCount int) (err error) {
		if reservedSize == 0 { // Every range of days has the same estimate.
			if err = e.decodeMemory.Acquire(ctx, min(int64(byteCount), e.memorySize)); err == nil {
				reservedSize = int64(byteCount)
			}
		}
		return err
	}
	remainingSize := 2*total.Size + e.outputMargin + erasedRowCount*segment.MaxSizePerErasedRow
	for _, days := range dayRanges {
		main, outliers := mergeOutput{arenaWriter{memory: memory}, &remainingSize}, mergeOutput{arenaWriter{memory: memory}, &remainingSize}
		result, err := merger.Merge(ctx, &main, sources, segment.MergeOptions{
			IsIntermediate: merge.Tier == packmeta.TierMinute, IsCompressed: e.compressesPacks, ClusterBy: merge.ClusterBy, Days: &days, Outliers: &outliers,
			RequestIDs: &requestIDs, ReserveMemory: reserveMemory,
		})
		if err != nil {
			return nil, err
		}
		if result.Output.RowCount > 0 {
			outputs = append(outputs, newOutput(total, merge.Tier, result.Output, main.parts))
		}
		if result.Outliers.RowCount > 0 {
			outputs = append(outputs, newOutput(total, merge.Tier, result.Outliers, outliers.parts))
		}
		rowCount, copiedRowCount = rowCount+result.Output.RowCount+result.Outliers.RowCount, copiedRowCount+result.CopiedRowCount
	}
	if data, info, err := requestIDs.AppendRowlessSegment(nil); err != nil {
		return nil, err
	} else if info.Size > 0 {
		outputs = append(outputs, newOutput(total, merge.Tier, info, [][]byte{data}))
	}
	if reservedSize <= maxIdleMergerSize {
		e.mergers.push(merger) // One that failed is dropped, since its state is unknown.
	}
	if rowCount != total.RowCount {
		return nil, fmt.Errorf("merge wrote %d rows: expected %d", rowCount, total.RowCount)
	}
	e.metrics.rows.WithLabelValues(merge.Tier.String(), "copied").Add(float64(copiedRowCount))
	e.metrics.rows.WithLabelValues(merge.Tier.String(), "encoded").Add(float64(rowCount - copiedRowCount))
	return outputs, nil
}

// newOutput completes s with what the encoder reports about parts.
func newOutput(s packmeta.Segment, tier packmeta.Tier, info segment.Info, parts [][]byte) Output {
	s.Size, s.FooterSize, s.RowCount, s.Checksum = info.Size, info.FooterSize, info.RowCount, info.Checksum
	s.MinTime, s.MaxTime = info.MinTime, info.MaxTime
	return Output{Segment: s, Tier: tier, parts: parts}
}

// recoverAsError, when deferred, keeps one tenant's data from crashing a compactor that works for all of them.
func recoverAsError(err *error) {
	if value := recover(); value != nil {
		*err = fmt.Errorf("panic: %v\n%s", value, debug.Stack())
	}
}
