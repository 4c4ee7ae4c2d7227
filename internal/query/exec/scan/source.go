package scan

import (
	"context"
	"fmt"

	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

// Source reads the bytes of one file.
type Source interface {
	// ReadRanges returns the content of each range, in order. Offsets are relative to the start of the file.
	// The executor never modifies the slices, and retains none after the scan returns.
	ReadRanges(ctx context.Context, ranges []segment.Range) ([][]byte, error)
}

func sumSizes(ranges []segment.Range) (total int64) {
	for _, location := range ranges {
		total += location.Size
	}
	return total
}

// readRanges charges the bytes to the frame before it reads them.
func readRanges(ctx context.Context, w *vector.Workspace, source Source, ranges []segment.Range, stats *queryresult.ScanStats) [][]byte {
	size := sumSizes(ranges)
	w.FrameArena.Charge(int(size))
	contents, err := source.ReadRanges(ctx, ranges)
	vector.AbortOnError(err)
	for index, location := range ranges {
		if index >= len(contents) || int64(len(contents[index])) != location.Size {
			vector.AbortOnError(fmt.Errorf("%w: short read of %d bytes at offset %d", segment.ErrCorrupt, location.Size, location.Offset))
		}
	}
	stats.BytesRead += size
	return contents[:len(ranges)]
}
