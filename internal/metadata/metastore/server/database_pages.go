package server

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"slices"

	"go.etcd.io/bbolt"
)

// The layout of bbolt's pages.
const (
	pageHeaderBytes, pageElementBytes = 16, 16
	branchPageFlag, leafPageFlag      = 1, 2
	bucketElementFlag                 = 1
)

// pageValidator traverses the B+ trees of a bbolt file. bbolt's own check runs at every writable open, in a goroutine whose panic
// ends the process.
type pageValidator struct {
	file        *os.File
	pageSize    uint64
	isReachable []bool
}

// validatePages returns an error, or panics, if a tree has a page that is malformed, shared, or out of its parent's key range.
func validatePages(transaction *bbolt.Tx) error {
	file, err := os.Open(transaction.DB().Path())
	if err != nil {
		return err
	}
	defer file.Close()
	pageSize := uint64(transaction.DB().Info().PageSize)
	v := pageValidator{file: file, pageSize: pageSize, isReachable: make([]bool, uint64(transaction.Size())/pageSize)}
	if err := v.validateTree(uint64(transaction.Cursor().Bucket().Root()), bucketElementFlag, nil, nil); err != nil {
		return err
	}
	return transaction.ForEach(func(_ []byte, bucket *bbolt.Bucket) error {
		if bucket.Root() == 0 { // A small bucket is stored inline.
			return nil
		}
		return v.validateTree(uint64(bucket.Root()), 0, nil, nil)
	})
}

// readPage returns a page with its overflow pages, and marks them as reachable.
func (v pageValidator) readPage(id uint64) ([]byte, error) {
	var header [pageHeaderBytes]byte
	if _, err := v.file.ReadAt(header[:], int64(id*v.pageSize)); err != nil {
		return nil, fmt.Errorf("read page %d: %w", id, err)
	}
	end := id + 1 + uint64(binary.NativeEndian.Uint32(header[12:]))
	if binary.NativeEndian.Uint64(header[:]) != id || end > uint64(len(v.isReachable)) || slices.Contains(v.isReachable[id:end], true) {
		return nil, fmt.Errorf("page %d, with header %x, has another ID, is out of bounds or is shared", id, header)
	}
	for index := id; index < end; index++ {
		v.isReachable[index] = true
	}
	page := make([]byte, (end-id)*v.pageSize)
	_, err := v.file.ReadAt(page, int64(id*v.pageSize))
	return page, err
}

// validateTree checks that the keys under page id ascend from minKey to before endKey, if not nil, and that leaf elements have elementFlags.
func (v pageValidator) validateTree(id uint64, elementFlags uint32, minKey, endKey []byte) error {
	page, err := v.readPage(id)
	if err != nil {
		return err
	}
	flags, count := binary.NativeEndian.Uint16(page[8:]), int(binary.NativeEndian.Uint16(page[10:]))
	if flags != leafPageFlag && (flags != branchPageFlag || count == 0) {
		return fmt.Errorf("page %d has flags %x and %d elements", id, flags, count)
	}
	for index := count - 1; index >= 0; index-- {
		element := page[pageHeaderBytes+index*pageElementBytes:]
		getField := func(fieldIndex int) int { return int(binary.NativeEndian.Uint32(element[4*fieldIndex:])) }
		var key []byte
		if flags == branchPageFlag { // The fields are the key's offset and size, and a page ID.
			key = element[getField(0):][:getField(1)]
			err = v.validateTree(binary.NativeEndian.Uint64(element[8:]), elementFlags, key, endKey)
		} else { // The fields are flags, the key's offset and size, and the value's size.
			key = element[getField(1):][:getField(2)]
			if getField(0) != int(elementFlags) || getField(1)+getField(2)+getField(3) > len(element) {
				err = fmt.Errorf("page %d has the malformed element %x", id, element[:pageElementBytes])
			}
		}
		if err != nil {
			return err
		}
		if bytes.Compare(key, minKey) < 0 || endKey != nil && bytes.Compare(key, endKey) >= 0 {
			return fmt.Errorf("page %d has key %.40x: expected %.40x to before %.40x", id, key, minKey, endKey)
		}
		endKey = key
	}
	return nil
}
