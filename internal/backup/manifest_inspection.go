package backup

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	sealed "github.com/zorvane/zorvane/internal/metadata/manifest"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

const manifestReadConcurrency = 64

// unsealedManifest is a manifest and its entries.
type unsealedManifest struct {
	manifest packmeta.Entry
	entries  []packmeta.Entry
}

// findIncompleteManifests returns those of manifests that name a pack for which isListed is false. An unreadable one is a problem of found.
func (f Finisher) findIncompleteManifests(ctx context.Context, found *inspection, manifests []packmeta.Entry, isListed func(object string) bool) (incomplete []unsealedManifest, err error) {
	var mutex sync.Mutex // guards incomplete and failures
	var failures []error
	var group errgroup.Group
	group.SetLimit(manifestReadConcurrency)
	for _, candidate := range manifests {
		group.Go(func() error {
			entries, err := sealed.Read(ctx, f.Store, candidate)
			isIncomplete := slices.ContainsFunc(entries, func(entry packmeta.Entry) bool { return !isListed(entry.Object) })
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				failures = append(failures, err)
			} else if isIncomplete {
				incomplete = append(incomplete, unsealedManifest{candidate, entries})
			}
			return ctx.Err()
		})
	}
	if err = group.Wait(); len(failures) > 0 {
		found.addProblem("%d manifests that the restored metadata names are unreadable: %v", len(failures), failures[0])
	}
	return incomplete, err
}
