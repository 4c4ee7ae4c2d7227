package catalog

import (
	"context"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

// serveLookupFiles also answers while a restore blocks listings, because those wait for the writers that call it.
func (s *server) serveLookupFiles(ctx context.Context, request *catalogclient.LookupRequest) (*[]catalogclient.File, error) {
	if _, err := s.establishSnapshot(ctx, false); err != nil {
		return nil, err
	}
	return new(s.replica.ListLookupFiles(request)), nil
}

// ListLookupFiles answers request at the index's current snapshot.
func (x *Index) ListLookupFiles(request *catalogclient.LookupRequest) (files []catalogclient.File) {
	x.mutex.RLock()
	list := x.streams[request.Stream]
	x.mutex.RUnlock()
	for chunk := range list.selectChunks(request.MinTime, min(request.MaxTime, catalogclient.MaxTime-1)+1, true) {
		for index := range chunk.files {
			if file := chunk.files[index].toFile(); file.OldestRevision <= request.MaxRevision {
				files = append(files, file)
			}
		}
	}
	return files
}

func (s *server) serveQuarantined(ctx context.Context, partitions *[]uint32) (*[]packmeta.QuarantinedRecord, error) {
	if _, err := s.establishSnapshot(ctx, false); err != nil {
		return nil, err
	}
	return new(slices.DeleteFunc(s.replica.ListQuarantined(), func(record packmeta.QuarantinedRecord) bool {
		return record.IsClaimDeferred() || !slices.Contains(*partitions, record.Partition)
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
	if x.counts.Quarantined == 0 {
		return nil
	}
	for _, entry := range x.entries[packmeta.TierWriter] {
		for _, record := range entry.LiveQuarantined {
			records = append(records, *record)
		}
	}
	return records
}
