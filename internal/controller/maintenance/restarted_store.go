package maintenance

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

const (
	// sampleCount is the number of ranges that are compared after a store's start. They find a disk of which 2% is corrupt 99 times in 100.
	sampleCount       = 256
	sampleSize        = 64 << 10
	sampleConcurrency = 16
)

// checkRestartedStore reports whether the copies at location, which has a start marker, count as intact. A disk can return with the sizes of
// its files and other contents. So a sample is compared with the other copies, and one difference has every object of location scrubbed.
func (r *Reconciler) checkRestartedStore(ctx context.Context, location string, references ReferenceSet) (isIntact bool, err error) {
	listEntries := func(yield func(packmeta.Entry) bool) {
		for entry := range references.Entries(packmeta.TierWriter, packmeta.TierFinal) {
			if len(entry.Locations) > 1 && slices.Contains(entry.Locations, location) && !yield(entry) {
				return
			}
		}
	}
	if _, isCorrupt := r.unscrubbed[location]; !isCorrupt {
		var sample []packmeta.Entry
		seenCount := 0
		for entry := range listEntries {
			if seenCount++; len(sample) < sampleCount {
				sample = append(sample, entry)
			} else if index := rand.N(seenCount); index < sampleCount {
				sample[index] = entry
			}
		}
		if hasDifference, err := r.compareSamples(ctx, location, sample); err != nil || !hasDifference {
			return err == nil, err
		}
		r.Logger.Error("a restarted object store has corrupt copies, or its peers do; all of its objects are scrubbed before it is ready", "location", location)
		r.needsBackupScrub.Store(true)
		for entry := range listEntries {
			r.unscrubbed[location] = append(r.unscrubbed[location], entry.Object)
		}
	}
	if r.unscrubbed[location], err = r.scrubUntilDeadline(ctx, r.unscrubbed[location], references); len(r.unscrubbed[location]) > 0 {
		return false, err
	} else if r.needsBackupScrub.Load() { // The next inventory scrubs the objects without an entry.
		return false, nil
	}
	delete(r.unscrubbed, location)
	return true, nil
}

// compareSamples reports whether a random range of one of entries differs between location and another copy. The inventory finds the
// copies that are missing, truncated or unreachable.
func (r *Reconciler) compareSamples(ctx context.Context, location string, entries []packmeta.Entry) (bool, error) {
	var hasDifference atomic.Bool
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(sampleConcurrency)
	for _, entry := range entries {
		group.Go(func() error {
			size := min(entry.Size, sampleSize)
			own, other, offset := make([]byte, size), make([]byte, size), rand.N(entry.Size-size+1)
			err := r.Objects.ReadCopyInto(ctx, location, entry.Object, offset, own)
			if err == nil {
				err = r.Objects.WithoutLocation(location).ReadInto(ctx, objstore.Object{Name: entry.Object, Locations: entry.Locations}, offset, other)
			}
			if errors.Is(err, objstore.ErrNotFound) || errors.Is(err, objstore.ErrInvalidRange) {
				return nil
			} else if err != nil || !bytes.Equal(own, other) { // A read error may be a failing disk.
				hasDifference.Store(true)
			}
			return ctx.Err()
		})
	}
	err := group.Wait()
	return hasDifference.Load(), err
}

// scrubUntilDeadline scrubs objects for at most maxRepairDuration, and returns those that are left or have failed.
func (r *Reconciler) scrubUntilDeadline(ctx context.Context, objects []string, references ReferenceSet) (remaining []string, err error) {
	deadline := time.Now().Add(maxRepairDuration)
	isDone := make([]bool, len(objects))
	var group errgroup.Group
	group.SetLimit(sampleConcurrency)
	for index := 0; index < len(objects) && ctx.Err() == nil && time.Now().Before(deadline); index++ {
		group.Go(func() error {
			entry, exists := references.GetEntry(objects[index])
			if isDone[index] = !exists; !exists {
				return nil
			}
			corrupt, err := r.Objects.Scrub(ctx, objstore.Object{Name: entry.Object, Locations: entry.Locations}, entry.Size, entry.ListChecksums())
			r.logCorruptCopies(entry.Object, corrupt, err)
			if isDone[index] = err == nil || len(corrupt) == len(entry.Locations); isDone[index] { // Waiting cannot repair the latter.
				return nil
			}
			return err
		})
	}
	err = group.Wait()
	for index, object := range objects {
		if !isDone[index] {
			remaining = append(remaining, object)
		}
	}
	return remaining, err
}
