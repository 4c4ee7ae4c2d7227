package segment_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/workload"
)

// mixBatchCounts is the reference mix, with at least one full row group per table.
var mixBatchCounts = map[tenant.Table]int{tenant.Logs: 6 * 524, tenant.Spans: 3 * 524, tenant.Events: 524}

const mixEventCount = 10 * 524 * workload.RequestEventCount

func generateMix(b *testing.B, shape workload.Shape) map[tenant.Table][]*batch.Batch {
	b.Helper()
	mix := map[tenant.Table][]*batch.Batch{}
	for table, batchCount := range mixBatchCounts {
		mix[table] = generateBatches(b, workload.Config{Seed: 7, Shape: shape}, table, batchCount)
	}
	return mix
}

func reportPerEvent(b *testing.B, size int64) {
	b.Helper()
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/mixEventCount, "ns/event")
	b.ReportMetric(float64(size)/mixEventCount, "B/event")
}

func BenchmarkWrite(b *testing.B) {
	for _, shape := range []workload.Shape{workload.Reference, workload.WideSparse, workload.UniqueKeys} {
		b.Run(shape.String(), func(b *testing.B) {
			mix := generateMix(b, shape)
			for _, batchCount := range []int{1, 40, 524} {
				b.Run(fmt.Sprintf("rows=%d", batchCount*workload.RequestEventCount), func(b *testing.B) {
					var writer segment.Writer
					var buffer []byte
					var size int64
					for b.Loop() {
						size = 0
						for _, batches := range mix {
							for group := range slices.Chunk(batches, batchCount) {
								buffer, _, _ = writer.AppendSegment(buffer[:0], group...)
								size += int64(len(buffer))
							}
						}
					}
					reportPerEvent(b, size)
				})
			}
		})
	}
}

func BenchmarkMerge(b *testing.B) {
	for _, shape := range []workload.Shape{workload.Reference, workload.WideSparse, workload.UniqueKeys} {
		b.Run(shape.String(), func(b *testing.B) { benchmarkMerges(b, generateMix(b, shape)) })
	}
}

func benchmarkMerges(b *testing.B, mix map[tenant.Table][]*batch.Batch) {
	for _, test := range []struct {
		inputBatchCount, inputCount int
		isIntermediate              bool
	}{{1, 10, true}, {1, 10, false}, {10, 10, false}, {40, 1000, false}, {524, 1000, false}} {
		name := fmt.Sprintf("rows=%d/inputs=%d/intermediate=%t", test.inputBatchCount*workload.RequestEventCount, test.inputCount, test.isIntermediate)
		b.Run(name, func(b *testing.B) {
			var writer segment.Writer
			var merges [][]segment.Input
			for _, batches := range mix {
				var files []testFile
				for group := range slices.Chunk(batches, test.inputBatchCount) {
					files = append(files, writeFile(b, &writer, group...))
				}
				merges = slices.AppendSeq(merges, slices.Chunk(listInputs(files...), test.inputCount))
			}
			var merger segment.Merger
			var output bytes.Buffer
			var size int64
			for b.Loop() {
				size = 0
				for _, inputs := range merges {
					output.Reset()
					result, err := merger.Merge(b.Context(), &output, inputs, segment.MergeOptions{IsIntermediate: test.isIntermediate})
					require.NoError(b, err)
					size += result.Output.Size
				}
			}
			reportPerEvent(b, size)
		})
	}
}

func BenchmarkDecode(b *testing.B) {
	file := writeFile(b, new(segment.Writer), generateBatches(b, workload.Config{Seed: 7}, tenant.Logs, 524)...)
	footer := file.parseFooter(b)
	var decoder segment.Decoder
	for _, name := range []string{"_time", "service", "level", "http.route", "duration_ms", "user_id", "trace_id", "message"} {
		b.Run(name, func(b *testing.B) {
			chunk := footer.AppendChunks(nil, 0, name)[0]
			var vector segment.Vector
			for b.Loop() {
				require.NoError(b, decoder.DecodeChunk(&vector, &chunk, chunk.Range.Slice(file.data), nil))
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*chunk.RowCount), "ns/row")
		})
	}
	b.Run("one_row", func(b *testing.B) {
		var rows batch.Batch
		for b.Loop() {
			require.NoError(b, decoder.DecodeRows(&rows, footer, 0, footer.RowGroups[0].Range.Slice(file.data), []uint32{70_000}))
		}
	})
	b.Run("footer", func(b *testing.B) {
		for b.Loop() {
			_, _ = segment.ParseFooter(file.data, file.info.Size)
		}
	})
}
