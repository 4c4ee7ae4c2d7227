package maintenance

import (
	"context"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

// listBackupPacks returns the replaced packs that a backup may name.
func listBackupPacks(ctx context.Context, store Store) (map[string]packmeta.ReplacedObject, error) {
	backups, err := store.ListBackups(ctx)
	if err != nil || len(backups) == 0 {
		return nil, err
	}
	records, err := store.ListGarbage(ctx)
	return metastore.ListBackupPacks(records, backups), err
}
