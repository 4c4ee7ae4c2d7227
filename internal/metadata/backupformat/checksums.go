package backupformat

import (
	"context"
	"errors"
	"maps"
	"strings"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// ObjectChecksums has the checksums of objects by name.
type ObjectChecksums = map[string][]objstore.RangeChecksum

// ReadChecksums returns what a repair must check before it copies the objects of sizes, which are under [objstore.BackupPrefix] and have
// those sizes. A marker has no checksum. The result omits the objects of a backup that is incomplete or corrupt, since a copy of one could
// replace an intact copy. The next backup is their repair.
func ReadChecksums(ctx context.Context, store *objstore.Store, sizes map[string]int64) (ObjectChecksums, error) {
	checksums, isRead := ObjectChecksums{}, map[string]bool{}
	for object, size := range sizes {
		directory, file, _ := strings.Cut(strings.TrimPrefix(object, objstore.BackupPrefix), "/")
		switch {
		case strings.HasPrefix(object, LogPrefix):
			checksums[object] = []objstore.RangeChecksum{{Size: size, Checksum: crc32c.Residue}} // It ends with its own checksum.
		case "/"+file != ManifestSuffix && !strings.HasPrefix(file, partPrefix):
			checksums[object] = nil
		case !isRead[directory]:
			isRead[directory] = true
			_, verified, err := FindIntactSnapshot(ctx, store, directory)
			if err != nil && !errors.Is(err, errCorruptBackup) && !errors.Is(err, objstore.ErrNotFound) && !errors.Is(err, objstore.ErrInvalidRange) {
				return nil, err
			}
			maps.Copy(checksums, verified)
		}
	}
	return checksums, nil
}
