package exec

import (
	"bytes"
	"slices"

	"github.com/zorvane/zorvane/internal/batch"
	"github.com/zorvane/zorvane/internal/segment"
	"github.com/zorvane/zorvane/internal/segment/bloom"
	"github.com/zorvane/zorvane/internal/segment/token"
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
	if f.cache == nil || tokenSets == nil || len(tokenSets) > maxProbesPerFile || chunk.IsFolded {
		return saturatedFilter
	}
	return f.cache.GetFilter(chunk.Range)
}

// mayContainTokens reports whether filter, which may be nil, allows every token of one of tokenSets.
func mayContainTokens(filter bloom.Filter, tokenSets [][]uint64) bool {
	return filter == nil || allowsTokenSets(tokenSets, func(hash uint64) bool { return !filter.MayContain(hash) })
}

// mayMatchChunk reports whether a string of chunk may have the tokens of one of tokenSets.
func (p *pruner) mayMatchChunk(chunk *segment.Chunk, tokenSets [][]uint64, rowGroup int) bool {
	filter := openChunkFilters(p.source, &p.footer.RowGroups[rowGroup]).getFilter(chunk, tokenSets)
	return p.recordAnswer(mayContainTokens(filter, tokenSets))
}

// mayMatchAnyChunk is mayMatchChunk for all strings of a row group.
func (p *pruner) mayMatchAnyChunk(tokenSets [][]uint64, rowGroup int) bool {
	if _, hasFolded := p.footer.GetOverflowChunk(rowGroup); hasFolded || openChunkFilters(p.source, &p.footer.RowGroups[rowGroup]).cache == nil {
		return true
	}
	p.chunks = p.footer.AppendAllChunks(p.chunks[:0], rowGroup)
	return slices.ContainsFunc(p.chunks, func(chunk segment.Chunk) bool {
		p.meter.Charge(200)
		return chunk.Kind == batch.KindString && p.mayMatchChunk(&chunk, tokenSets, rowGroup)
	})
}

// buildChunkFilter returns a filter of the tokens in a string chunk.
func (g *rowGroup) buildChunkFilter(chunk *segment.Chunk) bloom.Filter {
	const flushedTextSize = 16 << 10
	builder := bloom.Builder{BitsPerKey: chunkFilterBitsPerToken}
	collector, hashCount := new(token.Collector), 0
	addHashes := func(hashes ...uint64) {
		if hashCount += len(hashes); hashCount <= maxChunkFilterHashes {
			builder.AddHashes(hashes...)
		}
	}
	_, err := g.decoder.FindRows(nil, chunk, g.getChunkBytes(chunk), &segment.Search{Match: func(text []byte) bool {
		if g.meter.Charge(10 + 2*len(text)); hashCount <= maxChunkFilterHashes && collector.AddString(text) >= flushedTextSize {
			collector.EmitHashes(addHashes)
		}
		return false
	}})
	abortOnError(err)
	if collector.EmitHashes(addHashes); hashCount > maxChunkFilterHashes {
		return saturatedFilter
	}
	return builder.BuildFilter(MaxChunkFilterSize / bloom.BlockSize)
}
