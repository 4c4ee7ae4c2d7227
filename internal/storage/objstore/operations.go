package objstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
)

const (
	// SlowPutDuration is the duration from which an upload checks that its copies still exist. The controller waits that long
	// after it has seen a store's start marker, so a faster upload to the previous disk has ended before the listings.
	SlowPutDuration  = time.Second
	copyCheckTimeout = time.Second
)

// Put stores data under name and returns the sorted locations that hold it durably. After an error,
// or on an endpoint that was too slow, a copy may exist that is not in the result.
func (s *Store) Put(ctx context.Context, name string, data []byte) ([]string, error) {
	return s.put(ctx, name, bytes.NewReader(data), int64(len(data)), crc32c.Checksum(data))
}

// PutFrom is Put for an object of up to 5 GiB that is not in memory, such as an *os.File.
func (s *Store) PutFrom(ctx context.Context, name string, body io.ReaderAt, size int64) ([]string, error) {
	hash := crc32c.New()
	if _, err := io.CopyN(hash, io.NewSectionReader(body, 0, size), size); err != nil {
		return nil, fmt.Errorf("compute checksum of the %d bytes of object %s: %w", size, name, err)
	}
	return s.put(ctx, name, body, size, hash.Sum32())
}

func (s *Store) put(ctx context.Context, name string, body io.ReaderAt, size int64, checksum uint32) ([]string, error) {
	operation := hedgedOperation{
		endpoints:     s.rankEndpoints(name, 0, nil),
		primaryCount:  len(s.endpoints),
		requiredCount: s.copyCount,
		size:          size,
		latency:       s.putLatency,
		attempt: func(ctx context.Context, e *endpoint, progress *transfer, _ bool) (func(), error) {
			return nil, e.Backend.Put(ctx, name, uploadBody{body, progress}, size, checksum)
		},
	}
	startTime := time.Now()
	locations, err := operation.run(ctx)
	if err != nil {
		return nil, fmt.Errorf("put %d copies of object %s: %w", s.copyCount, name, err)
	}
	if locations, err = s.addSecondZone(ctx, name, operation, locations); err != nil {
		return nil, err
	}
	if err := s.CheckZones(ctx, locations); err != nil {
		return nil, fmt.Errorf("put object %s: --object-endpoints differs from the catalogs': %w", name, err)
	}
	if len(locations) > 1 && time.Since(startTime) >= SlowPutDuration {
		if err := s.CheckCopiesExist(ctx, name, locations); err != nil {
			return nil, err
		}
	}
	return locations, nil
}

// CheckCopiesExist fails if a location has lost its copy while another was being uploaded. The listing that follows a store's
// restart finds no copy of such an object, and so does not repair it. A store that does not answer has that listing still ahead.
func (s *Store) CheckCopiesExist(ctx context.Context, name string, locations []string) error {
	ctx, cancel := context.WithTimeout(ctx, copyCheckTimeout)
	defer cancel()
	var group errgroup.Group
	for _, location := range locations {
		group.Go(func() error {
			if _, err := s.Stat(ctx, location, name); errors.Is(err, ErrNotFound) {
				return fmt.Errorf("put object %s: location %s has lost its copy during the upload", name, location)
			}
			return nil
		})
	}
	return group.Wait()
}

// ReadRange returns length bytes of the object from offset. See [Store.ReadInto].
func (s *Store) ReadRange(ctx context.Context, object Object, offset, length int64) ([]byte, error) {
	buffer := make([]byte, length)
	if err := s.ReadInto(ctx, object, offset, buffer); err != nil {
		return nil, err
	}
	return buffer, nil
}

