package packmeta

import (
	"encoding/binary"
	"fmt"

	"github.com/zorvane/zorvane/internal/metadata/internal/frame"
	"github.com/zorvane/zorvane/internal/platform/crc32c"
)

const (
	intentMagic = "ZVIN"
	// IntentFooterSize is the number of bytes at the end of an object that [ParseIntentSize] needs.
	IntentFooterSize = 4 + len(intentMagic) + frame.ChecksumSize
)

// Intent is the transaction that an uploader attempts after its upload. From cluster version 4 on, it ends the objects of writers and of
// deletions, so that a restore can repeat a transaction that the change log lacks. It does not show that the transaction was applied.
type Intent struct {
	// StorageID is that of the cluster.
	StorageID string
	// Revision precedes the transaction. Sequence orders the intents of one process.
	Revision int64
	Sequence uint64
	// Pack is the entry. Its Size does not include the intent, and it has no locations.
	Pack *Pack
	// Advances are those of a writer's commit.
	Advances []IntentAdvance
}

// IntentAdvance is the queue range of one partition that a pack covers.
type IntentAdvance struct {
	Partition                 uint32
	OwnerEpoch, LogGeneration uint64
	Previous, Next            IntentPosition
}

// IntentPosition converts to a position of the queue.
type IntentPosition struct {
	Offset   uint64
	Checksum uint64
}

// AppendTo appends the intent to data, which has the items of i.Pack, and sets i.Pack.Size to the size of the result.
func (i Intent) AppendTo(data []byte) []byte {
	b := frame.AppendString([]byte{frame.Version}, i.StorageID)
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(i.Revision)), i.Sequence)
	b = binary.AppendUvarint(frame.AppendString(b, string(EncodePack(i.Pack))), uint64(len(i.Advances)))
	for _, a := range i.Advances {
		for _, value := range []uint64{uint64(a.Partition), a.OwnerEpoch, a.LogGeneration, a.Previous.Offset, a.Previous.Checksum, a.Next.Offset, a.Next.Checksum} {
			b = binary.AppendUvarint(b, value)
		}
	}
	b = append(binary.LittleEndian.AppendUint32(b, uint32(len(b)+IntentFooterSize)), intentMagic...)
	data = append(data, frame.AppendChecksum(b)...)
	i.Pack.Size = int64(len(data))
	return data
}

// ParseIntentSize returns the size of the intent of an object whose last IntentFooterSize bytes are footer, or 0 if it has none.
func ParseIntentSize(footer []byte) int64 {
	if string(footer[4:][:len(intentMagic)]) != intentMagic {
		return 0
	}
	return int64(binary.LittleEndian.Uint32(footer))
}

// DecodeIntent decodes encoded, which ends an object of objectSize bytes. The result's Pack has that size.
func DecodeIntent(object string, objectSize int64, encoded []byte) (intent Intent, err error) {
	d := frame.NewDecoder(encoded)
	intent = Intent{StorageID: d.ReadString(), Revision: int64(d.ReadUvarint()), Sequence: d.ReadUvarint()}
	entry := d.ReadString()
	readPosition := func() IntentPosition { return IntentPosition{Offset: d.ReadUvarint(), Checksum: d.ReadUvarint()} }
	for range d.ReadCount(1) {
		intent.Advances = append(intent.Advances, IntentAdvance{
			Partition: uint32(d.ReadUvarint()), OwnerEpoch: d.ReadUvarint(), LogGeneration: d.ReadUvarint(), Previous: readPosition(), Next: readPosition(),
		})
	}
	_, _ = d.ReadUint32(), d.ReadUint32() // The size and intentMagic.
	if err := d.Finish(); err != nil {
		return intent, fmt.Errorf("decode the intent of object %s: %w", object, err)
	}
	if intent.Pack, err = DecodePack(object, []byte(entry)); err != nil {
		return intent, err
	}
	if expected := intent.Pack.Size + int64(len(encoded)); objectSize != expected {
		return intent, fmt.Errorf("object %s has %d bytes: its intent expects %d", object, objectSize, expected)
	}
	intent.Pack.Size = objectSize
	return intent, nil
}

// includeIntent extends the checksum of the items of p, which replaced has, to the intent that follows them.
func (p *Pack) includeIntent(replaced *ReplacedObject) {
	if (p.Tier == TierWriter || p.Tier == TierDeletion) && p.Size > replaced.Size {
		replaced.Checksum, replaced.Size = crc32c.Combine(replaced.Checksum, crc32c.Residue, p.Size-replaced.Size), p.Size
	}
}
