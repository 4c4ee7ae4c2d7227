package manifest

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

const (
	// readConcurrency reads the 30,000 manifests of 400 days at full size in 15 s, at 30 ms a request.
	readConcurrency = 64
	// maxFailureCount ends [ReadSnapshot] early while the bucket is unavailable.
	maxFailureCount = 64
)

// Store gives access to objects. [objstore.Store] implements it.
type Store interface {
	WaitForReadShare(ctx context.Context, flow objstore.Flow) (*objstore.Store, error)
}

// ReadVerifiedRange returns size bytes of pack at offset, from any copy in which they have checksum.
func ReadVerifiedRange(ctx context.Context, objects Store, flow objstore.Flow, pack *packmeta.Pack, offset, size int64, checksum uint32) ([]byte, error) {
	object, data := objstore.Object{Name: pack.Object, Locations: pack.Locations}, make([]byte, size)
	store, err := objects.WaitForReadShare(ctx, flow)
	if err == nil {
		err = store.ReadInto(ctx, object, offset, data) // Unlike ReadIntactCopy, it is hedged.
	}
	if err == nil && crc32c.Checksum(data) != checksum {
		if err = store.ReadIntactCopy(ctx, object, offset, data, checksum); err != nil {
			err = fmt.Errorf("%w: %w", ErrCorrupt, err)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("read %s %s: %w", pack.Tier, pack.Object, err)
	}
	return data, nil
}

// ReadSection returns the argument of [DecodeSection].
func ReadSection(ctx context.Context, store Store, flow objstore.Flow, manifest *packmeta.Pack, item int) ([]byte, error) {
	section := &manifest.Segments[item]
	return ReadVerifiedRange(ctx, store, flow, manifest, section.Offset, section.Size, section.Checksum)
}

// Read returns the result of [Decode].
func Read(ctx context.Context, store Store, manifest packmeta.Entry) ([]packmeta.Entry, error) {
	data, err := ReadVerifiedRange(ctx, store, objstore.MaintenanceFlow, manifest.Pack, 0, manifest.Size, manifest.ConvertToReplaced().Checksum)
	if err != nil {
		return nil, err
	}
	return Decode(manifest, data)
}

// IsDamaged reports whether err is about one lost or corrupt object, and so says nothing about the reads of others.
func IsDamaged(err error) bool {
	return errors.Is(err, ErrCorrupt) || errors.Is(err, objstore.ErrNotFound) || errors.Is(err, objstore.ErrInvalidRange)
}

// Index is a copy of the metastore's entries. catalog.Replica implements it.
type Index interface {
	// Sync waits until the copy has every transaction that was committed before the call.
	Sync(ctx context.Context) error
	GetEntry(object string) (packmeta.Entry, bool)
	CloneEntries() *packmeta.EntrySet
}

var errNotRead = errors.New("it was not read, because too many other manifests are unreadable")

// ReadSnapshot returns the entries of index at a linearizable snapshot. It passes the contents of each of their manifests to visit,
// unless isKnown reports it, or else returns the reason in failures. visit runs concurrently, and may also get earlier manifests.
func ReadSnapshot(ctx context.Context, index Index, store Store, isKnown func(object string) bool, visit func(object string, entries []packmeta.Entry),
) (snapshot *packmeta.EntrySet, failures map[string]error, err error) {
	if err := index.Sync(ctx); err != nil {
		return nil, nil, err
	}
	for isOutdated := true; isOutdated; {
		snapshot, isOutdated = index.CloneEntries(), false
		var unknown []packmeta.Entry
		for object, manifest := range snapshot.ByTier[packmeta.TierManifest] {
			if !isKnown(object) {
				unknown = append(unknown, manifest)
			}
		}
		if failures = readManifests(ctx, store, unknown, visit); len(failures) == 0 {
			break
		}
		// A manifest may have been replaced and collected since the snapshot.
		if err := index.Sync(ctx); err != nil {
			return nil, nil, err
		}
		for object := range failures {
			_, exists := index.GetEntry(object)
			isOutdated = isOutdated || !exists
		}
	}
	return snapshot, failures, ctx.Err()
}

func readManifests(ctx context.Context, store Store, manifests []packmeta.Entry, visit func(object string, entries []packmeta.Entry)) map[string]error {
	failures := map[string]error{}
	transientCount := 0
	var mutex sync.Mutex // guards failures and transientCount
	var group errgroup.Group
	group.SetLimit(readConcurrency)
	for _, manifest := range manifests {
		group.Go(func() error {
			mutex.Lock()
			isAbandoned := transientCount >= maxFailureCount
			mutex.Unlock()
			var entries []packmeta.Entry
			err := errNotRead
			if !isAbandoned {
				entries, err = Read(ctx, store, manifest)
			}
			if err == nil {
				visit(manifest.Object, entries)
				return nil
			}
			mutex.Lock()
			defer mutex.Unlock()
			if failures[manifest.Object] = err; !IsDamaged(err) {
				transientCount++
			}
			return nil
		})
	}
	_ = group.Wait() // No call returns an error.
	return failures
}
