package chunk

import (
	"github.com/zorvane/zorvane/internal/platform/varint"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment/bloom"
	"github.com/zorvane/zorvane/internal/storage/segment/token"
)

const (
	// minFilteredTextSize is the size of a column's distinct strings from which its blocks get filters.
	minFilteredTextSize = 384 << 10
	// minFilteredValueSize is their least mean size. Filters would add over 5% to a column of shorter IDs.
	minFilteredValueSize = 20
	// These give about 6% and 15% false positives. A dictionary block takes five times as long to search as a page of IDs.
	dictionaryBitsPerToken = 6
	identifierBitsPerToken = 4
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
	isArray        bool

	blockTokens bloom.Builder
	collector   token.Collector
	// lastBuilder received the collector's last hashes.
	lastBuilder *bloom.Builder
	filter      bloom.CoarseFilter
	// filters is the content of the roleFilters block.
	filters []byte
}

func (x *tokenIndexer) beginColumn(column *batch.Column, rowGroupTokens *bloom.Builder) {
	dictionary := &column.Dictionary
	x.isArray = column.Kind == batch.KindArray
	size := len(dictionary.Data)
	x.rowGroupTokens, x.filters = rowGroupTokens, x.filters[:0]
	x.filtersBlocks = size >= minFilteredTextSize && size >= minFilteredValueSize*dictionary.Len()
}

func (x *tokenIndexer) addString(text []byte) {
	pendingSize := 0
	switch {
	case x.rowGroupTokens == nil:
	case x.isArray:
		pendingSize = x.collector.AddArray(text)
	default:
		pendingSize = x.collector.AddString(text)
	}
	if pendingSize >= flushedTextSize {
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
		x.filters = varint.AppendBytes(x.filters, []byte(x.filter))
	}
}

// AddTokens adds the tokens of all strings of column, which has no chunk of its own, to builder, unless that is nil.
func (e *Encoder) AddTokens(builder *bloom.Builder, column *batch.Column) {
	if builder == nil {
		return
	}
	dictionary := &column.Dictionary
	e.tokens.beginColumn(column, builder)
	e.tokens.filtersBlocks = false
	for code := range uint32(dictionary.Len()) {
		e.tokens.addString(dictionary.Value(code))
	}
	e.tokens.endBlock(0)
}
