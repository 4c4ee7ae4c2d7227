package coordinator

import (
	"context"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/worker"
	"github.com/zorvane/zorvane/internal/tenant"
)

// substituteInputs returns files, with large ones that the plan has not scanned exchanged for those that they replaced. It adds
// the former to e.substitutedFiles.
func (e *execution) substituteInputs(ctx context.Context, history *planHistory, files []catalogclient.File) []catalogclient.File {
	if history == nil || e.plan.Shape != plan.Groups || e.plan.Explain || failpoint.IsSet("disable/warmup") {
		return files
	}
	history.mutex.Lock()
	scannedSnapshot, warmSnapshot := history.scannedSnapshot, history.warmSnapshot
	history.mutex.Unlock()
	table, err := tenant.ParseTable(e.plan.Table)
	if err != nil || !slices.ContainsFunc(files, func(file catalogclient.File) bool {
		return file.Revision > max(warmSnapshot, file.NewestRevision) && file.RowCount >= catalogclient.MinReplacementRows
	}) {
		return files
	}
	// Without an answer, the query scans the compacted files.
	replacements, _ := e.coordinator.dependencies.Catalog.ListReplacements(ctx, catalogclient.ReplacementRequest{
		Stream: packmeta.Stream{Tenant: e.request.Tenant.Ref(), Table: table}, AfterSnapshot: warmSnapshot,
	})
	for _, replacement := range replacements {
		inputs, outputs := e.selectOverlapping(replacement.Inputs), e.selectOverlapping(replacement.Outputs)
		if !isMostlyScanned(inputs, scannedSnapshot) {
			continue
		}
		// An output that the snapshot lacks is newer than it, has expired, or has been replaced in turn.
		if others, hasAll := removeFiles(files, outputs); hasAll && len(outputs) > 0 {
			files, e.substitutedFiles = slices.Concat(others, inputs), append(e.substitutedFiles, outputs...)
		}
	}
	return files
}

func (e *execution) selectOverlapping(files []catalogclient.File) []catalogclient.File {
	return slices.DeleteFunc(slices.Clone(files), func(file catalogclient.File) bool { return !e.plan.TimeRange.Overlaps(worker.GetTimeRange(&file)) })
}

// isMostlyScanned reports whether a query at snapshot saw the files that have most of the rows.
func isMostlyScanned(files []catalogclient.File, snapshot int64) bool {
	var balance int64
	for index := range files {
		if file := &files[index]; file.Revision <= snapshot {
			balance += file.RowCount
		} else {
			balance -= file.RowCount
		}
	}
	return balance > 0
}

// removeFiles returns a copy of files without removed, and whether it had all of them.
func removeFiles(files, removed []catalogclient.File) (others []catalogclient.File, hasAll bool) {
	others = slices.DeleteFunc(slices.Clone(files), func(file catalogclient.File) bool {
		return slices.ContainsFunc(removed, func(other catalogclient.File) bool { return other.ID() == file.ID() })
	})
	return others, len(others) == len(files)-len(removed)
}
