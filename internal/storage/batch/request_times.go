package batch

import "math"

const (
	sentTimeTag   MemberTag = 3
	anchorTimeTag MemberTag = 4
	// firstAttemptTag is the member that [Header.SetFirstAttemptTime] adds.
	firstAttemptTag MemberTag = 15
	// earlierAnchorTag is the member that [Header.SetEarlierAnchor] adds.
	earlierAnchorTag MemberTag = 16
)

// RequestTimes says where the stored ID of a request is, and whether a writer must look it up. Times are Unix nanoseconds.
type RequestTimes struct {
	// SentTime is the earliest time at which the request is known to have been ready for its first attempt.
	SentTime int64
	// AnchorTime is the time under which the request's ID is stored. If IsTimed, it is the time of the first event that has one of its own,
	// and so is equal in every attempt. Otherwise it is the receipt time of this attempt.
	AnchorTime int64
	IsTimed    bool
}

// MeasureRequestTimes returns the times of a request that was received at receiptTime, and first attempted at or before firstAttemptTime.
// The newest event decides SentTime, so that a few late events do not make a new request old. An event from the future shows nothing.
func (b *Batch) MeasureRequestTimes(untimedRows RowSet, receiptTime, firstAttemptTime int64) RequestTimes {
	times, hasPastEvent := RequestTimes{SentTime: receiptTime, AnchorTime: receiptTime}, false
	for row, unixNanos := range b.Times {
		if untimedRows.Contains(row) {
			continue
		}
		if !times.IsTimed {
			times.AnchorTime, times.IsTimed = unixNanos, true
		}
		if unixNanos <= receiptTime && (!hasPastEvent || unixNanos > times.SentTime) {
			times.SentTime, hasPastEvent = unixNanos, true
		}
	}
	times.SentTime = min(times.SentTime, firstAttemptTime)
	return times
}

// SetRequestTimes marks the request as one whose retries have the same ID, which is then stored with its events.
func (h *Header) SetRequestTimes(times RequestTimes) {
	if h.Members = h.Members.AppendUint(sentTimeTag, uint64(times.SentTime)); times.IsTimed {
		h.Members = h.Members.AppendUint(anchorTimeTag, uint64(times.AnchorTime))
	}
}

// GetRequestTimes returns false, and the times of an untimed request without an earlier attempt, unless SetRequestTimes was called.
func (h *Header) GetRequestTimes() (times RequestTimes, isIDStored bool) {
	times = RequestTimes{SentTime: h.ReceiptTime, AnchorTime: h.ReceiptTime}
	if _, isIDStored = h.Members.Get(sentTimeTag); isIDStored {
		times.SentTime = int64(h.Members.GetUint(sentTimeTag))
	}
	if _, times.IsTimed = h.Members.Get(anchorTimeTag); times.IsTimed {
		times.AnchorTime = int64(h.Members.GetUint(anchorTimeTag))
	}
	return times, isIDStored
}

// SetFirstAttemptTime records the time, in Unix nanoseconds, that the sender has declared for the first attempt of the request.
func (h *Header) SetFirstAttemptTime(unixNanos int64) {
	h.Members = h.Members.AppendUint(firstAttemptTag, uint64(unixNanos))
}

// GetFirstAttemptTime returns the argument of SetFirstAttemptTime, or math.MaxInt64.
func (h *Header) GetFirstAttemptTime() int64 {
	if _, isPresent := h.Members.Get(firstAttemptTag); !isPresent {
		return math.MaxInt64
	}
	return int64(h.Members.GetUint(firstAttemptTag))
}

// SetEarlierAnchor records the anchor that an attempt at cluster version 3 has had, if that is not the one in times. That version reads some
// event times differently. Without isTimed, it has read none.
func (h *Header) SetEarlierAnchor(times RequestTimes, anchorTime int64, isTimed bool) {
	if isTimed && (!times.IsTimed || anchorTime != times.AnchorTime) {
		h.Members = h.Members.AppendUint(earlierAnchorTag, uint64(anchorTime))
	} else if !isTimed && times.IsTimed {
		h.Members = h.Members.Append(earlierAnchorTag, nil)
	}
}

// GetEarlierAnchor returns the arguments of SetEarlierAnchor, if it has recorded them.
func (h *Header) GetEarlierAnchor() (anchorTime int64, isTimed, isPresent bool) {
	value, isPresent := h.Members.Get(earlierAnchorTag)
	return int64(h.Members.GetUint(earlierAnchorTag)), len(value) > 0, isPresent
}
