package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// ErrSeveralClusters reports that the newest backup may belong to another cluster than the bucket's events.
var ErrSeveralClusters = errors.New("several clusters have used the bucket")

// CheckNewestBackup returns ErrSeveralClusters if the bucket has the marker of another cluster than that of the last of names, which is
// the result of [List]. Either may be the one to restore, so the error names the newest backup of each. readStorageID returns the cluster of
// a backup, or "" if that is unknown.
func CheckNewestBackup(ctx context.Context, store *objstore.Store, names []string, readStorageID func(name string) string) error {
	markers, err := listObjectNames(ctx, store, metaapi.OwnerPrefix)
	if err != nil {
		return fmt.Errorf("list the markers of the bucket's owner: %w", err)
	}
	newest := names[len(names)-1]
	newestID := readStorageID(newest)
	markers = slices.DeleteFunc(markers, func(marker string) bool { return marker == metaapi.OwnerPrefix+newestID })
	if len(markers) == 0 {
		return nil
	}
	var choices []string
	for index := len(names) - 2; index >= 0 && len(markers) > 0; index-- {
		storageID := readStorageID(names[index])
		if position := slices.Index(markers, metaapi.OwnerPrefix+storageID); position >= 0 {
			choices = append(choices, fmt.Sprintf("--backup %s for cluster %s, whose marker the bucket has", names[index], storageID))
			markers = slices.Delete(markers, position, position+1)
		}
	}
	choices = append(choices, fmt.Sprintf("--backup %s for cluster %s, which has the newest backup and may have been bootstrapped by mistake", newest, newestID))
	for _, marker := range markers {
		choices = append(choices, fmt.Sprintf("no readable backup belongs to the marker %s", marker))
	}
	return fmt.Errorf("%w; repeat the command with one of these:\n%s", ErrSeveralClusters, strings.Join(choices, "\n"))
}
