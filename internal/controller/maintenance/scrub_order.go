package maintenance

import (
	"iter"
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

// listScrubbedObjects yields the name of each object that the scrub covers, and the total size of its copies. A pack that was replaced
// after references were loaded can occur twice.
func listScrubbedObjects(references ReferenceSet, backupPacks map[string]packmeta.ReplacedObject) iter.Seq2[string, int64] {
	return func(yield func(string, int64) bool) {
		for entry := range references.Entries(packmeta.TierWriter+1, packmeta.TierFinal) {
			if !yield(entry.Object, entry.Size*int64(len(entry.Locations))) {
				return
			}
		}
		for name, pack := range backupPacks {
			if pack.Size > 0 && !yield(name, pack.Size*int64(len(pack.Locations))) {
				return
			}
		}
	}
}

// selectNextNames returns the count distinct names that follow cursor in cyclic order. It holds at most twice that many, of the 25 million
// that 400 days have.
func selectNextNames(objects iter.Seq2[string, int64], cursor string, count int) (names []string) {
	compare := func(a, b string) int {
		if (a <= cursor) != (b <= cursor) {
			a, b = b, a
		}
		return strings.Compare(a, b)
	}
	isFull := false
	truncate := func() {
		slices.SortFunc(names, compare)
		names = slices.Compact(names)
		names, isFull = names[:min(len(names), count)], len(names) >= count
	}
	for name := range objects {
		if isFull && compare(name, names[count-1]) >= 0 {
			continue
		}
		if names = append(names, name); len(names) == 2*count {
			truncate()
		}
	}
	truncate()
	return names
}
