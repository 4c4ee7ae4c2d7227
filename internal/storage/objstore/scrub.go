package objstore

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
)

// ErrNoIntactCopy reports that every copy of an object was corrupt or could not be read.
var ErrNoIntactCopy = errors.New("no intact copy was read")

// Scrub reads each copy of an object of size bytes, and overwrites those that are unreadable or fail one of checksums with an
// intact one. It returns the locations of the copies that it replaced or that failed a checksum. The ranges of checksums must not overlap.
func (s *Store) Scrub(ctx context.Context, object Object, size int64, checksums []RangeChecksum) (corrupt []string, err error) {
	checksums = slices.SortedFunc(slices.Values(checksums), func(a, b RangeChecksum) int { return cmp.Compare(a.Offset, b.Offset) })
	var source string
	var replaced []string
	var failures []error
	readErrors := map[string]error{}
	for _, location := range object.Locations {
		switch result, err := s.submitJob(ctx, &Job{Kind: JobVerify, Name: object.Name, Location: location, Size: size, Checksums: checksums}); {
		case errors.Is(err, ErrNotFound): // The object may have been collected.
			failures = append(failures, err)
		case err != nil && result.Failure == nil: // No node could run the job, which says nothing about the copy.
			failures = append(failures, err)
		case err != nil:
			readErrors[location] = err
		case result.IsIntact:
			source = location
		default:
			corrupt = append(corrupt, location)
		}
	}
	for location, err := range readErrors {
		// A location that accepts the new copy was reachable, so its old copy was damaged.
		if source != "" && s.copyObject(ctx, object.Name, source, location, checksums) == nil {
			replaced = append(replaced, location)
		} else {
			failures = append(failures, err)
		}
	}
	if source == "" {
		return corrupt, errors.Join(fmt.Errorf("object %s, corrupt at the locations %q: %w", object.Name, corrupt, ErrNoIntactCopy), errors.Join(failures...))
	}
	for _, location := range corrupt {
		failures = append(failures, s.copyObject(ctx, object.Name, source, location, checksums))
	}
	return append(corrupt, replaced...), errors.Join(failures...)
}

func (s *Store) runVerifyJob(ctx context.Context, job *Job) (isIntact bool, err error) {
	reader := copyReader(func(offset int64, buffer []byte) error {
		if _, err := s.WaitForReadShare(ctx, MaintenanceFlow); err != nil {
			return err
		}
		return s.ReadCopyInto(ctx, job.Location, job.Name, offset, buffer)
	})
	return checkRanges(io.NewSectionReader(reader, 0, job.Size), job.Checksums)
}

// copyReader fills a buffer with the bytes of one copy from an offset.
type copyReader func(offset int64, buffer []byte) error

// ReadAt implements io.ReaderAt.
func (read copyReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := read(offset, buffer); err != nil {
		return 0, err
	}
	return len(buffer), nil
}

// checkRanges reports whether contents has checksums, which are sorted by offset. It reads sequentially, in large requests.
func checkRanges(contents *io.SectionReader, checksums []RangeChecksum) (bool, error) {
	reader, offset := bufio.NewReaderSize(contents, int(min(contents.Size(), copyChunkSize))), int64(0)
	for _, expected := range checksums {
		hash := crc32c.New()
		if _, err := reader.Discard(int(expected.Offset - offset)); err != nil {
			return false, err
		}
		if _, err := io.CopyN(hash, reader, expected.Size); err != nil || hash.Sum32() != expected.Checksum {
			return false, err
		}
		offset = expected.Offset + expected.Size
	}
	return true, nil
}
