package verify

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// checkBackupPacks checks the copies of the replaced packs that a backup may name.
func (v *verifier) checkBackupPacks(ctx context.Context) (problems []Problem, err error) {
	records, err := v.client.ListGarbage(ctx)
	if err != nil {
		return nil, err
	}
	backups, err := v.client.Recovery.ListBackups(ctx)
	if err != nil {
		return nil, err
	}
	packs := metastore.ListBackupPacks(records, backups)
	locationsByObject, unlisted := v.locateCopies(ctx, packs)
	var mutex sync.Mutex // guards problems
	var group errgroup.Group
	group.SetLimit(concurrency)
	for object, pack := range packs {
		group.Go(func() error {
			found, err := v.checkBackupPack(ctx, pack, locationsByObject[object], unlisted)
			mutex.Lock()
			defer mutex.Unlock()
			problems = append(problems, found...)
			return err
		})
	}
	if err := group.Wait(); err != nil || len(problems) == 0 {
		return nil, err
	}
	// A backup may have been pruned since, and a restore can bring back the record of one that was pruned before.
	if backups, err = v.client.Recovery.ListBackups(ctx); err != nil {
		return nil, err
	}
	if v.ListStoredBackups != nil {
		if names, err := v.ListStoredBackups(ctx, v.objects); err == nil {
			backups = slices.DeleteFunc(backups, func(b recovery.Backup) bool { return !slices.Contains(names, b.Name) })
		}
	}
	packs = metastore.ListBackupPacks(records, backups)
	return slices.DeleteFunc(problems, func(problem Problem) bool { return packs[problem.Object].Object == "" }), nil
}

// checkBackupPack checks the copies of pack at locations. unlisted has the locations that may hold others.
func (v *verifier) checkBackupPack(ctx context.Context, pack packmeta.ReplacedObject, locations, unlisted []string) (problems []Problem, err error) {
	if pack.Size > 0 {
		// The whole object is checked as one file, which cannot be decoded.
		entry := packmeta.Entry{Pack: &packmeta.Pack{
			Object: pack.Object, Locations: locations, Size: pack.Size, Segments: []packmeta.Segment{{Size: pack.Size, Checksum: pack.Checksum}},
		}}
		depth := v.Depth
		if depth == DepthDecode {
			depth = DepthChecksum
		}
		for _, location := range locations {
			if kind, err := v.checkCopy(ctx, entry, location, depth); err != nil {
				problems = append(problems, Problem{Kind: kind, Object: pack.Object, Location: location, Detail: "a pack that only a backup names: " + err.Error()})
			}
		}
		if len(problems) > 0 && v.DeleteCorruptCopies {
			err = v.removeDamagedCopies(ctx, entry, problems)
		}
	}
	if len(locations) >= v.objects.CopyCount() {
		return problems, err
	}
	problem := Problem{Kind: KindUnderReplicated, Object: pack.Object, Detail: fmt.Sprintf("a pack that only a backup names has %d copies: expected %d", len(locations), v.objects.CopyCount())}
	if len(unlisted) > 0 {
		problem.Kind, problem.Detail = KindUnreadable, fmt.Sprintf("%s; the locations %q cannot be listed", problem.Detail, unlisted)
	} else if len(locations) == 0 {
		problem.Kind = KindMissing
	}
	return append(problems, problem), err
}

// locateCopies returns the locations of each of packs, and the locations whose listing failed. It lists every location, because
// a repair does not update the locations in a garbage record.
func (v *verifier) locateCopies(ctx context.Context, packs map[string]packmeta.ReplacedObject) (locationsByObject map[string][]string, unlisted []string) {
	if len(packs) == 0 {
		return nil, nil
	}
	locationsByObject = make(map[string][]string, len(packs))
	for _, location := range v.objects.Locations() {
		if err := v.objects.ListInParallel(ctx, location, packmeta.PackObjectPrefix, 0, func(info objstore.Info) error {
			if _, isNamed := packs[info.Name]; isNamed {
				locationsByObject[info.Name] = append(locationsByObject[info.Name], location)
			}
			return nil
		}); err != nil {
			unlisted = append(unlisted, location)
		}
	}
	return locationsByObject, unlisted
}
