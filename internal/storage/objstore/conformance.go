package objstore

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/platform/retry"
)

// ProbePrefix starts the names of the short-lived objects with which a client tests an endpoint.
const ProbePrefix = "probes/"

const probeContents = "Zorvane tests the object store with this object. It can be deleted."

// siblingCheckTimeout is short, because an endpoint that is down must not stop the uploads to the others.
const siblingCheckTimeout = 2 * time.Second

// ErrForeignEndpoint reports that the cluster would not find what this node uploads to an endpoint.
var ErrForeignEndpoint = fmt.Errorf("%w: the object store flags differ from the catalogs'", errRejected)

// checkedBackend tests what the cluster assumes of an S3 endpoint.
//
// Invariant: Put sends nothing until the endpoint has refused a corrupt upload and confirmProbe has succeeded. It then sends the
// checksum by which the upload was refused.
type checkedBackend struct {
	*s3Backend
	// unchecked retries the requests of the test.
	unchecked *Store
	// settings names the flags that select the endpoint.
	settings string
	// algorithm is nil until the test has passed.
	algorithm    atomic.Pointer[digestAlgorithm]
	running      singleflight.Group
	confirmProbe func(ctx context.Context, location, name string) error
	isExcluded   atomic.Bool
	// siblings are the backends of all endpoints of the store. hasStoredProbe is set before checkSiblings reads theirs, so of two
	// names for one store, at least one is refused.
	siblings       []*checkedBackend
	hasStoredProbe atomic.Bool
}

func newCheckedBackend(location string, config S3Config, settings string) *checkedBackend {
	backend := newS3Backend(config)
	return &checkedBackend{s3Backend: backend, unchecked: NewStore([]Endpoint{{Location: location, Backend: backend}}, 1), settings: settings}
}

func (b *checkedBackend) Put(ctx context.Context, name string, body io.ReaderAt, size int64, checksum uint32) error {
	if b.isExcluded.Load() {
		return ErrForeignEndpoint
	}
	if err := b.checkWrites(ctx); err != nil {
		return err
	}
	expected, err := (*b.algorithm.Load())(body, size, checksum)
	if err != nil {
		return err
	}
	return b.putWithDigest(ctx, name, body, size, expected)
}

