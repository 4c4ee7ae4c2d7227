// Package payload is the bulk path of ingest. A gateway uploads the records of many requests as one object, and appends a pointer
// to each in its place. That keeps the records off the links between zones, which the queue would cross more than three times.
//
// Invariants:
//  1. A pointer is appended only after its object has all of its copies.
//  2. A request is claimed only from a record that was read and verified, so a pointer that never had one suppresses no other copy.
//  3. An object is deleted only after every partition refuses its epoch and has been trimmed past the pointers that it accepted.
package payload

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/wire"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/tenant"
)

// The format is specified in docs/formats/payload.md.
const (
	// pointerVersion is the first byte. That of a record is below 0x80.
	pointerVersion = 0x82
	checksumBytes  = 4
)

// ErrUnreadable means that every endpoint has answered, and none has an intact copy of a pointer's record.
var ErrUnreadable = errors.New("no copy of the payload is intact")

// Object identifies a concatenation of records in the object store.
type Object struct {
	ID           [16]byte
	PayloadEpoch uint64 `cbor:"Epoch"`
	Size         uint32
}

// FormatName returns the object's name. The random part is first, so that a store can partition the requests by prefix.
func (o Object) FormatName() string {
	return fmt.Sprintf("%s%x-%d", objstore.PayloadPrefix, o.ID, o.PayloadEpoch)
}

// ParsePayloadEpoch returns the epoch in the name of an object.
func ParsePayloadEpoch(name string) (uint64, error) {
	_, payloadEpoch, _ := strings.Cut(name, "-")
	return strconv.ParseUint(payloadEpoch, 10, 64)
}

// Extent locates one record.
type Extent struct {
	Object Object
	// Locations is that of an [objstore.Object].
	Locations    []string
	Offset, Size uint32
}

func (e *Extent) getStoredObject() objstore.Object {
	return objstore.Object{Name: e.Object.FormatName(), Locations: e.Locations}
}

func (e *Extent) isValid() bool {
	return e.Size > 0 && e.Object.Size <= queue.MaxPayloadBytes && uint64(e.Offset)+uint64(e.Size) <= uint64(e.Object.Size)
}

// Pointer takes the place of a record in the queue.
type Pointer struct {
	Extent
	Tenant tenant.Ref
	// Hash is the XXH3-64 of the record. A CRC-32C would be the same for all records, since each ends with its own.
	Hash uint64
	// UploadTime is in Unix milliseconds. It decides only whether the object is worth caching.
	UploadTime int64
	// RequestID is that of the record, for when the record cannot be read.
	RequestID [16]byte
}

// GetReference returns the argument with which the pointer is appended.
func (p *Pointer) GetReference() queue.Reference {
	return queue.Reference{PayloadEpoch: p.Object.PayloadEpoch, Bytes: p.Size}
}

// NewUnreadableError returns an [ErrUnreadable] that names the pointer's request and object. Its text is the reason of the quarantined
// pointer, and is specified in docs/formats/claim.md.
func (p *Pointer) NewUnreadableError() error {
	return fmt.Errorf("%w: request %x, %d bytes at offset %d of object %s", ErrUnreadable, p.RequestID[:], p.Size, p.Offset, p.Object.FormatName())
}

// ParseRequestID returns the request ID in a reason from [Pointer.NewUnreadableError], or zero for any other reason.
func ParseRequestID(reason string) (requestID [16]byte) {
	var decoded []byte
	if _, err := fmt.Sscanf(reason, ErrUnreadable.Error()+": request %x,", &decoded); err == nil && len(decoded) == len(requestID) {
		requestID = [16]byte(decoded)
	}
	return requestID
}

func (p *Pointer) matchesRecord(record []byte) bool {
	return len(record) == int(p.Size) && xxh3.Hash(record) == p.Hash
}

// Encode returns the queue payload of the pointer.
func (p *Pointer) Encode() []byte {
	const typicalSize = 128
	encoded := wire.AppendBytes(append(make([]byte, 0, typicalSize), pointerVersion), p.Object.ID[:])
	encoded = wire.AppendUints(encoded, p.Object.PayloadEpoch, uint64(p.Object.Size), uint64(p.Offset), uint64(p.Size), p.Hash, uint64(p.UploadTime))
	encoded = wire.AppendUints(wire.AppendBytes(encoded, p.Tenant.ID), p.Tenant.Incarnation, uint64(len(p.Locations)))
	for _, location := range p.Locations {
		encoded = wire.AppendBytes(encoded, location)
	}
	encoded = wire.AppendBytes(encoded, p.RequestID[:])
	return binary.LittleEndian.AppendUint32(encoded, crc32c.Checksum(encoded))
}

// HasPointerVersion reports whether encoded starts like a pointer of any version, including one that [DecodePointer] does not know.
func HasPointerVersion(encoded []byte) bool { return len(encoded) > 0 && encoded[0] >= 0x80 }

// DecodePointer returns nil unless encoded is an intact pointer.
func DecodePointer(encoded []byte) *Pointer {
	if len(encoded) <= checksumBytes || encoded[0] != pointerVersion {
		return nil
	}
	content := encoded[:len(encoded)-checksumBytes]
	if crc32c.Checksum(content) != binary.LittleEndian.Uint32(encoded[len(content):]) {
		return nil
	}
	p, d := new(Pointer), wire.NewDecoder(content[1:])
	copy(p.Object.ID[:], d.ReadBytes())
	p.Object.PayloadEpoch, p.Object.Size, p.Offset, p.Size = d.ReadUint(), d.ReadUint32(), d.ReadUint32(), d.ReadUint32()
	p.Hash, p.UploadTime, p.Tenant = d.ReadUint(), int64(d.ReadUint()), tenant.Ref{ID: string(d.ReadBytes()), Incarnation: d.ReadUint()}
	for range d.ReadCount() {
		p.Locations = append(p.Locations, string(d.ReadBytes()))
	}
	copy(p.RequestID[:], d.ReadBytes())
	if d.Finish() != nil || !p.isValid() {
		return nil
	}
	return p
}
