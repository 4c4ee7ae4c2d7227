package message

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
)

// Limits of the unknown members in an error message.
const maxReportedMembers, maxReportedNameBytes = 4, 64

// Envelope describes a message that holds records, directly or in groups. Its unknown fields are ignored unless it has no
// elements: one of them may then hold the records, which a success would discard.
type Envelope struct {
	HasElements bool
	// HasUnknownObjectArray is true if an unknown JSON member is an array that starts with an object.
	HasUnknownObjectArray bool
	unknownMembers        []string
}

// CheckElements returns an error if e has unknown fields and nothing in the field elementsName.
func (e *Envelope) CheckElements(elementsName string) error {
	if e.HasElements || len(e.unknownMembers) == 0 {
		return nil
	}
	return fmt.Errorf("the message has no entries in %q, and has the unknown members %q", elementsName, e.unknownMembers)
}

// SkipUnknown is Skip for an unknown field of envelope.
func (r *Reader) SkipUnknown(envelope *Envelope, number protowire.Number) {
	switch {
	case envelope.HasElements || len(envelope.unknownMembers) == maxReportedMembers:
	case r.IsJSON:
		envelope.unknownMembers = append(envelope.unknownMembers, string(r.UnknownKey[:min(len(r.UnknownKey), maxReportedNameBytes)]))
	case r.wireType == protowire.BytesType:
		envelope.unknownMembers = append(envelope.unknownMembers, fmt.Sprint("field ", number))
	}
	if r.IsJSON && r.isAtObjectArray() {
		envelope.HasUnknownObjectArray = true
	}
	r.Skip(number)
}

func (r *Reader) isAtObjectArray() bool {
	offset := r.Offset
	for _, expected := range []byte("[{") {
		if offset = r.SkipSpace(offset); uint(offset) >= uint(len(r.Data)) || r.Data[offset] != expected {
			return false
		}
		offset++
	}
	return true
}

// CheckEnvelope records the error of [Envelope.CheckElements].
func (r *Reader) CheckEnvelope(envelope *Envelope, elementsName string) {
	if !r.HasFailed() {
		r.Check(envelope.CheckElements(elementsName))
	}
}

// GetUnknownObject returns the text of the JSON message that was just read from startOffset if it has only unknown members, or nil.
func (r *Reader) GetUnknownObject(message *Message, startOffset int) []byte {
	if !message.hasUnknownMember || message.nextIndex > 0 || r.HasFailed() {
		return nil
	}
	return r.Data[r.SkipSpace(startOffset):r.Offset]
}

// ReadRaw reads a message without decoding it, and returns its JSON text or the base64 of its protobuf encoding.
func (r *Reader) ReadRaw() []byte {
	if !r.IsJSON {
		return r.ReadBase64()
	}
	extended, next := r.AppendValue(r.arena, r.Offset, maxSkipDepth)
	r.Offset = next
	return r.keep(extended)
}
