package tokenindex

import "slices"

// maxDigitBits keeps the counts of a pass in the first-level cache.
const maxDigitBits = 10

// sortByBits sorts values stably by their bits from lowBit to before endBit, with a radix sort. It returns the sorted values, and
// the other one of values and scratch.
func sortByBits[T ~uint32 | ~uint64](values, scratch []T, lowBit, endBit int) (sorted, unused []T) {
	scratch = slices.Grow(scratch[:0], len(values))[:len(values)]
	for passCount := (endBit - lowBit + maxDigitBits - 1) / maxDigitBits; passCount > 0; passCount-- {
		digitBits := (endBit - lowBit) / passCount
		shift, mask := uint(lowBit)%64, (T(1)<<digitBits-1)&(1<<maxDigitBits-1)
		var positions [1 << maxDigitBits]uint32
		for _, value := range values {
			positions[value>>shift&mask]++
		}
		sum := uint32(0)
		for digit, count := range positions[:mask+1] {
			positions[digit], sum = sum, sum+count
		}
		for _, value := range values {
			position := &positions[value>>shift&mask]
			scratch[*position] = value
			*position++
		}
		values, scratch, lowBit = scratch, values, lowBit+digitBits
	}
	return values, scratch
}
