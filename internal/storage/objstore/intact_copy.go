package objstore

import (
	"context"
	"errors"
	"fmt"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
)

// ErrAllCopiesDamaged reports that every location has answered, and that its copy is missing, truncated or corrupt.
var ErrAllCopiesDamaged = errors.New("every copy is missing or corrupt")

// ReadIntactCopy fills buffer from offset of object, trying each location in turn until the bytes have the CRC32C checksum.
func (s *Store) ReadIntactCopy(ctx context.Context, object Object, offset int64, buffer []byte, checksum uint32) error {
	locations := object.Locations
	if len(locations) == 0 {
		locations = s.Locations()
	}
	var errs []error
	damagedCount := 0
	for _, location := range locations {
		err := s.ReadCopyInto(ctx, location, object.Name, offset, buffer)
		if err == nil || errors.Is(err, ErrNotFound) || errors.Is(err, ErrInvalidRange) {
			damagedCount++
		}
		if err == nil {
			actual := crc32c.Checksum(buffer)
			if actual == checksum {
				return nil
			}
			err = fmt.Errorf("%d bytes at offset %d of object %s at location %s have checksum %08x: expected %08x",
				len(buffer), offset, object.Name, location, actual, checksum)
		}
		errs = append(errs, err)
	}
	if damagedCount == len(locations) {
		errs = append(errs, ErrAllCopiesDamaged)
	}
	return errors.Join(errs...)
}
