package objstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/platform/retry"
)

// copyChunkSize is the size of each read of a copy, and so the memory that the copy needs.
const copyChunkSize = 8 << 20

// RangeChecksum is the expected CRC32C of a byte range of an object.
type RangeChecksum struct {
	Offset, Size int64
	Checksum     uint32
}

// copyObject writes the object, as stored at the location source, to the location target, unless it fails one of checksums.
func (s *Store) copyObject(ctx context.Context, name, source, target string, checksums []RangeChecksum) error {
	_, err := s.submitJob(ctx, &Job{Kind: JobCopy, Name: name, Location: source, Target: target, Checksums: checksums})
	return err
}

// runCopyJob passes the bytes through a temporary file.
func (s *Store) runCopyJob(ctx context.Context, job *Job) (err error) {
	name, source := job.Name, job.Location
	targetEndpoint, err := s.findEndpoint(job.Target)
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
	hash := crc32c.New()
	output := io.MultiWriter(file, hash)
	buffer := make([]byte, min(size, copyChunkSize))
	for offset, start := int64(0), time.Now(); offset < size; offset += copyChunkSize {
		waitForRate(ctx, start, offset, job.BytesPerSecond)
		chunk := buffer[:min(size-offset, copyChunkSize)]
		if err := s.ReadCopyInto(ctx, source, name, offset, chunk); err != nil {
			return err
		}
		if _, err := output.Write(chunk); err != nil {
			return fmt.Errorf("copy object %s: %w", name, err)
		}
	}
	for _, expected := range job.Checksums {
		rangeHash := crc32c.New()
		if _, err := io.CopyN(rangeHash, io.NewSectionReader(file, expected.Offset, expected.Size), expected.Size); err != nil {
			return fmt.Errorf("copy object %s of %d bytes from location %s: read %+v: %w", name, size, source, expected, err)
		}
		if rangeHash.Sum32() != expected.Checksum {
			return fmt.Errorf("copy object %s from location %s: checksum is %d: expected %+v", name, source, rangeHash.Sum32(), expected)
		}
	}
	err = targetEndpoint.retry(ctx, size, func(ctx context.Context, progress *transfer) error {
		start := time.Now()
		body := copyReader(func(offset int64, buffer []byte) error {
			waitForRate(ctx, start, offset, job.BytesPerSecond)
			_, err := file.ReadAt(buffer, offset)
			return err
		})
		return targetEndpoint.Backend.Put(markAsRepair(ctx), name, uploadBody{body, progress}, size, hash.Sum32())
	})
	if err != nil {
		return fmt.Errorf("copy object %s from location %s: %w", name, source, err)
	}
	return nil
}

// waitForRate sleeps until a transfer that began at start is due to have moved byteCount bytes. A rate of 0 is no limit.
func waitForRate(ctx context.Context, start time.Time, byteCount int64, bytesPerSecond float64) {
	if bytesPerSecond > 0 {
		retry.Sleep(ctx, time.Until(start.Add(time.Duration(float64(byteCount)/bytesPerSecond*float64(time.Second)))))
	}
}

// Repair copies an object until it has CopyCount copies, in two zones if possible, and returns their sorted locations.
// object.Locations lists the existing copies. Locations in excluded receive no copy. A copy that fails one of
// checksums is not a source: it would replace an intact copy that is only unreachable.
func (s *Store) Repair(ctx context.Context, object Object, checksums []RangeChecksum, excluded ...string) ([]string, error) {
	locations := slices.Clone(object.Locations)
	var errs []error
	ranked := s.rankEndpoints(object.Name, 0, nil)
	// The first pass over the endpoints adds only a second zone, and the second the missing copies.
	for index, target := range slices.Concat(ranked, ranked) {
		isNeeded := len(locations) < s.copyCount
		if index < len(ranked) {
			isNeeded = s.isSecondZone(target, locations)
		}
		if !isNeeded || slices.Contains(locations, target.Location) || slices.Contains(excluded, target.Location) {
			continue
		}
		excluded = append(slices.Clip(excluded), target.Location)
		for _, source := range object.Locations {
			err := s.copyObject(ctx, object.Name, source, target.Location, checksums)
			if err == nil {
				locations = append(locations, target.Location)
				break
			}
			errs = append(errs, err)
		}
	}
	if len(locations) < s.copyCount || len(locations) == len(object.Locations) && len(errs) > 0 {
		shortage := fmt.Errorf("repair object %s: has %d of %d copies, at %v", object.Name, len(locations), s.copyCount, locations)
		return nil, errors.Join(append([]error{shortage}, errs...)...)
	}
	slices.Sort(locations)
	return locations, nil
}
