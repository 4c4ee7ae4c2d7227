package chunk

import (
	"github.com/zorvane/zorvane/internal/batch"
	"github.com/zorvane/zorvane/internal/segment/bloom"
	"github.com/zorvane/zorvane/internal/segment/parquet"
	"github.com/zorvane/zorvane/internal/segment/token"
)

const (
	// minFilteredTextSize is the size of a column's distinct strings from which its blocks get filters.
	minFilteredTextSize = 384 << 10
	// minFilteredValueSize is their least mean size. Filters would add over 5% to a column of shorter IDs.
	minFilteredValueSize = 20
	// These give about 6% and 15% false positives. A dictionary block takes five times as long to search as a page of IDs.
	dictionaryBitsPerToken = 6
	identifierBitsPerToken = 4
	// maxFiltersSize keeps a page header within the limits of other Parquet readers.
	maxFiltersSize = 4 << 20
	// flushedTextSize keeps the pending strings in the processor's cache.
	flushedTextSize = 16 << 10
)

// tokenIndexer hashes the tokens of one column's strings for the filter of the row group and, if the column is large, for
// a filter of each block of text.
//
// Invariant: the filter of a block holds every token of every string in the block.
type tokenIndexer struct {
	// rowGroupTokens is nil if the row group has no filter.
	rowGroupTokens *bloom.Builder
	filtersBlocks  bool

	blockTokens bloom.Builder
	collector   token.Collector
	// lastBuilder received the collector's last hashes.
	lastBuilder *bloom.Builder
	filter      bloom.CoarseFilter
	// filters is the content of the roleFilters block.
	filters []byte
}

func (x *tokenIndexer) beginColumn(dictionary *batch.Dictionary, rowGroupTokens *bloom.Builder) {
	size := len(dictionary.Data)
	x.rowGroupTokens, x.filters = rowGroupTokens, x.filters[:0]
	x.filtersBlocks = size >= minFilteredTextSize && size >= minFilteredValueSize*dictionary.Len()
}

func (x *tokenIndexer) addString(text []byte) {
	if x.rowGroupTokens != nil && x.collector.AddString(text) >= flushedTextSize {
		x.flushHashes()
	}
}

func (x *tokenIndexer) flushHashes() {
	builder := x.rowGroupTokens
	if x.filtersBlocks {
		builder = &x.blockTokens
	}
	if builder != x.lastBuilder || builder.IsEmpty() {
		x.collector.ClearCache() // The filter lacks the hashes that were emitted before.
	}
	x.lastBuilder = builder
	x.collector.EmitHashes(builder.AddHashes)
}

func (x *tokenIndexer) endBlock(bitsPerToken int) {
	if x.rowGroupTokens == nil {
		return
	}
	if x.flushHashes(); x.filtersBlocks {
		x.filter = x.blockTokens.BuildCoarseFilter(x.filter, bitsPerToken, x.rowGroupTokens)
		x.filters = parquet.AppendBytes(x.filters, []byte(x.filter))
	}
}

// getFilters returns the content of the roleFilters block, or nothing if the column has none.
func (x *tokenIndexer) getFilters() []byte {
	if len(x.filters) > maxFiltersSize {
		return nil
	}
	return x.filters
}

// AddTokens adds the tokens of all entries of dictionary to builder, unless it is nil, for a column that has no chunk of its own.
func (e *Encoder) AddTokens(builder *bloom.Builder, dictionary *batch.Dictionary) {
	if builder == nil {
		return
	}
	e.tokens.rowGroupTokens, e.tokens.filtersBlocks = builder, false
	for code := range uint32(dictionary.Len()) {
		e.tokens.addString(dictionary.Value(code))
	}
	e.tokens.endBlock(0)
}
