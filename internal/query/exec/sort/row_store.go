package sort

import "github.com/zorvane/zorvane/internal/query/exec/vector"

// maxRowBlockSize is the size of a rowStore's own blocks, once it is large.
const maxRowBlockSize = 32 << 10

// storedRow locates the bytes of a row in a rowStore: its key, which is the encoded sort keys followed by a hash of the
// JSON, and then the JSON. It has no pointers, so the garbage collector neither scans rows nor sees them move.
type storedRow struct{ block, offset, keySize, jsonSize uint32 }

func (r storedRow) getSize() int { return int(r.keySize) + int(r.jsonSize) }

// rowStore holds the bytes of rows in blocks, which are charged whole. A block is its own or a part of a Partial.
type rowStore struct {
	blocks    [][]byte
	byteCount int
	// freeBytes is the size of the unused end of the last block.
	freeBytes int
}

func (s *rowStore) getKey(row storedRow) []byte {
	return s.blocks[row.block][row.offset:][:row.keySize]
}

func (s *rowStore) getBytes(row storedRow) []byte {
	return s.blocks[row.block][row.offset:][:row.getSize()]
}

// addBlock retains block.
func (s *rowStore) addBlock(r *vector.Runtime, block []byte) {
	r.Memory.Charge(len(block))
	s.blocks, s.byteCount, s.freeBytes = vector.AppendCharged(r, s.blocks, block), s.byteCount+len(block), 0
}

// copyRow stores data, whose first keySize bytes are the key.
func (s *rowStore) copyRow(r *vector.Runtime, data []byte, keySize int) storedRow {
	if len(data) > s.freeBytes {
		size := max(len(data), min(s.byteCount/4, maxRowBlockSize))
		s.addBlock(r, make([]byte, size))
		s.freeBytes = size
	}
	last := len(s.blocks) - 1
	offset := len(s.blocks[last]) - s.freeBytes
	s.freeBytes -= copy(s.blocks[last][offset:], data)
	r.Meter.Charge(20 + len(data)/4)
	return storedRow{uint32(last), uint32(offset), uint32(keySize), uint32(len(data) - keySize)}
}

// release returns the store's charge.
func (s *rowStore) release(r *vector.Runtime) {
	r.Memory.Charge(-s.byteCount - cap(s.blocks)*vector.GetSize[[]byte]())
}
