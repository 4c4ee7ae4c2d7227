package catalog

import (
	"context"
	"slices"
	"sync"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

// serveLookupFiles also answers while a restore blocks listings, because those wait for the writers that call it.
func (s *server) serveLookupFiles(ctx context.Context, request *catalogclient.LookupRequest) (*[]catalogclient.File, error) {
	if _, err := s.establishSnapshot(ctx, false); err != nil {
		return nil, err
	}
	files, err := s.replica.listLookupFiles(ctx, request, s.newLoadJob(request.Stream.Tenant))
	return &files, err
}

// listLookupFiles answers request at the index's current snapshot.
func (r *Replica) listLookupFiles(ctx context.Context, request *catalogclient.LookupRequest, job loadJob) (files []catalogclient.File, err error) {
	start, end := request.MinTime, min(request.MaxTime, catalogclient.MaxTime-1)+1
	var list fileList
	var deletions catalogclient.Deletions
	var softDeletedRefs []fileRef
	var softDeletedSections []sectionRef
	isTooNew := func(section sectionRef) bool {
		return section.manifest.Segments[section.item].OldestRevision > request.MaxRevision
	}
	sealed, err := r.loadSections(ctx, job, func() []sectionRef {
		r.mutex.RLock()
		defer r.mutex.RUnlock()
		list, deletions = r.streams[request.Stream], r.deletions.selectDeletions(request.Stream, 0)
		if request.IncludesSoftDeleted {
			softDeletedRefs, softDeletedSections = r.selectSoftDeletedLocked(request.Stream, start, end)
		}
		return slices.DeleteFunc(selectSections(r.sealed[request.Stream].sections, start, end), isTooNew)
	})
	if err != nil {
		return nil, err
	}
	// If such a manifest is replaced meanwhile, the read can fail, and the writer repeats the listing.
	softDeletedChunks, err := r.loadSections(ctx, job, sync.OnceValue(func() []sectionRef { return slices.DeleteFunc(softDeletedSections, isTooNew) }))
	if err != nil {
		return nil, err
	}
	for _, chunk := range softDeletedChunks {
		files = chunk.appendFiles(files, start, end, true)
	}
	for index := range softDeletedRefs {
		files = append(files, softDeletedRefs[index].toFile())
	}
	for index := range files {
		files[index].IsSoftDeleted = true
	}
	for _, chunk := range sealed {
		files = chunk.appendFiles(files, start, end, true)
	}
	for chunk := range list.selectChunks(start, end, true) {
		for index := range chunk.files {
			files = append(files, chunk.files[index].toFile())
		}
	}
	files = slices.DeleteFunc(files, func(file catalogclient.File) bool { return file.OldestRevision > request.MaxRevision })
	(&catalogclient.Listing{Files: files, Deletions: deletions}).AttachDeletions()
	return files, nil
}

func (s *server) serveQuarantined(ctx context.Context, partitions *[]uint32) (*[]packmeta.QuarantinedRecord, error) {
	if _, err := s.establishSnapshot(ctx, false); err != nil {
		return nil, err
	}
	return new(slices.DeleteFunc(s.replica.ListQuarantined(), func(record packmeta.QuarantinedRecord) bool {
		return record.IsClaimDeferred() || !slices.Contains(*partitions, record.Partition)
	})), nil
}

func (s *server) serveCoveredRecords(ctx context.Context, _ *struct{}) (*[]packmeta.QuarantinedRecord, error) {
	if _, err := s.establishSnapshot(ctx, false); err != nil {
		return nil, err
	}
	return new(slices.DeleteFunc(s.replica.ListQuarantined(), func(record packmeta.QuarantinedRecord) bool {
		return record.IsClaimDeferred() ||
			!slices.ContainsFunc(s.replica.ListDeletions(record.Tenant), func(deletion packmeta.Entry) bool { return deletion.CoversRecord(&record) })
	})), nil
}

// ListDeferredClaims returns the records with a deferred claim at a linearizable snapshot.
func (r *Replica) ListDeferredClaims(ctx context.Context) ([]packmeta.QuarantinedRecord, error) {
	err := r.Sync(ctx)
	return slices.DeleteFunc(r.ListQuarantined(), func(record packmeta.QuarantinedRecord) bool { return !record.IsClaimDeferred() }), err
}

// ListQuarantined returns the quarantined records of the index's current snapshot.
func (x *Index) ListQuarantined() (records []packmeta.QuarantinedRecord) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if x.counts.Quarantined+x.withheldCount == 0 {
		return nil
	}
	for _, entry := range x.entries[packmeta.TierWriter] {
		for _, record := range entry.LiveQuarantined {
			records = append(records, *record)
		}
	}
	return records
}
