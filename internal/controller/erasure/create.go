package erasure

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"sync"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/controller/swap"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/segment"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	// MaxAppliedDeletions bounds the predicates that the queries and the merges of one tenant evaluate.
	MaxAppliedDeletions = 32
	// MaxPendingDeletions bounds the deletions of one tenant that are not erased.
	MaxPendingDeletions = 500

	codeTooManyDeletions = "too_many_deletions"
)

// CreateDeletion serves [catalogclient.CreateDeletionProcedure].
func (m *Manager) CreateDeletion(ctx context.Context, request *catalogclient.DeletionRequest) (*int64, error) {
	owner, id := request.Tenant, request.Deletion.ID
	mutex, _ := m.creationMutexes.LoadOrStore(owner, new(sync.Mutex))
	mutex.(*sync.Mutex).Lock()
	defer mutex.(*sync.Mutex).Unlock()
	if err := m.Entries.Sync(ctx); err != nil {
		return nil, err
	}
	// An entry is deleted only after its record is written, so an earlier attempt shows in one of them.
	entry, hasEntry := m.findEntry(owner, id, request.CoveredSnapshot)
	record, err := m.Store.GetDeletion(ctx, owner, id)
	if err != nil && apierror.From(err).Class != apierror.NotFound {
		return nil, err
	}
	if record.IsSettled { // Another attempt may have got its reply, so a new entry would cover events that were sent after it.
		return &record.Snapshot, nil
	}
	if hasRecord := err == nil; !hasRecord || record.Snapshot <= request.CoveredSnapshot {
		if !hasEntry {
			if entry, err = m.addEntry(ctx, request, !hasRecord); err != nil {
				return nil, err
			}
		}
		if err := m.writeRecord(ctx, entry); err != nil || !hasRecord {
			return &entry.Revision, err
		}
		record.Snapshot = entry.Revision
	}
	return &record.Snapshot, m.Store.UpdateDeletionRecord(ctx, owner, id, func(stored *metastore.DeletionRecord) {
		stored.Matched, stored.IsSettled = max(stored.Matched, request.Deletion.Matched), stored.IsSettled || request.IsSettled
	})
}

// addEntry uploads the predicate of request, and commits the entry that hides its events. The limits refuse only a deletion that isNew.
func (m *Manager) addEntry(ctx context.Context, request *catalogclient.DeletionRequest, isNew bool) (entry packmeta.Entry, err error) {
	owner, size := request.Tenant, int64(len(request.Predicate))
	if err := m.writeMissingRecords(ctx, owner); err != nil {
		return entry, err
	}
	if isNew {
		if err := m.checkLimits(ctx, owner); err != nil {
			return entry, err
		}
	}
	described, err := json.Marshal(request.Deletion)
	if err != nil {
		return entry, err
	}
	name, release, err := m.Rewriter.AcquireName(ctx)
	if err != nil {
		return entry, err
	}
	defer release()
	pack := &packmeta.Pack{
		Object: name, Size: size, Tier: packmeta.TierDeletion,
		Segments: []packmeta.Segment{{Tenant: owner, Table: request.Deletion.Table, Size: size, Checksum: crc32c.Checksum(request.Predicate)}},
		Deletion: &packmeta.Deletion{ID: request.Deletion.ID, MinTime: request.MinTime, MaxTime: request.MaxTime, Request: described},
	}
	data, err := m.appendIntent(ctx, pack, request.Predicate)
	if err != nil {
		return entry, err
	}
	if pack.Locations, err = m.Objects.Put(objstore.MarkAsReclaim(ctx), name, data); err != nil {
		m.deleteUnusedPredicate(ctx, name)
		return entry, apierror.New(apierror.Unavailable, "object_store_unavailable", "nothing was deleted, because the predicate could not be stored: %v", err)
	}
	err = m.Swapper.Commit(ctx, func(builder *swap.Builder) error {
		if _, exists := m.findEntry(owner, request.Deletion.ID, request.CoveredSnapshot); !exists {
			pack.Deletion.QuarantineEnds = m.findQuarantineEnds(owner)
			builder.AddPack(pack, nil)
		}
		return nil
	})
	if entry, exists := m.findEntry(owner, request.Deletion.ID, request.CoveredSnapshot); exists || err != nil {
		return entry, err
	}
	return entry, apierror.New(apierror.Unavailable, "timeout", "the deletion has advanced during the request: repeat the request")
}

