package coordinator

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/platform/shuffleshard"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tenant/cache"
)

const (
	// placementCacheBytes holds 65,000 files.
	placementCacheBytes = 16 << 20
	// A file below minPlacedFileBytes is always hashed.
	minPlacedFileBytes = 4 << 20
	// From maxPlacedFilesPerWorker on, hashing is even to about a quarter, so the files of such a query are not recorded.
	maxPlacedFilesPerWorker = 32
)

// placement is the worker of a file. It holds while the file hashes to hashedName, and workerName is available.
type placement struct{ hashedName, workerName string }

// placementCache balances a few large files over workers. Hashing ten files over three typically gives one worker five, and a scan
// waits for that one. So the first query that lists a file may move it to another worker, and later queries follow the record.
//
// Invariant: a placement affects only cost. Without its record, a moved file is read once more.
type placementCache struct {
	placements *cache.Cache[catalogclient.FileID, placement]
}

func newPlacementCache() placementCache {
	return placementCache{cache.New[catalogclient.FileID, placement](placementCacheBytes)}
}

// hashFile returns the index of a file's worker by rendezvous hashing.
func hashFile(file *catalogclient.File, workerNames []string) int {
	return shuffleshard.Pick(file.Object+"@"+strconv.FormatInt(file.Offset, 10), workerNames)
}

// placeFiles returns an index into workerNames for each of files that has a placement, and records one for the new large files.
func (c placementCache) placeFiles(owner *tenant.Tenant, files []catalogclient.File, workerNames []string) map[catalogclient.FileID]int {
	var large []*catalogclient.File
	for index := range files {
		if files[index].Size >= minPlacedFileBytes {
			large = append(large, &files[index])
		}
	}
	if len(large) == 0 || len(workerNames) < 2 {
		return nil
	}
	isBalanced := len(large) < maxPlacedFilesPerWorker*len(workerNames)
	workerIndexes, loads := map[catalogclient.FileID]int{}, make([]int64, len(workerNames))
	var added []*catalogclient.File
	for _, file := range large {
		recorded, exists := c.placements.Get(owner.Ref(), file.ID())
		if !exists {
			if isBalanced {
				added = append(added, file)
			}
			continue
		}
		index := hashFile(file, workerNames)
		if recordedIndex := slices.Index(workerNames, recorded.workerName); recordedIndex >= 0 && workerNames[index] == recorded.hashedName {
			index = recordedIndex
		}
		workerIndexes[file.ID()] = index
		loads[index] += file.Size
	}
	slices.SortStableFunc(added, func(a, b *catalogclient.File) int { return cmp.Compare(b.Size, a.Size) })
	for _, file := range added {
		hashedIndex := hashFile(file, workerNames)
		index := hashedIndex
		// A file stays where another coordinator would look for it, unless the move gains half of its size.
		if least := slices.Min(loads); loads[index] >= least+file.Size/2 {
			index = slices.Index(loads, least)
		}
		id := file.ID()
		id.Object = strings.Clone(id.Object) // The original refers to the whole listing.
		c.placements.Put(owner.Ref(), owner.Limits.Weight, id, placement{workerNames[hashedIndex], workerNames[index]}, 0)
		workerIndexes[id] = index
		loads[index] += file.Size
	}
	return workerIndexes
}
