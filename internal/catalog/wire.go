package catalog

import (
	"encoding/binary"
	"fmt"
	"strings"
)

// listResponse is a Listing on the wire. A month of the largest tenant is 200,000 files, which is too many for a
// reflective codec, so Files is a run of records: the fields of fixedRecordSize bytes, then the object name and the
// locations, each location followed by a zero byte.
type listResponse struct {
	Header    Listing
	FileCount int
	Files     []byte
}

// fixedRecordSize covers nine 64-bit fields, the checksum, and the 16-bit lengths of the name and the locations.
const fixedRecordSize = 9*8 + 4 + 2 + 2

func encodeSelection(selected selection) *listResponse {
	response := &listResponse{Header: selected.header}
	var first *fileRef
	for ref := range selected.files {
		if response.FileCount++; first == nil {
			first = ref
		}
	}
	if first == nil {
		return response
	}
	// Records have nearly equal sizes, so one allocation is almost always enough.
	b := make([]byte, 0, response.FileCount*(len(appendRecord(nil, first))+2))
	for ref := range selected.files {
		b = appendRecord(b, ref)
	}
	response.Files = b
	return response
}

func appendRecord(b []byte, ref *fileRef) []byte {
	s, pack := ref.segment, ref.pack
	for _, field := range [...]int64{s.Offset, s.Size, s.FooterSize, s.RowCount, s.MinTime, s.MaxTime, ref.revision, s.OldestRevision, s.NewestRevision} {
		b = binary.LittleEndian.AppendUint64(b, uint64(field))
	}
	locationsSize := len(pack.Locations)
	for _, location := range pack.Locations {
		locationsSize += len(location)
	}
	b = binary.LittleEndian.AppendUint32(b, s.Checksum)
	b = binary.LittleEndian.AppendUint16(b, uint16(len(pack.Object)))
	b = binary.LittleEndian.AppendUint16(b, uint16(locationsSize))
	b = append(b, pack.Object...)
	for _, location := range pack.Locations {
		b = append(append(b, location...), 0)
	}
	return b
}

func (r *listResponse) decodeListing() (*Listing, error) {
	b := r.Files
	if r.FileCount < 0 || r.FileCount > len(b)/fixedRecordSize {
		return nil, fmt.Errorf("listing has %d bytes for %d files", len(b), r.FileCount)
	}
	listing := r.Header
	if r.FileCount > 0 {
		listing.Files = make([]File, r.FileCount)
	}
	locationLists := map[string][]string{}
	for index := range listing.Files {
		if len(b) < fixedRecordSize {
			return nil, fmt.Errorf("listing is truncated in file %d of %d", index, r.FileCount)
		}
		objectEnd := fixedRecordSize + int(binary.LittleEndian.Uint16(b[76:]))
		recordEnd := objectEnd + int(binary.LittleEndian.Uint16(b[78:]))
		if len(b) < recordEnd {
			return nil, fmt.Errorf("listing is truncated in file %d of %d", index, r.FileCount)
		}
		locations, exists := locationLists[string(b[objectEnd:recordEnd])]
		if !exists {
			joined := string(b[objectEnd:recordEnd])
			locations = strings.FieldsFunc(joined, func(r rune) bool { return r == 0 })
			locationLists[joined] = locations
		}
		readField := func(field int) int64 { return int64(binary.LittleEndian.Uint64(b[8*field:])) }
		listing.Files[index] = File{
			Object: string(b[fixedRecordSize:objectEnd]), Locations: locations,
			Offset: readField(0), Size: readField(1), FooterSize: readField(2), RowCount: readField(3),
			MinTime: readField(4), MaxTime: readField(5), Checksum: binary.LittleEndian.Uint32(b[72:]),
			Revision: readField(6), OldestRevision: readField(7), NewestRevision: readField(8),
		}
		b = b[recordEnd:]
	}
	return &listing, nil
}
