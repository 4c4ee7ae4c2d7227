package controller

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// listBackupPacks returns the replaced packs that a backup may name.
func (t *term) listBackupPacks(ctx context.Context) (map[string]metastore.ReplacedObject, error) {
	backups, err := t.Store.ListBackups(ctx)
	if err != nil || len(backups) == 0 {
		return nil, err
	}
	records, err := t.Store.ListGarbage(ctx)
	return metastore.ListBackupPacks(records, backups), err
}

// scrubBackupPack is scrubObject for a pack that only a backup names. It asks every location for a copy, because a repair does
// not update a garbage record. Damage is not a problem in the status, since it may be confined to files that no backup needs.
func (t *term) scrubBackupPack(ctx context.Context, pack metastore.ReplacedObject) error {
	locations := t.Objects.Locations()
	errs := make([]error, len(locations))
	var group sync.WaitGroup
	for index, location := range locations {
		group.Go(func() { _, errs[index] = t.Objects.Stat(ctx, location, pack.Object) })
	}
	group.Wait()
	object := objstore.Object{Name: pack.Object}
	for index, location := range locations {
		if errs[index] == nil || slices.Contains(pack.Locations, location) && !errors.Is(errs[index], objstore.ErrNotFound) {
			object.Locations = append(object.Locations, location)
		}
	}
	corrupt, err := t.Objects.Scrub(ctx, object, pack.Size, pack.ListChecksums())
	t.logCorruptCopies(pack.Object, corrupt, err)
	return err
}
