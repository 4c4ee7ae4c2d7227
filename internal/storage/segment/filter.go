package segment

import (
	"context"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment/bloom"
)

const (
	// minFilteredSize is the decoded size from which a compact row group gets a
	// token filter. Scanning a smaller one costs less than reading a filter.
	minFilteredSize = 128 << 10
	// maxFilterBlockCount bounds one row group's filter to 32 MiB.
	maxFilterBlockCount = 1 << 20
	// These bound the column filters, which every query reads with the footer, to about its size without them.
	maxColumnFilterEntryCount, maxColumnFilterSize = 24, 4 * bloom.BlockSize
	maxKeyFilterEntryCount, maxKeyFilterSize       = 512, 64 * bloom.BlockSize
	columnFilterBitsPerToken                       = 16
	// minStripeSize and minStripeSizePerRowGroup keep the blocks that adjacent
	// stripes share, and the stripe table, to a few percent of the filters.
	minStripeSize            = 4 << 10
	minStripeSizePerRowGroup = 16 * bloom.BlockSize
)

// filterStripe locates one stripe: the concatenation, over the row groups, of
// the part of each token filter that one range of hashes maps to.
type filterStripe struct {
	location Range
	checksum uint32
}

// GetFilterRange returns the one range that answers, for all row groups,
// whether a token with tokenHash (see token.AppendHashes) may occur in any
// string or array value. It returns false if no row group has a filter.
func (f *Footer) GetFilterRange(tokenHash uint64) (Range, bool) {
	if len(f.stripes) == 0 {
		return Range{}, false
	}
	return f.stripes[bloom.FindStripe(tokenHash, len(f.stripes)).Index].location, true
}

// GetWholeFilterRange returns the range that ListFilterRanges covers, which follows the row groups. It may be empty.
func (f *Footer) GetWholeFilterRange() Range {
	if len(f.stripes) == 0 {
		return Range{}
	}
	start := f.stripes[0].location.Offset
	return Range{start, f.stripes[len(f.stripes)-1].location.End() - start}
}

// ListFilterRanges returns every range that GetFilterRange can return.
func (f *Footer) ListFilterRanges() (ranges []Range) {
	for _, stripe := range f.stripes {
		ranges = append(ranges, stripe.location)
	}
	return ranges
}

// ProbeFilter sets candidates[i] to false for each row group i that does not
// contain the token. data holds the bytes of GetFilterRange(tokenHash), and
// candidates has one element per row group.
func (f *Footer) ProbeFilter(tokenHash uint64, data []byte, candidates []bool) error {
	if len(f.stripes) == 0 {
		return nil
	}
	stripe := bloom.FindStripe(tokenHash, len(f.stripes))
	return f.splitStripe(stripe, data, func(rowGroup int, part []byte) {
		if !stripe.MayContain(part, f.RowGroups[rowGroup].filterSize, tokenHash) {
			candidates[rowGroup] = false
		}
	})
}

// splitStripe verifies the bytes of a stripe and visits the part of each row group that has a filter.
func (f *Footer) splitStripe(stripe bloom.Stripe, data []byte, visit func(rowGroup int, part []byte)) error {
	if err := verifyRange(data, f.stripes[stripe.Index].location, f.stripes[stripe.Index].checksum); err != nil {
		return err
	}
	for index := range f.RowGroups {
		start, end := stripe.GetBounds(f.RowGroups[index].filterSize)
		if end-start > len(data) {
			return newCorruptionError("filter stripe %d ends before row group %d", stripe.Index, index)
		}
		if end > start {
			visit(index, data[:end-start])
		}
		data = data[end-start:]
	}
	return nil
}

// readFilters reassembles the token filter of each row group from the stripes.
func (f *Footer) readFilters(ctx context.Context, reader RangeReader) ([]bloom.Filter, error) {
	filters := make([]bloom.Filter, len(f.RowGroups))
	if len(f.stripes) == 0 {
		return filters, nil
	}
	start := f.stripes[0].location.Offset
	data, err := readExactRange(ctx, reader, Range{start, f.stripes[len(f.stripes)-1].location.End() - start})
	for index := 0; err == nil && index < len(f.stripes); index++ {
		stripe, location := bloom.Stripe{Index: index, Count: len(f.stripes)}, f.stripes[index].location
		err = f.splitStripe(stripe, data[location.Offset-start:][:location.Size], func(rowGroup int, part []byte) {
			filterSize := f.RowGroups[rowGroup].filterSize
			if filters[rowGroup] == nil {
				filters[rowGroup] = make(bloom.Filter, filterSize)
			}
			partStart, _ := stripe.GetBounds(filterSize)
			copy(filters[rowGroup][partStart:], part)
		})
	}
	return filters, err
}

// writeFilters writes the token filters of all row groups as stripes.
func (w *fileWriter) writeFilters() error {
	totalSize := 0
	for _, filter := range w.filters {
		totalSize += len(filter)
	}
	stripeCount := min(totalSize, 1)
	for 0 < stripeCount && stripeCount < bloom.MaxStripeCount &&
		totalSize/(2*stripeCount) >= max(minStripeSize, minStripeSizePerRowGroup*len(w.filters)) {
		stripeCount *= 2
	}
	for index := range stripeCount {
		offset, bufferStart := w.getOffset(), len(w.buffer)
		for _, filter := range w.filters {
			start, end := bloom.Stripe{Index: index, Count: stripeCount}.GetBounds(len(filter))
			w.buffer = append(w.buffer, filter[start:end]...)
		}
		data := w.buffer[bufferStart:]
		w.footer.stripes = append(w.footer.stripes, filterStripe{Range{offset, int64(len(data))}, crc32c.Checksum(data)})
		if err := w.flushIfFull(); err != nil {
			return err
		}
	}
	return nil
}

// buildColumnFilter returns the filter of a column's tokens, or nil unless it has few strings. A sort key may have more.
func (e *rowGroupEncoder) buildColumnFilter(column *batch.Column, isKey bool) bloom.Filter {
	maxEntryCount, maxSize := maxColumnFilterEntryCount, maxColumnFilterSize
	if isKey {
		maxEntryCount, maxSize = maxKeyFilterEntryCount, maxKeyFilterSize
	}
	if column.Kind != batch.KindString || column.Dictionary.Len() > maxEntryCount {
		return nil
	}
	e.columnFilterBuilder.BitsPerKey = columnFilterBitsPerToken
	e.chunks.AddTokens(&e.columnFilterBuilder, column)
	return e.columnFilterBuilder.BuildFilter(maxSize / bloom.BlockSize)
}
