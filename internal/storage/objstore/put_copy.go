package objstore

import (
	"bytes"
	"context"
	"fmt"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
)

// PutCopy stores data under name at one location.
func (s *Store) PutCopy(ctx context.Context, location, name string, data []byte) error {
	e, err := s.findEndpoint(location)
	if err != nil {
		return err
	}
	size := int64(len(data))
	if err := e.retry(ctx, size, func(ctx context.Context, progress *transfer) error {
		return e.Backend.Put(ctx, name, uploadBody{bytes.NewReader(data), progress}, size, crc32c.Checksum(data))
	}); err != nil {
		return fmt.Errorf("put object %s: %w", name, err)
	}
	return nil
}
