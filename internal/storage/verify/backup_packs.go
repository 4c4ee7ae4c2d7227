package verify

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// checkBackupPacks counts the copies of the replaced packs that a backup may name. Their checksums were deleted with their entries.
func (v *verifier) checkBackupPacks(ctx context.Context) (problems []Problem, err error) {
	records, err := v.client.ListGarbage(ctx)
	if err != nil {
		return nil, err
	}
	backups, err := v.client.ListBackups(ctx)
	if err != nil {
		return nil, err
	}
	copyCounts, unlisted := v.findUnderReplicatedPacks(ctx, metastore.ListBackupPacks(records, backups))
	if len(copyCounts) == 0 {
		return nil, nil
	}
	// A backup may have been pruned since, and a restore can bring back the record of one that was pruned before.
	if backups, err = v.client.ListBackups(ctx); err != nil {
		return nil, err
	}
	if v.ListStoredBackups != nil {
		if names, err := v.ListStoredBackups(ctx, v.objects); err == nil {
			backups = slices.DeleteFunc(backups, func(b metastore.Backup) bool { return !slices.Contains(names, b.Name) })
		}
	}
	for _, object := range metastore.ListBackupPacks(records, backups) {
		count, isUnderReplicated := copyCounts[object]
		if !isUnderReplicated {
			continue
		}
		problem := Problem{Kind: KindUnderReplicated, Object: object, Detail: fmt.Sprintf("a pack that only a backup names has %d copies: expected %d", count, v.objects.CopyCount())}
		if len(unlisted) > 0 {
			problem.Kind, problem.Detail = KindUnreadable, fmt.Sprintf("%s; the locations %q cannot be listed", problem.Detail, unlisted)
		} else if count == 0 {
			problem.Kind = KindMissing
		}
		problems = append(problems, problem)
	}
	return problems, nil
}

// findUnderReplicatedPacks returns the copy count of each of objects that has too few, and the locations whose listing failed.
// It lists every location, because a repair does not update the locations in a garbage record.
func (v *verifier) findUnderReplicatedPacks(ctx context.Context, objects []string) (copyCounts map[string]int, unlisted []string) {
	if len(objects) == 0 {
		return nil, nil
	}
	copyCounts = make(map[string]int, len(objects))
	for _, object := range objects {
		copyCounts[object] = 0
	}
	for _, location := range v.objects.Locations() {
		if err := v.objects.List(ctx, location, metastore.PackObjectPrefix, func(info objstore.Info) error {
			if _, isCounted := copyCounts[info.Name]; isCounted {
				copyCounts[info.Name]++
			}
			return nil
		}); err != nil {
			unlisted = append(unlisted, location)
		}
	}
	maps.DeleteFunc(copyCounts, func(_ string, count int) bool { return count >= v.objects.CopyCount() })
	return copyCounts, unlisted
}