// checkWrites runs the test unless it has passed. The test outlives ctx, since a hedge cancels the Put that started it.
func (b *checkedBackend) checkWrites(ctx context.Context) error {
	if b.algorithm.Load() != nil {
		return nil
	}
	select {
	case result := <-b.running.DoChan("", func() (any, error) { return nil, b.testWithConfirmation(context.WithoutCancel(ctx)) }):
		return b.addSettings(result.Err)
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (b *checkedBackend) checkReads(ctx context.Context) error {
	_, err := b.unchecked.ListNames(ctx, b.unchecked.endpoints[0].Location, ProbePrefix)
	return b.addSettings(err)
}

func (b *checkedBackend) addSettings(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("test the object store of %s: %w", b.settings, err)
}

// testWithConfirmation repeats a test that fails permanently. A store that is emptied during the test fails it once, and a wrong setting always.
func (b *checkedBackend) testWithConfirmation(ctx context.Context) error {
	if err := b.testOperations(ctx); !isPermanent(err) {
		return err
	}
	return b.testOperations(ctx)
}

// testOperations takes an object through every operation of [Backend]. It prefers CRC32C, which the caller of Put has computed anyway.
func (b *checkedBackend) testOperations(ctx context.Context) (err error) {
	for _, algorithm := range []digestAlgorithm{formatCRC32C, computeMD5} {
		name := ProbePrefix + rand.Text()
		if err = b.testUploads(ctx, name, algorithm); isPermanent(err) {
			continue
		} else if err != nil {
			return err
		}
		if err = errors.Join(b.testReads(ctx, b.unchecked.endpoints[0].Location, name), b.unchecked.Delete(ctx, name)); err == nil {
			b.algorithm.Store(&algorithm)
		}
		return err
	}
	return err
}

// testUploads stores probeContents under name, and then tries to overwrite it with a body that does not match its digest.
func (b *checkedBackend) testUploads(ctx context.Context, name string, algorithm digestAlgorithm) error {
	contents, size, e := []byte(probeContents), int64(len(probeContents)), b.unchecked.endpoints[0]
	expected, err := algorithm(bytes.NewReader(contents), size, crc32c.Checksum(contents))
	if err != nil {
		return err
	}
	err = e.retry(ctx, size, func(ctx context.Context, _ *transfer) error {
		return b.putWithDigest(ctx, name, bytes.NewReader(contents), size, expected)
	})
	if err != nil {
		return err
	}
	isAccepted := false
	err = e.retry(ctx, size, func(ctx context.Context, _ *transfer) error {
		err := b.putWithDigest(ctx, name, bytes.NewReader(bytes.ToUpper(contents)), size, expected)
		if isAccepted = err == nil; errors.Is(err, errDigestMismatch) || errors.Is(err, errRejected) {
			return nil
		}
		return err
	})
	if isAccepted {
		err = fmt.Errorf("%w: PutObject accepts a corrupt body: it must verify x-amz-checksum-crc32c or Content-MD5", errNotS3)
	}
	if err != nil {
		_ = b.unchecked.Delete(ctx, name) // The first error is the cause.
	}
	return err
}

func (b *checkedBackend) testReads(ctx context.Context, location, name string) error {
	const offset, length = 3, 20
	buffer := make([]byte, length)
	if err := b.unchecked.ReadCopyInto(ctx, location, name, offset, buffer); err != nil {
		return fmt.Errorf("ranged GetObject of an acknowledged object: %w", err)
	}
	if expected := probeContents[offset:][:length]; string(buffer) != expected {
		return fmt.Errorf("%w: ranged GetObject returned %q, expected %q", errNotS3, buffer, expected)
	}
	if size, err := b.unchecked.Stat(ctx, location, name); err != nil {
		return fmt.Errorf("HeadObject of an acknowledged object: %w", err)
	} else if size != int64(len(probeContents)) {
		return fmt.Errorf("%w: HeadObject returned the size %d, expected %d", errNotS3, size, len(probeContents))
	}
	names, err := b.unchecked.ListNames(ctx, location, name)
	if err == nil && !slices.Contains(names, name) {
		return fmt.Errorf("%w: ListObjectsV2 omits the acknowledged object %s", errNotS3, name)
	}
	if err == nil {
		err = b.checkSiblings(ctx, location, name)
	}
	if err != nil || b.confirmProbe == nil {
		return err
	}
	return b.confirmProbe(ctx, location, name)
}

// checkSiblings fails if another endpoint has the probe name, which was uploaded only to location.
func (b *checkedBackend) checkSiblings(ctx context.Context, location, name string) error {
	b.hasStoredProbe.Store(true)
	ctx, cancel := context.WithTimeout(ctx, siblingCheckTimeout)
	defer cancel()
	var group errgroup.Group
	for _, sibling := range b.siblings {
		if sibling == b || !sibling.hasStoredProbe.Load() {
			continue
		}
		group.Go(func() error {
			other := sibling.unchecked.endpoints[0].Location
			if _, err := sibling.unchecked.Stat(ctx, other, name); err == nil {
				return fmt.Errorf("%w: endpoints %q and %q are one store, which would hold both copies of an object", errRejected, location, other)
			}
			return nil
		})
	}
	return group.Wait()
}

// RestrictUploads makes a store from [Flags.Open] upload only to locations. It replaces the previous restriction.
func (s *Store) RestrictUploads(locations []string) {
	for _, e := range s.endpoints {
		if backend, isS3 := e.Backend.(*checkedBackend); isS3 {
			backend.isExcluded.Store(!slices.Contains(locations, e.Location))
		}
	}
}

// CheckEndpoints tests each endpoint of a store from [Flags.Open]: only its listing if isReadOnly. It returns the first
// failure that a retry cannot fix, and waits for unreachable endpoints until ctx ends.
func (s *Store) CheckEndpoints(ctx context.Context, isReadOnly bool) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, e := range s.endpoints {
		backend, isS3 := e.Backend.(*checkedBackend)
		if !isS3 {
			continue
		}
		check := backend.checkWrites
		if isReadOnly {
			check = backend.checkReads
		}
		group.Go(func() error {
			for backoff := (retry.Backoff{}); ; {
				if err := check(ctx); err == nil || isPermanent(err) {
					return err
				}
				if !backoff.Wait(ctx) {
					return nil
				}
			}
		})
	}
	return group.Wait()
}
