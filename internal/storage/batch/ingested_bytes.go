package batch

import "encoding/binary"

// requestSizeTag is the member that [Header.SetRequestSize] adds.
const requestSizeTag MemberTag = 8

// SetRequestSize records the decoded size of the request's body, and the number of events in it.
func (h *Header) SetRequestSize(byteCount, eventCount int) {
	var buffer [2 * binary.MaxVarintLen64]byte
	h.Members = h.Members.Append(requestSizeTag, appendCount(appendCount(buffer[:0], byteCount), eventCount))
}

// GetIngestedBytes returns the part of the request's size that its remaining rows account for, in proportion to their number. So
// duplicate and dropped events are not billed. It is 0 for a record without [Header.SetRequestSize].
func (h *Header) GetIngestedBytes() int64 {
	value, _ := h.Members.Get(requestSizeTag)
	input := reader{data: value}
	byteCount, eventCount := int64(input.readUvarint()), int64(input.readUvarint())
	if eventCount <= 0 {
		return 0
	}
	return byteCount * int64(h.RowCount) / eventCount
}
