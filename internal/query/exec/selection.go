package exec

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/zorvane/zorvane/internal/query/function"
)

// selectionStepSize is the number of items that a partition handles between chances to yield.
const selectionStepSize = 16 << 10

// weightedKey stands for count items with the same key.
type weightedKey struct{ key, count int64 }

// selectKey reorders items and returns the key of the zero-based rank, or the largest key if rank is past the end.
// It is a quickselect without unpredictable branches. REQUIRES: items is not empty.
func selectKey(meter *function.Meter, items []weightedKey, rank int64) int64 {
	for len(items) > 1 {
		var samples [3]weightedKey
		for index := range samples {
			samples[index] = items[rand.IntN(len(items))]
		}
		slices.SortFunc(samples[:], func(a, b weightedKey) int { return cmp.Compare(a.key, b.key) })
		pivot := samples[1].key
		length, count := partitionKeys(meter, items, pivot)
		if length == 0 {
			// The pivot is the minimum, which may be repeated.
			if pivot == math.MaxInt64 {
				return pivot
			}
			if length, count = partitionKeys(meter, items, pivot+1); rank < count || length == len(items) {
				return pivot
			}
		}
		if rank < count {
			items = items[:length]
		} else {
			items, rank = items[length:], rank-count
		}
	}
	return items[0].key
}

// partitionKeys moves the items with a key below pivot to the front, and returns their number and the sum of their counts.
func partitionKeys(meter *function.Meter, items []weightedKey, pivot int64) (length int, count int64) {
	for first := 0; first < len(items); first += selectionStepSize {
		last := min(first+selectionStepSize, len(items))
		for index := first; index < last; index++ {
			item := items[index]
			isBelow := int64(toByte(item.key < pivot))
			items[index], items[length] = items[length], item
			length, count = length+int(isBelow), count+item.count&-isBelow
		}
		meter.Charge(50 + 2*(last-first))
	}
	return length, count
}

// selectNth reorders items and returns the one that would have index n if they were sorted.
func selectNth[T any](items []T, n int, compare func(a, b T) int) T {
	for low, high := 0, len(items)-1; low < high; {
		pivot, left, right := items[low+rand.IntN(high-low+1)], low, high
		for left <= right {
			for compare(items[left], pivot) < 0 {
				left++
			}
			for compare(items[right], pivot) > 0 {
				right--
			}
			if left <= right {
				items[left], items[right] = items[right], items[left]
				left, right = left+1, right-1
			}
		}
		switch {
		case n <= right:
			high = right
		case n >= left:
			low = left
		default:
			return items[n]
		}
	}
	return items[n]
}
