package bloom

import "slices"

// CoarseFilter is a plain Bloom filter with few bits per key. It narrows a search that a [Filter] has allowed.
// The empty filter contains nothing.
type CoarseFilter []byte

// findBits returns the three bit positions of hash. The multiplications make them independent of those in a [Filter].
func (f CoarseFilter) findBits(hash uint64) [3]int {
	const multiplier = 0x9e3779b97f4a7c15
	first := hash * multiplier
	second := first * multiplier
	return [3]int{scaleHash(first, 8*len(f)), scaleHash(second, 8*len(f)), scaleHash(second*multiplier, 8*len(f))}
}

// MayContain reports whether hash may have been added to the filter.
func (f CoarseFilter) MayContain(hash uint64) bool {
	for _, position := range f.findBits(hash) {
		if len(f) == 0 || f[position>>3]>>(position&7)&1 == 0 {
			return false
		}
	}
	return true
}

// BuildCoarseFilter returns, in the memory of buffer, a filter of the hashes added since the previous call, and moves them to parent.
func (b *Builder) BuildCoarseFilter(buffer CoarseFilter, bitsPerKey int, parent *Builder) CoarseFilter {
	size := (b.estimateDistinctCount()*bitsPerKey + 7) / 8
	filter := slices.Grow(buffer[:0], size)[:size]
	clear(filter)
	for _, hash := range b.hashes {
		for _, position := range filter.findBits(hash) {
			filter[position>>3] |= 1 << (position & 7)
		}
	}
	parent.AddHashes(b.hashes...)
	b.hashes = b.hashes[:0]
	return filter
}
