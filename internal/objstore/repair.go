package objstore

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"
)

// copyChunkSize is the size of each read of a copy, and so the memory that the copy needs.
const copyChunkSize = 8 << 20

// Copy writes the object, as stored at the location source, to the location target. The bytes pass
// through a temporary file.
func (s *Store) Copy(ctx context.Context, name, source, target string) (err error) {
	targetEndpoint, err := s.findEndpoint(target)
	if err != nil {
		return err
	}
	size, err := s.Stat(ctx, source, name)
	if err != nil {
		return err
	}
	file, err := os.CreateTemp("", "zorvane-copy-")
	if err != nil {
		return fmt.Errorf("copy object %s: %w", name, err)
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	// Unlinked at once, so that a crash leaves nothing behind.
	if err := os.Remove(file.Name()); err != nil {
		return fmt.Errorf("copy object %s: %w", name, err)
	}
	hash := crc32.New(castagnoli)
	output := io.MultiWriter(file, hash)
	buffer := make([]byte, min(size, copyChunkSize))
	for offset := int64(0); offset < size; offset += copyChunkSize {
		chunk := buffer[:min(size-offset, copyChunkSize)]
		if err := s.ReadCopyInto(ctx, source, name, offset, chunk); err != nil {
			return err
		}
		if _, err := output.Write(chunk); err != nil {
			return fmt.Errorf("copy object %s: %w", name, err)
		}
	}
	err = targetEndpoint.retry(ctx, computeAttemptTimeout(size), func(ctx context.Context) error {
		return targetEndpoint.Backend.Put(ctx, name, file, size, hash.Sum32())
	})
	if err != nil {
		return fmt.Errorf("copy object %s from location %s: %w", name, source, err)
	}
	return nil
}

// Repair copies an object until it has CopyCount copies, and returns their sorted locations.
// object.Locations lists the intact copies. Locations in excluded receive no copy.
func (s *Store) Repair(ctx context.Context, object Object, excluded ...string) ([]string, error) {
	locations := slices.Clone(object.Locations)
	var errs []error
	for _, target := range s.rankEndpoints(object.Name, 0, nil) {
		if len(locations) >= s.copyCount {
			break
		}
		if slices.Contains(locations, target.Location) || slices.Contains(excluded, target.Location) {
			continue
		}
		for _, source := range object.Locations {
			err := s.Copy(ctx, object.Name, source, target.Location)
			if err == nil {
				locations = append(locations, target.Location)
				break
			}
			errs = append(errs, err)
		}
	}
	if len(locations) < s.copyCount {
		shortage := fmt.Errorf("repair object %s: has %d of %d copies", object.Name, len(locations), s.copyCount)
		return nil, errors.Join(append([]error{shortage}, errs...)...)
	}
	slices.Sort(locations)
	return locations, nil
}
