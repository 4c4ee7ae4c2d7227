package tokenindex

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/zeebo/xxh3"
)

// A search for 8675123 also matches that number, which has no token. So an index has keys for *buckets* of magnitudes, at several
// levels: a bucket is the bits of a float64 without the low ones. Each number of a file is in a bucket that the file has, at some level.

// bucketShifts holds the number of low bits that each level lacks. The last level is for single integers.
var bucketShifts = [...]uint{52, 42, 32, 8}

const (
	finestRangeLevel, valueLevel = 2, 3
	// minNumber is the least magnitude that is indexed. Smaller numbers are in nearly every file.
	minNumber = 1 << 16
	// minSingleInteger is the least magnitude that gets a key of its own. Smaller ones are mostly sizes and durations.
	minSingleInteger = 1 << 32
	// maxRangeBucketCount bounds the keys of a range of numbers, except at the first level.
	maxRangeBucketCount = 64
	// maxSearchedBucketCount bounds the buckets of a condition at each level.
	maxSearchedBucketCount = 16
)

func hashBucket(level int, bucket uint64) uint64 {
	var data [8]byte
	binary.LittleEndian.PutUint64(data[:], bucket)
	return xxh3.HashSeed(data[:], seedNumber+uint64(level))
}

// truncateToFloat rounds the magnitude of integer down, so that it stays in its bucket.
func truncateToFloat(integer int64) float64 {
	magnitude := uint64(integer)
	if integer < 0 {
		magnitude = -magnitude
	}
	excess := max(bits.Len64(magnitude)-53, 0)
	return math.Copysign(float64(magnitude>>excess<<excess), float64(integer))
}

// findBuckets returns the finest level at which few buckets cover the indexed magnitudes of the finite numbers from low to high, and
// those buckets. first is above last if there are none.
func findBuckets(low, high float64) (level int, first, last uint64) {
	least, most := max(low, -high, minNumber), min(max(-low, high), math.MaxFloat64)
	if most < least {
		return finestRangeLevel, 1, 0
	}
	for level = finestRangeLevel; ; level-- {
		first, last = math.Float64bits(least)>>bucketShifts[level], math.Float64bits(most)>>bucketShifts[level]
		if level == 0 || last-first < maxRangeBucketCount {
			return level, first, last
		}
	}
}

// addNumberRange adds keys for all numbers from low to high.
func (s *keySet) addNumberRange(low, high float64) {
	for level, bucket, last := findBuckets(low, high); bucket <= last; bucket++ {
		s.addHashes(hashBucket(level, bucket))
	}
}

// needsSingleIntegers reports whether the integers from low to high may be random IDs. Times and sequence numbers have narrow ranges.
func needsSingleIntegers(low, high int64) bool {
	level, _, _ := findBuckets(truncateToFloat(low), truncateToFloat(high))
	return level < finestRangeLevel && (high >= minSingleInteger || low <= -minSingleInteger)
}

// addIntegers adds a key for each large one of integers, and the range of the others.
func (s *keySet) addIntegers(integers []int64) {
	low, high := math.Inf(1), math.Inf(-1)
	for _, integer := range integers {
		if magnitude := math.Abs(truncateToFloat(integer)); magnitude >= minSingleInteger {
			s.addHashes(hashBucket(valueLevel, math.Float64bits(magnitude)>>bucketShifts[valueLevel]))
		} else {
			low, high = min(low, magnitude), max(high, magnitude)
		}
	}
	s.addNumberRange(low, high)
}

// addFloats adds the range of floats, apart from NaN.
func (s *keySet) addFloats(floats []float64) {
	low, high := math.Inf(1), math.Inf(-1)
	for _, float := range floats {
		if !math.IsNaN(float) {
			low, high = min(low, float), max(high, float)
		}
	}
	s.addNumberRange(low, high)
}

// MatchNumbers returns the condition that a field has a matching number. mayMatchBetween reports whether one from low to high can match.
func MatchNumbers(mayMatchBetween func(low, high float64) bool) Condition {
	mayMatch := func(low, high float64) bool { return mayMatchBetween(low, high) || mayMatchBetween(-high, -low) }
	if mayMatch(0, minNumber) || mayMatch(math.MaxFloat64, math.Inf(1)) || mayMatchBetween(math.NaN(), math.NaN()) {
		return Condition{}
	}
	var alternatives []Condition
	// A binary search narrows the buckets by one bit at a time, so each level has only those that can match.
	buckets, level := []uint64{0}, 0
	for shift := uint(62); level < len(bucketShifts); shift-- {
		var halves []uint64
		for _, bucket := range buckets {
			for _, half := range [...]uint64{2 * bucket, 2*bucket + 1} {
				if low, high := getBucketBounds(half, shift); low <= high && mayMatch(low, high) {
					halves = append(halves, half)
				}
			}
		}
		if buckets = halves; len(buckets) > maxSearchedBucketCount {
			return Condition{}
		} else if shift > bucketShifts[level] {
			continue
		}
		for _, bucket := range buckets {
			if _, high := getBucketBounds(bucket, shift); level < valueLevel || high >= minSingleInteger {
				alternatives = append(alternatives, MatchToken(hashBucket(level, bucket)))
			}
		}
		level++
	}
	return Or(alternatives...)
}

// getBucketBounds returns inclusive bounds of the finite numbers in a bucket. low is above high if it has none.
func getBucketBounds(bucket uint64, shift uint) (low, high float64) {
	first, last := bucket<<shift, (bucket+1)<<shift-1
	if last >= math.Float64bits(1<<53) {
		last++ // Some integers lie between the last float and the next bucket.
	}
	infinity := math.Float64bits(math.Inf(1))
	return math.Float64frombits(min(first, infinity)), math.Float64frombits(min(last, infinity-1))
}
