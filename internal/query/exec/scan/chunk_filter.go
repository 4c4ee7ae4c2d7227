package scan

import (
	"bytes"

	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment"
	"github.com/zorvane/zorvane/internal/storage/segment/bloom"
	"github.com/zorvane/zorvane/internal/storage/segment/token"
)

const (
	// minChunkFilterRows is the size of a row group below which a search costs about as much as finding a filter.
	minChunkFilterRows = 1024
	// maxChunkFilterHashes bounds the memory of a build to about 5 MiB.
	maxChunkFilterHashes = 512 << 10
	// chunkFilterBitsPerToken gives about 0.1% false positives. Each costs a search of a whole chunk, which has no block filters.
	chunkFilterBitsPerToken = 16
	// MaxChunkFilterSize bounds the bytes of a filter.
	MaxChunkFilterSize = maxChunkFilterHashes * chunkFilterBitsPerToken / 8
)

// saturatedFilter contains every token.
var saturatedFilter = bloom.Filter(bytes.Repeat([]byte{0xff}, bloom.BlockSize))

// FilterCache is implemented by a [Source] that keeps token filters for string chunks of row groups without one. Writers do not
// spend CPU on filters for files that are seldom searched before they are compacted, so a scan builds them on demand.
//
// Invariant: the filter of a chunk holds every token of its strings.
type FilterCache interface {
	// GetFilter returns nil if the chunk has none.
	GetFilter(chunk segment.Range) bloom.Filter
	// RecordMiss notes that a search for tokens found no row. HasMissed may then report it.
	RecordMiss(chunk segment.Range)
	HasMissed(chunk segment.Range) bool
	PutFilter(chunk segment.Range, filter bloom.Filter)
}

// chunkFilters uses the FilterCache of a source for one row group. Without one, it excludes nothing.
type chunkFilters struct{ cache FilterCache }

func openChunkFilters(source Source, rowGroup *segment.RowGroup) (filters chunkFilters) {
	if !rowGroup.HasFilter && rowGroup.RowCount >= minChunkFilterRows {
		filters.cache, _ = source.(FilterCache)
	}
	return filters
}

// getFilter returns nil if chunk has no filter yet, and saturatedFilter if none could exclude a search for tokenSets.
func (f chunkFilters) getFilter(chunk *segment.Chunk, tokenSets [][]uint64) bloom.Filter {
	switch {
	case tokenSets == nil || len(tokenSets) > maxProbesPerFile || chunk.IsFolded || f.cache == nil && chunk.Filter == nil:
		return saturatedFilter
	case chunk.Filter != nil:
		return chunk.Filter
	}
	return f.cache.GetFilter(chunk.Range)
}

// mayContainTokens reports whether filter, which may be nil, allows every token of one of tokenSets.
func mayContainTokens(filter bloom.Filter, tokenSets [][]uint64) bool {
	return filter == nil || allowsTokenSets(tokenSets, func(hash uint64) bool { return !filter.MayContain(hash) })
}

// testChunkFilter reports whether a string of chunk may have the tokens of one of tokenSets.
func (p *pruner) testChunkFilter(chunk *segment.Chunk, tokenSets [][]uint64, rowGroup int) bool {
	filter := openChunkFilters(p.source, &p.footer.RowGroups[rowGroup]).getFilter(chunk, tokenSets)
	return p.recordAnswer(mayContainTokens(filter, tokenSets))
}

// buildChunkFilter returns a filter of the tokens in a string chunk.
func (g *RowGroup) buildChunkFilter(chunk *segment.Chunk) bloom.Filter {
	const flushedTextSize = 16 << 10
	builder := bloom.Builder{BitsPerKey: chunkFilterBitsPerToken}
	collector, hashCount := new(token.Collector), 0
	addText := collector.AddString
	if chunk.Kind == batch.KindArray {
		addText = collector.AddArray
	}
	addHashes := func(hashes ...uint64) {
		if hashCount += len(hashes); hashCount <= maxChunkFilterHashes {
			builder.AddHashes(hashes...)
		}
	}
	_, err := g.Decoder.FindRows(nil, chunk, g.getChunkBytes(chunk), &segment.Search{Match: func(text []byte) bool {
		if g.Meter.Charge(10 + 2*len(text)); hashCount <= maxChunkFilterHashes && addText(text) >= flushedTextSize {
			collector.EmitHashes(addHashes)
		}
		return false
	}})
	vector.AbortOnError(err)
	if collector.EmitHashes(addHashes); hashCount > maxChunkFilterHashes {
		return saturatedFilter
	}
	return builder.BuildFilter(MaxChunkFilterSize / bloom.BlockSize)
}
