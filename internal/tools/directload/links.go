package directload

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

// LinkObjects creates the missing objects of packs in the bucket of the object store storeName. Each becomes a hard link to the
// object of another pack with the same contents.
func LinkObjects(packs []*packmeta.Pack, storeName, bucketDirectory string) error {
	type contents struct{ size, checksum int64 }
	originalPaths, missingPaths := map[contents]string{}, map[string]contents{}
	for _, pack := range packs {
		if len(pack.Segments) != 1 || !slices.Contains(pack.Locations, storeName) {
			continue
		}
		key, path := contents{pack.Size, int64(pack.Segments[0].Checksum)}, filepath.Join(bucketDirectory, pack.Object)
		if _, err := os.Stat(path); err == nil {
			originalPaths[key] = path
		} else {
			missingPaths[path] = key
		}
	}
	for path, key := range missingPaths {
		if err := os.MkdirAll(filepath.Dir(path), 0o750); err != nil {
			return err
		}
		if err := os.Link(originalPaths[key], path); err != nil {
			return fmt.Errorf("link an object of %d bytes on %s: %w", key.size, storeName, err)
		}
	}
	return nil
}