// writeMissingRecords completes the interrupted requests of owner. So its records have every deletion up to its DeletionSnapshot, from
// which alerts conclude that a deletion has not affected their tables.
func (m *Manager) writeMissingRecords(ctx context.Context, owner tenant.Ref) error {
	for _, entry := range m.Entries.ListDeletions(owner) {
		record, err := m.Store.GetDeletion(ctx, owner, entry.Deletion.ID)
		if (err == nil || apierror.From(err).Class == apierror.NotFound) && record.Snapshot < entry.Revision {
			err = m.writeRecord(ctx, entry)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (m *Manager) checkLimits(ctx context.Context, owner tenant.Ref) error {
	if len(m.Entries.ListDeletions(owner)) >= MaxAppliedDeletions {
		return apierror.New(apierror.Throttled, codeTooManyDeletions,
			"tenant %q has %d deletions whose files are not rewritten yet, which is the limit: wait, or join the conditions with OR or IN", owner.ID, MaxAppliedDeletions)
	}
	pendingCount, err := m.Store.CountPendingDeletions(ctx, owner)
	if pendingCount >= MaxPendingDeletions {
		return apierror.New(apierror.Throttled, codeTooManyDeletions,
			"tenant %q has %d deletions that are not erased yet, which is the limit: wait, or join the conditions with OR or IN", owner.ID, MaxPendingDeletions)
	}
	return err
}

// findQuarantineEnds returns [packmeta.Deletion.QuarantineEnds]. REQUIRES: the caller builds a swap, so no record moves or is replayed.
func (m *Manager) findQuarantineEnds(owner tenant.Ref) map[uint32]uint64 {
	ends := map[uint32]uint64{}
	for entry := range m.Entries.Entries(packmeta.TierWriter, packmeta.TierWriter) {
		for _, record := range entry.LiveQuarantined {
			if record.Tenant == owner {
				ends[record.Partition] = max(ends[record.Partition], record.QueueOffset+1)
			}
		}
	}
	return ends
}

// writeRecord starts the record of the deletion at entry, unless it has that entry or a later one. The tombstone precedes it, so that a
// failed upload is repeated.
func (m *Manager) writeRecord(ctx context.Context, entry packmeta.Entry) error {
	if err := failpoint.Hit("controller/before-deletion-record"); err != nil {
		return err
	}
	if err := m.putTombstone(ctx, entry); err != nil {
		return err
	}
	record := metastore.DeletionRecord{Tenant: entry.GetDeletedStream().Tenant, Snapshot: entry.Revision, MinTime: entry.Deletion.MinTime, MaxTime: entry.Deletion.MaxTime}
	if err := json.Unmarshal(entry.Deletion.Request, &record.Deletion); err != nil {
		return fmt.Errorf("decode the request in the entry of %s: %w", entry.Object, err)
	}
	record.State, record.WaitingFor = api.DeletionHidden, api.StageFiles
	return m.Store.CreateDeletionRecord(ctx, record, m.findMaxCoveredTime(entry))
}

// findMaxCoveredTime returns a bound on the _time of the rows that deletion covers in files.
func (m *Manager) findMaxCoveredTime(deletion packmeta.Entry) int64 {
	maxTime, stream := int64(math.MinInt64), deletion.GetDeletedStream()
	for _, tier := range m.Entries.CloneEntries().ByTier[:packmeta.TierManifest+1] {
		for _, entry := range tier {
			for _, stored := range entry.StoredSegments {
				if deletion.CoversSegment(entry.Revision, stored) {
					maxTime = max(maxTime, stored.MaxTime)
				} else if entry.Revision > deletion.Revision && stored.OldestRevision < deletion.Revision && stored.Stream() == stream {
					maxTime = max(maxTime, segment.GetBucketEnd(stored.MaxTime)) // A merge may have replaced later rows by fingerprints.
				}
			}
		}
	}
	return maxTime
}
