package aggregate

import (
	"iter"
	"math/bits"

	"github.com/zorvane/zorvane/internal/query/exec/vector"
)

const (
	// A bucket has 8 slots, and the index grows at an average of maxBucketLoad used ones.
	maxBucketLoad = 5
	// maxCachedBuckets is the size up to which an index is assumed to be in the processor's cache.
	maxCachedBuckets = 1 << 12
	lowBits          = 0x0101010101010101
	highBits         = 0x8080808080808080
)

// bucket holds IDs from slot 0 on. Byte i of tags is zero if slot i is empty, and otherwise 0x80 and 7 bits of the hash.
type bucket struct {
	tags uint64
	ids  [8]uint32
}

func (b *bucket) isFull() bool { return b.tags>>63 != 0 }

// matchTag returns a word with a set bit for each slot that has the tag of hash, and rarely for another used slot.
func (b *bucket) matchTag(hash uint32) uint64 {
	difference := b.tags ^ uint64(uint8(hash)|0x80)*lowBits
	return (difference - lowBits) &^ difference & highBits
}

// getID returns the ID of the first slot in matches.
func (b *bucket) getID(matches uint64) uint32 { return b.ids[bits.TrailingZeros64(matches)>>3&7] }

// add requires that b is not full.
func (b *bucket) add(hash, id uint32) {
	shift := bits.Len64(b.tags) & 63
	b.tags, b.ids[shift>>3] = b.tags|uint64(uint8(hash)|0x80)<<shift, id
}

// hashIndex maps hashes to IDs, in the manner of a Swiss table. It holds no keys, so a slot is 5 bytes, and it compares
// 8 tags at once, so most searches take no unpredictable branch but the one on the outcome.
//
// Invariant: an ID is in the first bucket, from that of its hash on, that was not full when it was inserted.
type hashIndex struct {
	buckets []bucket
	// prefetchSum keeps the compiler from removing the loads of prefetch.
	prefetchSum uint64
}

func (x *hashIndex) getCapacity() int { return len(x.buckets) * maxBucketLoad }

// reset empties the index and makes room for count IDs. It uses no more buckets than those need, so that they stay in the cache.
func (x *hashIndex) reset(r *vector.Runtime, count int) {
	bucketCount := count/maxBucketLoad + 1
	if bucketCount <= cap(x.buckets) {
		x.buckets = x.buckets[:bucketCount]
		clear(x.buckets)
	} else {
		r.Memory.Charge(-cap(x.buckets) * vector.GetSize[bucket]())
		x.buckets = vector.ExtendSlice(r, []bucket(nil), bucketCount)
	}
	r.Meter.Charge(bucketCount)
}

func (x *hashIndex) findBucket(hash uint32) int {
	return int(uint64(hash) * uint64(len(x.buckets)) >> 32)
}

func (x *hashIndex) findNextBucket(index int) int {
	if index+1 == len(x.buckets) {
		return 0
	}
	return index + 1
}

// prefetch loads the bucket of each hash. The loads are independent of each other, so their cache misses overlap.
func (x *hashIndex) prefetch(hashes []uint32) {
	if len(x.buckets) > maxCachedBuckets {
		var sum uint64
		for _, hash := range hashes {
			b := &x.buckets[x.findBucket(hash)]
			sum += b.tags + uint64(b.ids[7])
		}
		x.prefetchSum = sum
	}
}

// listCandidates iterates over the IDs that were inserted with hash, and a few others.
func (x *hashIndex) listCandidates(hash uint32) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for index := x.findBucket(hash); ; index = x.findNextBucket(index) {
			b := &x.buckets[index]
			for matches := b.matchTag(hash); matches != 0; matches &= matches - 1 {
				if !yield(b.getID(matches)) {
					return
				}
			}
			if !b.isFull() {
				return
			}
		}
	}
}

func (x *hashIndex) insert(hash, id uint32) {
	index := x.findBucket(hash)
	for x.buckets[index].isFull() {
		index = x.findNextBucket(index)
	}
	x.buckets[index].add(hash, id)
}
