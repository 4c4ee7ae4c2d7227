package manifest

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"unsafe"

	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

// ObjectLoader builds the [ObjectSet] of the current snapshot. It reads each manifest once. It is safe for concurrent use.
type ObjectLoader struct {
	index Index
	store Store
	// semaphore serializes loads. Unlike a mutex, it can be abandoned when a context ends.
	semaphore chan struct{}

	mutex sync.Mutex // guards the fields below while a load reads manifests, and all writes of unsorted and runs
	// numbers identifies the manifests whose objects are in runs or unsorted. No number is used twice.
	numbers    map[string]uint32
	nextNumber uint32
	// unsorted is allocated once for the expectedCount objects of the manifests that a load reads. Growing it would double the memory.
	unsorted      []sealedObject
	expectedCount int
	// runs are immutable, because object sets share them. Each has over twice the length of the next.
	runs            [][]sealedObject
	locationLists   [][]string
	locationIndexes map[string]uint32
}

// NewObjectLoader returns a loader that has read no manifest.
func NewObjectLoader(index Index, store Store) *ObjectLoader {
	return &ObjectLoader{index: index, store: store, semaphore: make(chan struct{}, 1), numbers: map[string]uint32{}, locationIndexes: map[string]uint32{}}
}

// LoadObjects returns a set that reflects every transaction that was committed before the call. An unreadable manifest is an error of
// [ObjectSet.CheckComplete].
func (l *ObjectLoader) LoadObjects(ctx context.Context) (*ObjectSet, error) {
	select {
	case l.semaphore <- struct{}{}:
		defer func() { <-l.semaphore }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	entries, failures, err := ReadSnapshot(ctx, l.index, l.store, func(object string) bool {
		if _, isKnown := l.numbers[object]; isKnown {
			return true
		} else if manifest, exists := l.index.GetEntry(object); exists {
			l.expectedCount += manifest.Manifest.PackCount
		}
		return false
	}, l.addManifest)
	if err != nil {
		return nil, err
	}
	manifests, objectCount := entries.ByTier[packmeta.TierManifest], 0
	maps.DeleteFunc(l.numbers, func(object string, _ uint32) bool { return manifests[object].Pack == nil })
	set := &ObjectSet{entries: entries, manifests: make(map[uint32]string, len(l.numbers)), locationLists: l.locationLists, failures: failures}
	for object, number := range l.numbers {
		set.manifests[number], objectCount = object, objectCount+manifests[object].Manifest.PackCount
	}
	l.updateRuns(set.manifests, objectCount)
	set.runs = l.runs
	return set, nil
}

func (l *ObjectLoader) addManifest(object string, entries []packmeta.Entry) {
	objects := make([]sealedObject, len(entries))
	for index, entry := range entries {
		id, _ := parseObjectID(entry.Object) // Decode has checked it.
		objects[index] = sealedObject{id: id, size: entry.Size, revision: entry.Revision, checksum: entry.ConvertToReplaced().Checksum}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index, entry := range entries {
		objects[index].manifest, objects[index].locations = l.nextNumber, l.internLocationsLocked(entry.Locations)
	}
	l.unsorted, l.expectedCount = append(slices.Grow(l.unsorted, l.expectedCount), objects...), 0
	l.numbers[object], l.nextNumber = l.nextNumber, l.nextNumber+1
}

func (l *ObjectLoader) internLocationsLocked(locations []string) uint32 {
	key := strings.Join(locations, "\x00")
	index, exists := l.locationIndexes[key]
	if !exists {
		index = uint32(len(l.locationLists))
		l.locationIndexes[key], l.locationLists = index, append(l.locationLists, slices.Clip(locations))
	}
	return index
}

// updateRuns adds the unsorted objects as a run, and merges runs as a binary counter carries. It merges all of them once over half
// of their elements belong to replaced manifests. objectCount is the number of the others.
func (l *ObjectLoader) updateRuns(manifests map[uint32]string, objectCount int) {
	run := l.unsorted
	if len(run) < cap(run)/2 { // Most manifests were unreadable.
		run = slices.Clone(run)
	}
	slices.SortFunc(run, func(a, b sealedObject) int { return a.id.compare(b.id) })
	runs, storedCount := slices.Clone(l.runs), len(run)
	for _, older := range runs {
		storedCount += len(older)
	}
	for len(runs) > 0 && (storedCount > 2*objectCount || len(runs[len(runs)-1]) <= 2*len(run)) {
		run, runs = mergeRuns(runs[len(runs)-1], run, manifests), runs[:len(runs)-1]
	}
	if len(run) > 0 {
		runs = append(runs, run)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.runs, l.unsorted, l.expectedCount = slices.Clone(runs), nil, 0 // The array of runs would keep the merged ones in memory.
}

// GetMemorySize returns the bytes that the sealed objects take. They hold no pointer.
func (l *ObjectLoader) GetMemorySize() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	count := cap(l.unsorted)
	for _, run := range l.runs {
		count += cap(run)
	}
	return int64(count) * int64(unsafe.Sizeof(sealedObject{}))
}

// mergeRuns omits the objects whose manifest is not in manifests.
func mergeRuns(a, b []sealedObject, manifests map[uint32]string) []sealedObject {
	merged := make([]sealedObject, 0, len(a)+len(b))
	for len(a)+len(b) > 0 {
		if len(a) == 0 || len(b) > 0 && b[0].id.compare(a[0].id) < 0 {
			a, b = b, a
		}
		if manifests[a[0].manifest] != "" {
			merged = append(merged, a[0])
		}
		a = a[1:]
	}
	if len(merged) < cap(merged)/2 {
		return slices.Clone(merged)
	}
	return merged
}

// CompleteIndex is the metastore.EntryIndex from which orphans are found. Its Sync fails unless every manifest was read.
type CompleteIndex struct {
	Loader *ObjectLoader
	*ObjectSet
}

// Sync replaces ObjectSet by the current one.
func (i *CompleteIndex) Sync(ctx context.Context) (err error) {
	if i.ObjectSet, err = i.Loader.LoadObjects(ctx); err != nil {
		return err
	}
	return i.CheckComplete()
}
