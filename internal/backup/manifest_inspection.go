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

// visitManifests reads manifests concurrently, and passes each result to visit. The calls of visit are serialized.
func (f Finisher) visitManifests(ctx context.Context, manifests []packmeta.Entry, visit func(unsealedManifest, error)) error {
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(manifestReadConcurrency)
	for _, candidate := range manifests {
		group.Go(func() error {
			entries, err := sealed.Read(ctx, f.Store, candidate)
			mutex.Lock()
			defer mutex.Unlock()
			visit(unsealedManifest{candidate, entries}, err)
			return ctx.Err()
		})
	}
	return group.Wait()
}

// findIncompleteManifests returns those of manifests that name a pack for which isListed is false. An unreadable one is a problem of found.
func (f Finisher) findIncompleteManifests(ctx context.Context, found *inspection, manifests []packmeta.Entry, isListed func(object string) bool,
) (incomplete []unsealedManifest, err error) {
	var failures []error
	err = f.visitManifests(ctx, manifests, func(unsealed unsealedManifest, err error) {
		if err != nil {
			failures = append(failures, err)
		} else if slices.ContainsFunc(unsealed.entries, func(entry packmeta.Entry) bool { return !isListed(entry.Object) }) {
			incomplete = append(incomplete, unsealed)
		}
	})
	if len(failures) > 0 {
		found.addProblem("%d manifests that the restored metadata names are unreadable: %v", len(failures), failures[0])
	}
	return incomplete, err
}

// unsealAffectedManifests moves the entries of the incomplete and the collected manifests to the restored store.
func (f Finisher) unsealAffectedManifests(ctx context.Context, found *inspection) error {
	recovered := recoverManifests(found.collectedManifests, found.salvage, found.revision)
	var recoveredCount, sealedCount int
	for _, unsealed := range recovered {
		recoveredCount, sealedCount = recoveredCount+len(unsealed.entries), sealedCount+unsealed.manifest.Manifest.PackCount
	}
	if len(recovered) > 0 {
		found.addProblem("%d of the missing packs were manifests of %d other packs, of which %d were found again", len(recovered), sealedCount, recoveredCount)
	}
	for _, unsealed := range slices.Concat(found.incompleteManifests, recovered) {
		if err := f.Metastore.Recovery.UnsealRestoredEntries(ctx, unsealed.manifest, unsealed.entries); err != nil {
			return err
		}
	}
	return nil
}
