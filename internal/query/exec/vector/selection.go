package vector

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/zorvane/zorvane/internal/query/function"
)

// SelectionStepSize is the number of items that a partition handles between chances to yield.
const SelectionStepSize = 16 << 10

// WeightedKey stands for count items with the same key.
type WeightedKey struct{ Key, Count int64 }

// SelectKey reorders items and returns the key of the zero-based rank, or the largest key if rank is past the end.
// It is a quickselect without unpredictable branches. REQUIRES: items is not empty.
func SelectKey(meter *function.Meter, items []WeightedKey, rank int64) int64 {
	for len(items) > 1 {
		var samples [3]WeightedKey
		for index := range samples {
			samples[index] = items[rand.IntN(len(items))]
		}
		slices.SortFunc(samples[:], func(a, b WeightedKey) int { return cmp.Compare(a.Key, b.Key) })
		pivot := samples[1].Key
		length, count := PartitionKeys(meter, items, pivot)
		if length == 0 {
			// The pivot is the minimum, which may be repeated.
			if pivot == math.MaxInt64 {
				return pivot
			}
			if length, count = PartitionKeys(meter, items, pivot+1); rank < count || length == len(items) {
				return pivot
			}
		}
		if rank < count {
			items = items[:length]
		} else {
			items, rank = items[length:], rank-count
		}
	}
	return items[0].Key
}

// PartitionKeys moves the items with a key below pivot to the front, and returns their number and the sum of their counts.
func PartitionKeys(meter *function.Meter, items []WeightedKey, pivot int64) (length int, count int64) {
	for first := 0; first < len(items); first += SelectionStepSize {
		last := min(first+SelectionStepSize, len(items))
		for index := first; index < last; index++ {
			item := items[index]
			isBelow := int64(ToByte(item.Key < pivot))
			items[index], items[length] = items[length], item
			length, count = length+int(isBelow), count+item.Count&-isBelow
		}
		meter.Charge(50 + 2*(last-first))
	}
	return length, count
}

// SelectNth reorders items and returns the one that would have index n if they were sorted.
func SelectNth[T any](items []T, n int, compare func(a, b T) int) T {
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
