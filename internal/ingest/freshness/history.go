package freshness

import (
	"math"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
)

const (
	// maxWatermarkCount and maxWatermarkAge put consecutive old watermarks about 15% apart in age.
	maxWatermarkCount = 96
	maxWatermarkAge   = 24 * time.Hour
)

// history is an immutable list of watermarks.
//
// Invariants:
//  1. Each watermark began after the previous one had ended, and no restore of the metastore lies between them.
//  2. Every subsequence is a correct history. It only gives weaker bounds.
type history []*watermark

// addWatermark returns a history that ends with next. It keeps old watermarks at distances that are proportional to their age.
func (h history) addWatermark(next *watermark) history {
	if len(h) > 0 && clusterview.IsRestoredBetween(h[len(h)-1].revision, next.revision) {
		h = nil
	}
	for len(h) > 0 && next.startTime.Sub(h[0].startTime) > maxWatermarkAge {
		h = h[1:]
	}
	h = append(slices.Clip(h), next)
	if len(h) <= maxWatermarkCount {
		return h
	}
	removedIndex, minGap := 1, math.Inf(1)
	for index := 1; index < len(h)-1; index++ {
		previous := h[index-1].startTime
		if gap := h[index+1].startTime.Sub(previous).Seconds() / next.startTime.Sub(previous).Seconds(); gap < minGap {
			removedIndex, minGap = index, gap
		}
	}
	return slices.Delete(h, removedIndex, removedIndex+1)
}

// findCompleteWatermark returns the newest watermark such that the selected tenants' events that were acknowledged before it began are in
// the commits of the last watermark. It returns nil if there is none. It takes the steps of the package comment in reverse.
func (h history) findCompleteWatermark(selectPrefixes prefixSelector) *watermark {
	getReadEnd, getAppendedEnd := func(p prefix) uint64 { return p.readEnd }, func(p prefix) uint64 { return p.appendedEnd }
	for _, getEnd := range [...]func(prefix) uint64{getReadEnd, getReadEnd, getAppendedEnd} {
		h = h.trimUncommitted(selectPrefixes, getEnd)
	}
	if len(h) == 0 {
		return nil
	}
	return h[len(h)-1]
}

// trimUncommitted returns h up to the newest watermark whose prefixes are committed, up to getEnd, in the last watermark of h.
func (h history) trimUncommitted(selectPrefixes prefixSelector, getEnd func(prefix) uint64) history {
	isUncommitted := func(p prefix) bool { return !h[len(h)-1].isCommitted(p.partition, getEnd(p)) }
	for index, c := range slices.Backward(h) {
		if !slices.ContainsFunc(selectPrefixes(c), isUncommitted) && !slices.ContainsFunc(c.sharedPrefixes, isUncommitted) {
			return h[:index+1]
		}
	}
	return nil
}
