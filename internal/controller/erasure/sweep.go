package erasure

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/controller/compaction"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/tenant"
)

// sweep is one call of [Manager.AdvanceDeletions]. It reads each piece of evidence once, when a record first needs it, and so after
// the list of the records.
type sweep struct {
	*Manager
	ctx    context.Context
	repack compaction.RepackRequest
	// progress replaces that of the manager, and so drops the records that are gone.
	progress map[recordKey]*stageProgress
	// isQuarantined has the deletions that wait only for quarantined records.
	isQuarantined map[recordKey]bool

	getEntries        func() *packmeta.EntrySet
	getTrimmedEntries func() map[tenant.Ref][]packmeta.Entry
	getPositions      func() (map[uint32]clusterview.Position, error)
	getQueueStates    func() map[string]*queue.ErasureState
	getGarbage        func() ([]metastore.GarbageRecord, error)
	listings          map[string]listing
	rotations         map[tenant.Ref]*sweepRotation
}

// stageProgress is what this term knows of the current stage of a record.
type stageProgress struct {
	stage     api.ErasureStage
	startTime time.Time
	queue     queueProgress
	indexes   indexProgress
	// rotationCount counts the rotations of the tenant's key since its alerts have no labels from before the deletion.
	rotationCount int
}

func newSweep(ctx context.Context, m *Manager) *sweep {
	s := &sweep{
		Manager: m, ctx: ctx, repack: compaction.RepackRequest{Rewritten: map[string][]int{}, Moved: map[string][]int{}},
		progress: map[recordKey]*stageProgress{}, isQuarantined: map[recordKey]bool{}, listings: map[string]listing{}, rotations: map[tenant.Ref]*sweepRotation{},
		getEntries: sync.OnceValue(m.Entries.CloneEntries),
		getGarbage: sync.OnceValues(func() ([]metastore.GarbageRecord, error) { return m.Store.ListGarbage(ctx) }),
		getPositions: sync.OnceValues(func() (map[uint32]clusterview.Position, error) {
			positions, _, err := m.Store.ListPositions(ctx)
			return positions, err
		}),
	}
	s.getTrimmedEntries, s.getQueueStates = sync.OnceValue(s.groupTrimmedEntries), sync.OnceValue(s.readQueueStates)
	return s
}

// requestRewrite adds a segment to the sweep's request to compaction, unless it has been replaced.
func (s *sweep) requestRewrite(object string, item int) {
	switch entry, exists := s.Entries.GetEntry(object); {
	case entry.SoftDeleted.Contains(item):
		s.repack.Moved[object] = insertItem(s.repack.Moved[object], item)
	case exists && !entry.Removed.Contains(item):
		s.repack.Rewritten[object] = insertItem(s.repack.Rewritten[object], item)
	}
}

func insertItem(items []int, item int) []int {
	if index, exists := slices.BinarySearch(items, item); !exists {
		return slices.Insert(items, index, item)
	}
	return items
}

// advanceRecord moves record to its next stage if the current one has ended. A sweep ends at most one, so that the evidence of a stage
// is always newer than the end of the previous one.
func (s *sweep) advanceRecord(record metastore.DeletionRecord) error {
	key, previousStage := recordKey{record.Tenant, record.ID}, record.WaitingFor
	progress := s.Manager.progress[key]
	if progress == nil || progress.stage != record.WaitingFor {
		progress = &stageProgress{stage: record.WaitingFor, startTime: time.Now()}
	}
	s.progress[key] = progress
	if err := s.chooseStage(&record, progress); err != nil {
		return fmt.Errorf("stage %s of deletion %s of tenant %s: %w", previousStage, record.ID, record.Tenant.ID, err)
	} else if record.WaitingFor == previousStage {
		return nil
	}
	err := s.Store.UpdateDeletionRecord(s.ctx, record.Tenant, record.ID, func(stored *metastore.DeletionRecord) {
		if stored.Snapshot != record.Snapshot { // A new entry has restarted the stages.
			return
		}
		if stored.WaitingFor, stored.CleanSnapshot = record.WaitingFor, record.CleanSnapshot; record.WaitingFor == "" {
			stored.State, stored.ErasedAt = api.DeletionErased, time.Now().UTC()
		}
	})
	if err != nil || record.WaitingFor != "" {
		return err
	}
	return s.Store.TrimErasedDeletions(s.ctx, record.Tenant)
}

// chooseStage sets record.WaitingFor, to the empty string after the last stage.
func (s *sweep) chooseStage(record *metastore.DeletionRecord, progress *stageProgress) error {
	for index, stage := range stages {
		if stage.name != record.WaitingFor {
			continue
		}
		if isEnded, err := stage.isEnded(s, record, progress); err != nil || !isEnded {
			return err
		}
		if record.WaitingFor = ""; index+1 < len(stages) {
			record.WaitingFor = stages[index+1].name
		}
		return nil
	}
	if _, hasEntry := s.findEntry(record.Tenant, record.ID, 0); !hasEntry {
		record.WaitingFor, record.CleanSnapshot = stages[0].name, s.Entries.GetVersion().Snapshot
	} else if s.isQuarantined[recordKey{record.Tenant, record.ID}] {
		record.WaitingFor = api.StageQuarantine
	}
	return nil
}
