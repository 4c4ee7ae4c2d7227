package backup

import (
	"context"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

// spaceCheckInterval is the time between two checks of the backups while the object store is full.
const spaceCheckInterval = 10 * time.Second

func (s *Service) isStoreFull() bool { return !s.Store.CanUploadWithout(s.Store.ListFullLocations()) }

// findSpaceHolders returns, while the object store is full, the names of the scheduled backups that keep the most bytes of replaced
// packs. Those were taken during the backlog of compaction. Earlier ones keep little, and are selected only once no other keeps more.
func (s *Service) findSpaceHolders(ctx context.Context, backups []recovery.Backup) (map[string]bool, error) {
	if !s.isStoreFull() {
		return nil, nil
	}
	records, err := s.Metastore.ListGarbage(ctx)
	if err != nil {
		return nil, err
	}
	return selectSpaceHolders(records, backups), nil
}

func selectSpaceHolders(records []metastore.GarbageRecord, backups []recovery.Backup) map[string]bool {
	manualPacks := metastore.ListBackupPacks(records, slices.DeleteFunc(slices.Clone(backups), func(b recovery.Backup) bool { return b.IsScheduled }))
	sizes := map[string]int64{}
	var maxSize int64
	for index, b := range backups {
		if !b.IsScheduled || !b.IsComplete {
			continue
		}
		for name, pack := range metastore.ListBackupPacks(records, backups[index:index+1]) {
			if _, isKeptAnyway := manualPacks[name]; !isKeptAnyway {
				sizes[b.Name] += pack.Size
			}
		}
		maxSize = max(maxSize, sizes[b.Name])
	}
	// A record of which no backup names an object is about to be deleted, and may free enough. Any other record stays, and
	// goes on listing its objects that are deleted.
	var pendingSize int64
	for _, record := range records {
		if !slices.ContainsFunc(record.Objects, func(pack packmeta.ReplacedObject) bool { return record.IsInBackup(pack, backups) }) {
			for _, pack := range record.Objects {
				pendingSize += pack.Size
			}
		}
	}
	if maxSize <= pendingSize {
		return nil
	}
	holders := map[string]bool{}
	for name, size := range sizes {
		if size > maxSize/2 {
			holders[name] = true
		}
	}
	return holders
}
