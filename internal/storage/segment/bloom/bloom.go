// Package bloom implements split-block Bloom filters that can be cut into
// stripes by hash, so that the filters of many row groups can be interleaved.
package bloom

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
)

const (
	// BlockSize is the size of a block in bytes. A key sets 8 bits in one block.
	BlockSize = 32
	// MaxStripeCount is the largest number of stripes.
	MaxStripeCount = 256
	// defaultBitsPerKey gives about 0.8% false positives.
	defaultBitsPerKey = 11
)

// salts are the multipliers of the Parquet specification's filter.
var salts = [8]uint32{0x47b6137b, 0x44974d91, 0x8824ad5b, 0xa2b7289d, 0x705495c7, 0x2df1424b, 0x9efc4947, 0x5c6bfb31}

// Filter is a sequence of blocks. The empty filter contains nothing.
type Filter []byte

// scaleHash maps the high half of hash monotonically onto [0, count).
func scaleHash(hash uint64, count int) int { return int((hash >> 32) * uint64(count) >> 32) }

// MayContain reports whether hash may have been added to the filter.
func (f Filter) MayContain(hash uint64) bool {
	return len(f) > 0 && testBlock(f[scaleHash(hash, len(f)/BlockSize)*BlockSize:], hash)
}

func testBlock(block []byte, hash uint64) bool {
	for index, salt := range salts {
		if binary.LittleEndian.Uint32(block[4*index:])&(1<<(uint32(hash)*salt>>27)) == 0 {
			return false
		}
	}
	return true
}

func (f Filter) addHashesPortably(hashes []uint64) {
	for _, hash := range hashes {
		block := (*[BlockSize]byte)(f[scaleHash(hash, len(f)/BlockSize)*BlockSize:])
		for index, salt := range &salts {
			word := block[4*index : 4*index+4]
			binary.LittleEndian.PutUint32(word, binary.LittleEndian.Uint32(word)|1<<(uint32(hash)*salt>>27))
		}
	}
}

// Builder collects hashes, with duplicates, and sizes a filter for the distinct
// ones. The zero value is ready for use.
type Builder struct {
	// BitsPerKey, if set, replaces defaultBitsPerKey in BuildFilter.
	BitsPerKey int

	hashes []uint64
	// recent is a direct-mapped cache that drops most duplicates of frequent hashes.
	recent []uint64
	seen   []uint64
}

// IsEmpty reports whether the next filter has no hashes yet.
func (b *Builder) IsEmpty() bool { return len(b.hashes) == 0 }

// AddHashes adds hashes to the next filter.
func (b *Builder) AddHashes(hashes ...uint64) {
	const recentSize = 4096
	if len(b.hashes) == 0 {
		// Each slot starts with a value that cannot map to it.
		b.recent = slices.Grow(b.recent[:0], recentSize)[:recentSize]
		clear(b.recent)
		b.recent[0] = 1
	}
	for _, hash := range hashes {
		if slot := &b.recent[hash%recentSize]; *slot != hash {
			*slot = hash
			b.hashes = append(b.hashes, hash)
		}
	}
}

// BuildFilter returns a new filter of 1 to maxBlockCount blocks with the hashes
// added since the previous call.
func (b *Builder) BuildFilter(maxBlockCount int) Filter {
	blockCount := b.estimateDistinctCount()*cmp.Or(b.BitsPerKey, defaultBitsPerKey)/(8*BlockSize) + 1
	if blockCount >= 8*MaxStripeCount {
		// A multiple of every stripe count has no block that two stripes share.
		blockCount = (blockCount + MaxStripeCount/2) / MaxStripeCount * MaxStripeCount
	}
	filter := make(Filter, min(blockCount, maxBlockCount)*BlockSize)
	filter.addHashes(b.hashes)
	b.hashes = b.hashes[:0]
	return filter
}

// estimateDistinctCount counts the bits that the hashes set in a bitmap of 16
// bits per hash, which is at most 3% below the distinct count on average.
func (b *Builder) estimateDistinctCount() (count int) {
	wordCount := len(b.hashes)/4 + 1
	b.seen = slices.Grow(b.seen[:0], wordCount)[:wordCount]
	clear(b.seen)
	for _, hash := range b.hashes {
		b.seen[scaleHash(hash, wordCount)] |= 1 << (hash % 64)
	}
	for _, word := range b.seen {
		count += bits.OnesCount64(word)
	}
	return count
}

// Stripe is one of Count equal ranges of the hash space. Count is a power of two.
type Stripe struct {
	Index, Count int
}

// FindStripe returns the stripe of hash among stripeCount stripes.
func FindStripe(hash uint64, stripeCount int) Stripe {
	return Stripe{Index: scaleHash(hash, stripeCount), Count: stripeCount}
}

// GetBounds returns the bytes [start, end) of a filter of filterSize bytes that
// the stripe's hashes map to. Adjacent stripes may share a block.
func (s Stripe) GetBounds(filterSize int) (start, end int) {
	blockCount := filterSize / BlockSize
	return s.Index * blockCount / s.Count * BlockSize, ((s.Index+1)*blockCount + s.Count - 1) / s.Count * BlockSize
}

// MayContain is [Filter.MayContain] for a hash of the stripe, given only part:
// the bytes within GetBounds of a filter of filterSize bytes.
func (s Stripe) MayContain(part []byte, filterSize int, hash uint64) bool {
	start, _ := s.GetBounds(filterSize)
	return testBlock(part[scaleHash(hash, filterSize/BlockSize)*BlockSize-start:], hash)
}
