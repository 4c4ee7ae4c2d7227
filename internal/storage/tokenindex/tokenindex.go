// Package tokenindex builds, merges and searches indexes across files. An index maps the tokens, large numbers and field names of
// up to [MaxFileCount] immutable files to the files that have them. docs/formats/token-index.md specifies the format.
//
// An index is a [Header] and its parts. Each part holds one range of keys, as sorted posting lists in pages of a fixed size. Keys are
// uniform, so a key's page is found by interpolation, and a lookup costs one read whatever the size of the index.
//
// Invariant: the list of a key has every covered file that has the key. It may have others, so an index only ever excludes files.
package tokenindex

import (
	"context"
	"errors"
	"fmt"

	"github.com/zorvane/zorvane/internal/storage/objstore"
)

const (
	// keyBits sets the false positives. An absent token matches one file for every 2^36 postings: about 35 files in 100 TB.
	keyBits = 36
	// endKey is above every key.
	endKey Key = 1 << keyBits
	// MaxFileCount keeps the longest posting list well within a page.
	MaxFileCount = 8192
)

// Key is the short hash of a token, a range of numbers or a field name.
type Key uint64

// newKey mixes hash, because some bits are constant in the hashes of compounds.
func newKey(hash uint64) Key { return Key(hash * 0x9e3779b97f4a7c15 >> (64 - keyBits)) }

// posting is a key above the number of a file, so that postings sort by both.
type posting uint64

const fileBits = 16

func newPosting(key Key, file int) posting { return posting(key)<<fileBits | posting(file) }

func (p posting) getKey() Key  { return Key(p >> fileBits) }
func (p posting) getFile() int { return int(p & (1<<fileBits - 1)) }

// ErrCorrupt is wrapped by every error that is caused by the bytes of an index.
var ErrCorrupt = errors.New("corrupt index")

// IsLost reports whether err means that an object has no intact copy, so that another attempt would fail too.
func IsLost(err error) bool {
	return errors.Is(err, ErrCorrupt) || errors.Is(err, objstore.ErrNotFound) || errors.Is(err, objstore.ErrInvalidRange)
}

// ReadFunc returns size bytes of object from offset: from the copy at location, or from any copy if that is empty.
type ReadFunc func(ctx context.Context, object objstore.Object, location string, offset, size int64) ([]byte, error)

// NewStoreReader returns a ReadFunc for background work on store.
func NewStoreReader(store *objstore.Store) ReadFunc {
	return func(ctx context.Context, object objstore.Object, location string, offset, size int64) ([]byte, error) {
		store, err := store.WaitForReadShare(ctx, objstore.MaintenanceFlow)
		if err != nil {
			return nil, err
		} else if location == "" {
			return store.ReadRange(ctx, object, offset, size)
		}
		data := make([]byte, size)
		return data, store.ReadCopyInto(ctx, location, object.Name, offset, data)
	}
}

// readVerified returns bytes that pass verify, whose errors wrap ErrCorrupt. If the first read fails it, each copy is tried by itself.
func (read ReadFunc) readVerified(ctx context.Context, object objstore.Object, offset, size int64, verify func([]byte) error) ([]byte, error) {
	var failure error
	for _, location := range append([]string{""}, object.Locations...) {
		data, err := read(ctx, object, location, offset, size)
		if err == nil {
			err = verify(data)
		}
		if err == nil {
			return data, nil
		}
		if failure == nil || !IsLost(err) {
			failure = err
		}
		if location == "" && (!IsLost(err) || errors.Is(err, objstore.ErrNotFound)) {
			break // Every copy was tried.
		}
	}
	return nil, fmt.Errorf("read %d bytes at offset %d of %s: %w", size, offset, object.Name, failure)
}
