package manifest

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/internal/frame"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

// HeaderSize is the number of bytes that [HasHeader] needs.
const HeaderSize = 16

// HasHeader reports whether an object that starts with data may be a manifest.
func HasHeader(data []byte) bool {
	if len(data) < HeaderSize || data[0] != frame.Version {
		return false
	}
	_, countSize := binary.Uvarint(data[1:])
	return countSize > 0 && bytes.HasPrefix(data[1+countSize:], append([]byte{byte(objectNameSize)}, packmeta.PackObjectPrefix...))
}

// Salvage returns the whole packs in data, a manifest whose entry is unknown, or nil if it is none. All of their files are live. No
// checksum covers their names, so the caller must check that those objects exist.
func Salvage(data []byte) (entries []packmeta.Entry) {
	d, indexes := frame.NewDecoder(frame.AppendChecksum(slices.Clip(data))), map[string]int{}
	for isFirst := true; d.HasMore(); isFirst = false {
		if !isFirst && d.ReadUint8() != frame.Version {
			return nil
		}
		for range d.ReadCount(minEncodedRecordSize) {
			pack, err := packmeta.DecodePack(d.ReadString(), []byte(d.ReadString()))
			if err != nil || pack.OriginalRevision == 0 {
				return nil
			}
			entries, _ = appendRecord(entries, indexes, pack)
		}
	}
	return slices.DeleteFunc(entries, func(entry packmeta.Entry) bool { return !CanSeal(entry) })
}