// ReadInto fills buffer with the object's bytes from offset. It retries failures and hedges slow
// requests over the object's locations. It does not verify a checksum; the stored formats have their own.
func (s *Store) ReadInto(ctx context.Context, object Object, offset int64, buffer []byte) error {
	if len(buffer) == 0 {
		return nil
	}
	endpoints := s.rankEndpoints(object.Name, uint64(offset), object.Locations)
	primaryCount := 0
	for _, e := range endpoints {
		if slices.Contains(object.Locations, e.Location) {
			primaryCount++
		}
	}
	preferLessLoaded(endpoints[:primaryCount])
	if primaryCount == 0 {
		primaryCount = len(endpoints)
	}
	operation := hedgedOperation{
		endpoints:     endpoints,
		primaryCount:  primaryCount,
		requiredCount: 1,
		size:          int64(len(buffer)),
		latency:       s.getLatency,
		flow:          s.flow,
		attempt: func(ctx context.Context, e *endpoint, progress *transfer, isExclusive bool) (func(), error) {
			if isExclusive {
				return nil, e.readInto(ctx, object.Name, offset, buffer, progress)
			}
			private := make([]byte, len(buffer))
			return func() { copy(buffer, private) }, e.readInto(ctx, object.Name, offset, private, progress)
		},
	}
	if _, err := operation.run(ctx); err != nil {
		return fmt.Errorf("read %d bytes at offset %d of object %s: %w", len(buffer), offset, object.Name, err)
	}
	return nil
}

// ReadCopyInto is ReadInto from the copy at one location only, for a caller that verifies each copy
// or has found one corrupt.
func (s *Store) ReadCopyInto(ctx context.Context, location, name string, offset int64, buffer []byte) error {
	e, err := s.findEndpoint(location)
	if err != nil || len(buffer) == 0 {
		return err
	}
	err = e.retry(ctx, int64(len(buffer)), func(ctx context.Context, progress *transfer) error {
		return e.readInto(ctx, name, offset, buffer, progress)
	})
	if err != nil {
		return fmt.Errorf("read %d bytes at offset %d of object %s: %w", len(buffer), offset, name, err)
	}
	return nil
}

func (e *endpoint) readInto(ctx context.Context, name string, offset int64, buffer []byte, progress *transfer) error {
	progress.readObject = name
	e.readCount.Add(1)
	defer e.readCount.Add(-1)
	body, err := e.Backend.Get(ctx, name, offset, int64(len(buffer)))
	if e.traffic.reads.observe(err); err != nil {
		return err
	}
	_, err = io.ReadFull(downloadBody{body, progress}, buffer)
	_ = body.Close() // The bytes are complete or err is set; a close error adds nothing.
	return err
}

// Stat returns the size of the copy at location, or ErrNotFound.
func (s *Store) Stat(ctx context.Context, location, name string) (size int64, err error) {
	e, err := s.findEndpoint(location)
	if err != nil {
		return 0, err
	}
	err = e.retry(ctx, 0, func(ctx context.Context, _ *transfer) (err error) {
		size, err = e.Backend.Stat(ctx, name)
		return err
	})
	if err != nil {
		return 0, fmt.Errorf("stat object %s: %w", name, err)
	}
	return size, nil
}

// Delete removes the object from the given locations, or from every endpoint if there are none. A
// missing object is not an error. One endpoint's failure does not stop the deletion on the others.
func (s *Store) Delete(ctx context.Context, name string, locations ...string) error {
	if err := s.traffic.deletions.wait(ctx, MaintenanceFlow); err != nil { // Uploads count toward the same limit of the store.
		return err
	}
	if len(locations) == 0 {
		locations = s.Locations()
	}
	errs := make([]error, len(locations))
	var group sync.WaitGroup
	for i, location := range locations {
		group.Go(func() {
			e, err := s.findEndpoint(location)
			if err == nil {
				err = e.retry(ctx, 0, func(ctx context.Context, _ *transfer) error {
					err := e.Backend.Delete(ctx, name)
					e.traffic.deletions.observe(err)
					return err
				})
			}
			errs[i] = err
		})
	}
	group.Wait()
	if err := errors.Join(errs...); err != nil {
		return fmt.Errorf("delete object %s: %w", name, err)
	}
	return nil
}
