package payload

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// The offsets in an object's ID, which starts with random bytes. The checksum of the ID tells it from one that is all random.
const (
	contentsChecksumOffset = 8
	idChecksumOffset       = 12
)

// NewObject returns a new identity for contents. Its name has their checksum, so a repair can check a copy without the pointers.
func NewObject(payloadEpoch uint64, contents []byte) Object {
	object := Object{PayloadEpoch: payloadEpoch, Size: uint32(len(contents))}
	_, _ = rand.Read(object.ID[:contentsChecksumOffset]) // It never fails.
	binary.LittleEndian.PutUint32(object.ID[contentsChecksumOffset:], crc32c.Checksum(contents))
	binary.LittleEndian.PutUint32(object.ID[idChecksumOffset:], crc32c.Checksum(object.ID[:idChecksumOffset]))
	return object
}

// ParseChecksum returns the CRC-32C of the object with the given name, or false if the name is not from [NewObject].
func ParseChecksum(name string) (checksum uint32, isFound bool) {
	var id []byte
	if _, err := fmt.Sscanf(name, objstore.PayloadPrefix+"%x-", &id); err != nil || len(id) != len(Object{}.ID) {
		return 0, false
	}
	return binary.LittleEndian.Uint32(id[contentsChecksumOffset:]), binary.LittleEndian.Uint32(id[idChecksumOffset:]) == crc32c.Checksum(id[:idChecksumOffset])
}
