package worker

import (
	"errors"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
)

// maxProbedRowGroups is the number of row groups that the probes of one query may scan on one worker.
const maxProbedRowGroups = 16

// maxTinyRowGroupBytes is the size up to which a row group costs less to scan than to defer. A compacted one may have no filter.
const maxTinyRowGroupBytes = 128 << 10

// errDeferred ends the scan of a file that a probe leaves to another task.
var errDeferred = errors.New("the file is deferred")

// CanProbe reports whether file is likely to have token filters that can be read without the rest of it. A writer's file
// ends in a row group without one.
func CanProbe(file *catalogclient.File) bool {
	return file.Size > maxSmallFileBytes && file.NewestRevision < file.Revision
}

// admitToProbe reports whether rowGroups, which the token filters of a file allow, are few enough for a probe to scan. False
// positives alone leave about 1% of the row groups.
func (s *fileScan) admitToProbe(rowGroups []int) bool {
	all := s.reader.footer.RowGroups
	rowGroups = slices.DeleteFunc(slices.Clone(rowGroups), func(index int) bool { return !all[index].HasFilter && all[index].Range.Size <= maxTinyRowGroupBytes })
	if len(rowGroups) > 2+len(all)/32 || slices.ContainsFunc(rowGroups, func(index int) bool { return !all[index].HasFilter }) {
		return false
	}
	return s.reader.query.probedRowGroupCount.Add(int64(len(rowGroups))) <= maxProbedRowGroups
}
