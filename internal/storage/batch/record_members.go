package batch

import (
	"encoding/binary"
	"slices"
)

// MemberTag identifies an optional member of a record's envelope. docs/formats/queue-record.md lists the tags.
type MemberTag uint8

// Members is the encoded section of optional members in a record's envelope: a sequence of tags with length-prefixed values.
// A reader ignores unknown tags, and keeps them if it encodes the record again.
//
// A record with any member has version 4, which may be written only at cluster version 3 or later.
type Members []byte

// Append returns m with one more member. The caller adds each tag at most once.
func (m Members) Append(tag MemberTag, value []byte) Members {
	return append(appendCount(append(m, byte(tag)), len(value)), value...)
}

// AppendUint returns m with one more member, whose value is a uvarint.
func (m Members) AppendUint(tag MemberTag, value uint64) Members {
	var buffer [binary.MaxVarintLen64]byte
	return m.Append(tag, binary.AppendUvarint(buffer[:0], value))
}

// Get returns the value of a member, which aliases m.
func (m Members) Get(tag MemberTag) (value []byte, isPresent bool) {
	for input := (reader{data: m}); input.remaining() > 0; {
		if memberTag, value := input.readMember(); memberTag == tag && !input.hasFailed {
			return value, true
		}
	}
	return nil, false
}

// GetUint returns the value of a member that [Members.AppendUint] added, or 0 if it is absent.
func (m Members) GetUint(tag MemberTag) uint64 {
	value, _ := m.Get(tag)
	number, _ := binary.Uvarint(value)
	return number
}

// copyWithout returns the members whose tags are not in tags.
func (m Members) copyWithout(tags ...MemberTag) (remaining Members) {
	for input := (reader{data: m}); input.remaining() > 0; {
		if tag, value := input.readMember(); !slices.Contains(tags, tag) {
			remaining = remaining.Append(tag, value)
		}
	}
	return remaining
}

// readMember requires r.remaining() > 0.
func (r *reader) readMember() (MemberTag, []byte) {
	tag := MemberTag(r.readBytes(1)[0])
	return tag, r.readBytes(r.readCount(r.remaining()))
}

// readMembers returns a copy of a length-prefixed section, whose members must fill it exactly.
func (r *reader) readMembers() Members {
	section := reader{data: r.readBytes(r.readCount(r.remaining()))}
	for section.remaining() > 0 {
		section.readMember()
	}
	if section.hasFailed {
		r.fail()
	}
	return slices.Clone(section.data)
}
