package indexing

import (
	"cmp"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/storage/tokenindex"
)

// fanIn is the number of files in a build, and of indexes in a merge. So indexes have 16, 256 or 4,096 files, a posting is merged
// three times, and a month of the largest table has about 90 indexes.
const fanIn = 16

// defaultMaxBuildSize is the size up to which one build takes fanIn times as many files, and so saves a merge. It is that of fanIn large files.
const defaultMaxBuildSize = 4 << 30

// levelLimits holds, for each level that is merged, the number of files from which an index belongs to a higher one.
var levelLimits = [...]int{tokenindex.MaxFileCount / fanIn / fanIn, tokenindex.MaxFileCount / fanIn}

// storedIndex is an index whose header is in the object store.
type storedIndex struct {
	tokenindex.ListedHeader
	header *tokenindex.Header
	// unusedSince is when a plan first assigned it no file, unless a later one has assigned it some.
	unusedSince time.Time
}

// mergeSource is an index with the live files that a merge keeps of it.
type mergeSource struct {
	*storedIndex
	tokenindex.Coverage
}

// task builds an index of files or, if it has sources, merges those into one.
type task struct {
	files            []catalogclient.File
	sources          []mergeSource
	minTime, maxTime int64
}

// streamPlan is the work that is due for one stream.
type streamPlan struct {
	// tasks has the merges first, and then the builds, the newest files first. No file is in two of them.
	tasks []task
	// unused lists the indexes that cover no live file, or only those of a larger or a newer one.
	unused []*storedIndex
	// hasDeadFiles reports that an index will need to be written again when it is older.
	hasDeadFiles                       bool
	coveredFileCount, pendingFileCount int
}

// planStream plans the indexes of a stream with the given live final files. An index with dead files is written again without them
// if isOld reports true for it. It does no I/O, so a new controller continues where the last stopped.
func planStream(files []catalogclient.File, indexes []*storedIndex, isOld func(*storedIndex) bool, addsFiles bool, maxBuildSize int64) (plan streamPlan) {
	keys, headers, readCount := make([]tokenindex.FileKey, len(files)), make([]*tokenindex.Header, len(indexes)), 0
	for position := range files {
		keys[position] = tokenindex.NewFileKey(files[position].Object, files[position].Offset)
		readCount += tokenindex.CountProbeReads(files[position].Size)
	}
	for position, index := range indexes {
		headers[position] = index.header
	}
	var levels [len(levelLimits) + 1][]mergeSource
	isCovered := make([]bool, len(files))
	for position, coverage := range tokenindex.AssignFiles(headers, keys) {
		if len(coverage.Numbers) == 0 {
			plan.unused = append(plan.unused, indexes[position])
			continue
		}
		for _, filePosition := range coverage.Positions {
			isCovered[filePosition] = true
		}
		level, _ := slices.BinarySearch(levelLimits[:], len(coverage.Numbers)+1)
		levels[level], plan.coveredFileCount = append(levels[level], mergeSource{indexes[position], coverage}), plan.coveredFileCount+len(coverage.Numbers)
	}
	for level, sources := range levels {
		// Neighbours in the order of commits expire together.
		slices.SortFunc(sources, func(a, b mergeSource) int {
			return cmp.Compare(files[a.Positions[0]].NewestRevision, files[b.Positions[0]].NewestRevision)
		})
		for ; level < len(levelLimits) && len(sources) >= fanIn; sources = sources[fanIn:] {
			plan.tasks = append(plan.tasks, newMerge(files, sources[:fanIn]))
		}
		for position, source := range sources {
			if len(source.Numbers) == len(source.header.Files) {
				continue
			} else if plan.hasDeadFiles = true; isOld(source.storedIndex) {
				plan.tasks = append(plan.tasks, newMerge(files, sources[position:position+1]))
			}
		}
	}
	if addsFiles && readCount >= tokenindex.MinProbeReads {
		plan.addBuilds(files, isCovered, maxBuildSize)
	}
	return plan
}

// addBuilds leaves the newest few files to a later plan. Probing them costs a lookup little more than another index would.
func (p *streamPlan) addBuilds(files []catalogclient.File, isCovered []bool, maxBuildSize int64) {
	var pending []catalogclient.File
	for position := range files {
		if !isCovered[position] {
			pending = append(pending, files[position])
		}
	}
	slices.SortFunc(pending, func(a, b catalogclient.File) int { return cmp.Compare(b.NewestRevision, a.NewestRevision) })
	p.pendingFileCount = len(pending)
	for pending = pending[len(pending)%fanIn:]; len(pending) > 0; {
		build := task{files: pending[:fanIn], minTime: catalogclient.MaxTime, maxTime: catalogclient.MinTime}
		if len(pending) >= fanIn*fanIn && sumSizes(pending[:fanIn*fanIn]) <= maxBuildSize {
			build.files = pending[:fanIn*fanIn]
		}
		for position := range build.files {
			build.addTimes(&build.files[position])
		}
		p.tasks, pending = append(p.tasks, build), pending[len(build.files):]
	}
}

func sumSizes(files []catalogclient.File) (size int64) {
	for position := range files {
		size += files[position].Size
	}
	return size
}

func newMerge(files []catalogclient.File, sources []mergeSource) task {
	merge := task{sources: sources, minTime: catalogclient.MaxTime, maxTime: catalogclient.MinTime}
	for _, source := range sources {
		for _, position := range source.Positions {
			merge.addTimes(&files[position])
		}
	}
	return merge
}

func (t *task) addTimes(file *catalogclient.File) {
	t.minTime, t.maxTime = min(t.minTime, file.MinTime), max(t.maxTime, file.MaxTime)
}
