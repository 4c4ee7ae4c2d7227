package catalog

import (
	"iter"
	"maps"
	"sort"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/tenant"
)

// selection is a listing whose files have not been copied out of the index yet. It stays valid without the mutex.
type selection struct {
	// header has no Files.
	header catalogclient.Listing
	chunks iter.Seq[fileChunk]
	// sections may hold further files, in manifests.
	sections []sectionRef
	// isReplayPending reports that header.IsIncomplete is not final.
	isReplayPending bool
	// hasQuarantined reports that the snapshot has a quarantined record that is, or may be, the tenant's.
	hasQuarantined bool
	// hasDeferred reports that the claim of such a record is deferred.
	hasDeferred bool
	// hasRestoredDeferred reports that such a record precedes the last restore. completeSnapshot is that of the index.
	hasRestoredDeferred bool
	completeSnapshot    int64
	// replaySnapshot is the last one that has removed such a record, or 0.
	replaySnapshot int64
}

func (x *Index) selectFiles(request *catalogclient.ListRequest) selection {
	stream := packmeta.Stream{Tenant: request.Tenant, Table: request.Table}
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	files, sealed := x.streams[stream], x.sealed[stream]
	// Revision 1 is the empty metastore, which keeps 0 free to mean no snapshot.
	header := catalogclient.Listing{
		Snapshot: max(x.version.Snapshot, 1), TotalFileCount: files.count + sealed.fileCount, History: x.epochs.getHistory(stream, x.version.Snapshot),
	}
	header.Deletions = x.deletions.selectDeletions(stream, 0)
	if request.AfterSnapshot > 0 {
		header.Deletions = x.recentDeletions.selectDeletions(stream, request.AfterSnapshot)
		sealed = sectionList{}
		header.IsIncomplete = request.AfterSnapshot < max(x.getCommitsFloorLocked(stream), x.returnRevisions[stream]) ||
			clusterview.IsRestoredBetween(request.AfterSnapshot, header.Snapshot)
		files = fileList{tail: fileChunk{
			timeRange: timeRange{catalogclient.MinTime, catalogclient.MaxTime}, files: skipThroughRevision(x.commits[stream], request.AfterSnapshot), mayHaveRowless: true,
		}}
	}
	return selection{
		header: header, chunks: files.selectChunks(request.Start, request.End, false), sections: sealed.sections,
		isReplayPending: x.isReplayPending, hasQuarantined: x.quarantinedCounts[request.Tenant]+x.quarantinedCounts[tenant.Ref{}] > 0,
		hasDeferred: x.deferredCounts[request.Tenant] > 0, replaySnapshot: x.replaySnapshots[request.Tenant],
		hasRestoredDeferred: x.restoredDeferredCounts[request.Tenant] > 0, completeSnapshot: x.completeSnapshot.Load(),
	}
}

// ListFiles answers request at the index's current snapshot, without the sealed files. It ignores AllowStale and MinSnapshot.
func (x *Index) ListFiles(request catalogclient.ListRequest) *catalogclient.Listing {
	selected := x.selectFiles(&request)
	for chunk := range selected.chunks {
		for index := range chunk.files {
			selected.header.Files = append(selected.header.Files, chunk.files[index].toFile())
		}
	}
	selected.header.AttachDeletions()
	return &selected.header
}

func (x *Index) recordCommitLocked(entry packmeta.Entry) {
	if entry.Tier != packmeta.TierWriter {
		return
	}
	for _, segment := range entry.LiveSegments {
		x.commits[segment.Stream()] = append(x.commits[segment.Stream()], newFileRef(entry, segment))
	}
}

// forgetCommits ends the availability of the writers' unpinned files up to snapshot to [ListRequest.AfterSnapshot].
func (x *Index) forgetCommits(snapshot int64) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.pins.startPeriod(snapshot)
	snapshot, pinnedFloors := max(snapshot, x.commitsFloor), map[packmeta.Stream]int64{}
	for _, snapshots := range x.pins.periods {
		for stream := range snapshots {
			if floor := max(x.getCommitsFloorLocked(stream), x.pins.getSnapshot(stream)); floor < snapshot {
				pinnedFloors[stream] = floor
			}
		}
	}
	x.commitsFloor, x.pinnedFloors = snapshot, pinnedFloors
	maps.DeleteFunc(x.returnRevisions, func(stream packmeta.Stream, revision int64) bool { return revision <= x.getCommitsFloorLocked(stream) })
	x.forgetDeletionsLocked()
	for stream, files := range x.commits {
		if files = skipThroughRevision(files, x.getCommitsFloorLocked(stream)); len(files) > 0 {
			x.commits[stream] = files
		} else {
			delete(x.commits, stream)
		}
	}
}

func skipThroughRevision(files []fileRef, revision int64) []fileRef {
	return files[sort.Search(len(files), func(index int) bool { return files[index].revision > revision }):]
}
