package worker

import (
	"errors"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/query/exec/scan"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

// maxEagerRowGroups is the number of row groups that the probes of one query fetch whole on one worker, which saves a round trip for
// each match. Further ones are mostly false positives, so their filters' columns are read first.
const maxEagerRowGroups = 16

// A probe scans up to minProbedRowGroups row groups of a file, plus one for each probedRowGroupDivisor that it has. False positives
// alone leave about 1% of the row groups.
const minProbedRowGroups, probedRowGroupDivisor = 2, 32

// maxTinyRowGroupBytes is the size up to which a row group costs less to scan than to defer. A compacted one may have no filter.
const maxTinyRowGroupBytes = 128 << 10

// errDeferred ends the scan of a file that a probe leaves to another task.
var errDeferred = errors.New("the file is deferred")

// CanProbe reports whether file is likely to have token filters that can be read without the rest of it. A writer's file
// ends in a row group without one.
func CanProbe(file *catalogclient.File) bool {
	return file.Size > maxSmallFileBytes && file.NewestRevision < file.Revision
}

// EstimateProbeBytes returns about the most that a probe reads of file: its footer, its filters, and the row groups that admitToProbe allows.
func EstimateProbeBytes(file *catalogclient.File) int64 {
	rowGroupSize := file.Size / (file.RowCount/segment.MaxRowGroupRows + 1)
	return min(file.Size, file.FooterSize+maxWholeFilterBytes+minProbedRowGroups*rowGroupSize+file.Size/probedRowGroupDivisor)
}

// admitToProbe reports whether rowGroups, which the token filters of a file allow, are few enough for a probe to scan.
func (s *fileScan) admitToProbe(rowGroups []int) bool {
	all := s.reader.footer.RowGroups
	rowGroups = slices.DeleteFunc(slices.Clone(rowGroups), func(index int) bool { return !all[index].HasFilter && all[index].Range.Size <= maxTinyRowGroupBytes })
	if len(rowGroups) > minProbedRowGroups+len(all)/probedRowGroupDivisor || slices.ContainsFunc(rowGroups, func(index int) bool { return !all[index].HasFilter }) {
		return false
	}
	s.isEager = s.reader.query.probedRowGroupCount.Add(int64(len(rowGroups))) <= maxEagerRowGroups
	return true
}

// maxLatencyBoundFiles is the number of files on a worker up to which a query waits for round trips rather than for bytes.
const maxLatencyBoundFiles = 8

var _ scan.LatencySource = (*source)(nil)

// IsLatencyBound implements scan.LatencySource. A file whose footer was cached is likely to have its filters cached, or to be searched again.
func (r *fileReader) IsLatencyBound() bool {
	return !r.isSmall() && !r.isReopened.Load() && r.bytesPerWorker <= maxLatencyBoundFiles*r.file.Size
}

// hasLocatedMatches reports whether pruning has left so few row groups of a cold file that they probably match. Fetching their
// outputs with the filter's columns then saves a round trip.
func (s *fileScan) hasLocatedMatches(rowGroups []int) bool {
	return !s.isProbe && s.reader.IsLatencyBound() && len(rowGroups) <= min(minProbedRowGroups, len(s.reader.footer.RowGroups)/2)
}
