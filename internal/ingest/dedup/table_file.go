package dedup

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
)

// A table file holds, little-endian: the slots, the tags, a checksum of each block of slots, the charges, a tableFooter, and a
// checksum of all that follows the slots. It is a cache that is never synced, so a file that fails a check is removed.
const (
	tableFileVersion = 2
	blockSize        = 1 << 10
	slotsPerBlock    = blockSize / slotSize
	checksumSize     = 4
)

type tableFooter struct {
	Version, SlotCount, ClaimCount, ChargeCount uint32
	Range                                       tableRange
}

// tableFile holds the slots of a full table, and lets a restarted process skip the table's range of the log.
type tableFile struct {
	file           *os.File
	blockChecksums []uint32
}

// writeTableFile does not modify t.
func writeTableFile(directory string, t *table) (*tableFile, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(directory, "table-")
	if err != nil {
		return nil, err
	}
	f := &tableFile{file: file}
	for block := range slices.Chunk(t.slots, blockSize) {
		f.blockChecksums = append(f.blockChecksums, crc32c.Checksum(block))
	}
	var trailer []byte
	footer := tableFooter{tableFileVersion, uint32(len(t.tags)), uint32(t.claimCount), uint32(len(t.charges)), t.tableRange}
	for _, part := range []any{t.tags, f.blockChecksums, t.charges, footer} {
		trailer, _ = binary.Append(trailer, binary.LittleEndian, part) // Each part has a fixed size.
	}
	if _, err = file.Write(t.slots); err == nil {
		_, err = file.Write(binary.LittleEndian.AppendUint32(trailer, crc32c.Checksum(trailer)))
	}
	if err != nil {
		f.remove()
		return nil, err
	}
	return f, nil
}

// openTables returns the intact tables in directory, and removes the other files.
func openTables(directory string) (tables []*table, err error) {
	entries, _ := os.ReadDir(directory) // It does not exist before the first table is full.
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		if t, openErr := openTable(path); openErr == nil {
			tables = append(tables, t)
		} else {
			err = errors.Join(err, fmt.Errorf("table file %s: %w", path, openErr), os.Remove(path))
		}
	}
	return tables, err
}

func openTable(path string) (t *table, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if t, err = readTrailer(file); err != nil {
		_ = file.Close()
	}
	return t, err
}

func readTrailer(file *os.File) (*table, error) {
	var footer tableFooter
	footerOffset, err := file.Seek(-int64(binary.Size(footer)+checksumSize), io.SeekEnd)
	if err == nil {
		err = binary.Read(file, binary.LittleEndian, &footer)
	}
	if err != nil {
		return nil, err
	}
	slotCount := int64(footer.SlotCount)
	expected := slotCount*(slotSize+2) + slotCount/slotsPerBlock*checksumSize + int64(footer.ChargeCount)*int64(binary.Size(loggedCharge{}))
	if footer.Version != tableFileVersion || footerOffset != expected {
		return nil, fmt.Errorf("footer of version %d is at offset %d: expected version %d at %d", footer.Version, footerOffset, tableFileVersion, expected)
	}
	trailer := make([]byte, footerOffset-slotCount*slotSize+int64(binary.Size(footer)+checksumSize))
	if _, err := file.ReadAt(trailer, slotCount*slotSize); err != nil {
		return nil, err
	}
	checkedSize := len(trailer) - checksumSize
	if actual, expected := crc32c.Checksum(trailer[:checkedSize]), binary.LittleEndian.Uint32(trailer[checkedSize:]); actual != expected {
		return nil, fmt.Errorf("checksum is %08x: expected %08x", actual, expected)
	}
	t := &table{
		tableRange: footer.Range, claimCount: int(footer.ClaimCount), tags: make([]uint16, slotCount), charges: make([]loggedCharge, footer.ChargeCount),
		file: &tableFile{file: file, blockChecksums: make([]uint32, slotCount/slotsPerBlock)},
	}
	for _, part := range []any{t.tags, t.file.blockChecksums, t.charges} {
		size, err := binary.Decode(trailer, binary.LittleEndian, part)
		if err != nil {
			return nil, err
		}
		trailer = trailer[size:]
	}
	return t, nil
}

// readSlot removes the file after an error, so that the next load reads its range from the log.
func (f *tableFile) readSlot(index uint64) ([]byte, error) {
	block, blockIndex := make([]byte, blockSize), index/slotsPerBlock
	_, err := f.file.ReadAt(block, int64(blockIndex*blockSize))
	if actual, expected := crc32c.Checksum(block), f.blockChecksums[blockIndex]; err == nil && actual != expected {
		err = fmt.Errorf("checksum is %08x: expected %08x", actual, expected)
	}
	if err != nil {
		_ = os.Remove(f.file.Name())
		return nil, fmt.Errorf("block %d of table file %s: %w", blockIndex, f.file.Name(), err)
	}
	return block[index%slotsPerBlock*slotSize:][:slotSize], nil
}

// close keeps the file for the next load. f may be nil.
func (f *tableFile) close() {
	if f != nil {
		_ = f.file.Close() // Every write has returned, and the next load verifies the contents.
	}
}

// remove closes and deletes the file. f may be nil.
func (f *tableFile) remove() {
	if f != nil {
		f.close()
		_ = os.Remove(f.file.Name()) // The next load removes what is left.
	}
}
