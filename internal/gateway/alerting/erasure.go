package alerting

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/tenant"
)

// erasureDeadline is the time at which the event data from before a deletion's Snapshot is removed, even if a notification needs it.
type erasureDeadline struct {
	Snapshot int64     `json:"snapshot"`
	Time     time.Time `json:"time"`
}

// predates reports whether i has event data that the deletion at deletionSnapshot may have deleted.
func (i *instance) predates(deletionSnapshot int64) bool {
	return i.Fingerprint != "" && i.Snapshot < deletionSnapshot
}

func (s *State) predates(deletionSnapshot int64) bool {
	return slices.ContainsFunc(s.Instances, func(i instance) bool { return i.predates(deletionSnapshot) })
}

// findErasureDeadline returns the index of the first deadline that applies to i, or -1.
func (s *State) findErasureDeadline(i *instance) int {
	return slices.IndexFunc(s.ErasureDeadlines, func(deadline erasureDeadline) bool { return i.predates(deadline.Snapshot) })
}

func (s *State) isErasureDue(i *instance, now time.Time) bool {
	index := s.findErasureDeadline(i)
	return index >= 0 && !now.Before(s.ErasureDeadlines[index].Time)
}

// eraseDeletedData removes the event data that predates deletionSnapshot. An instance that is active, or that has a notification left,
// stays unchanged until a result refreshes it, its notifications are delivered, or timeout has passed.
func (s *State) eraseDeletedData(deletionSnapshot int64, now time.Time, timeout time.Duration) {
	s.dropInstances(func(i *instance) bool { return i.getObligation(now) >= formerObligation && s.isErasureDue(i, now) })
	deadlines := append(slices.Clone(s.ErasureDeadlines), erasureDeadline{Snapshot: deletionSnapshot, Time: now.Add(timeout).UTC()})
	isUsed := make([]bool, len(deadlines))
	s.ErasureDeadlines = deadlines
	for index := range s.Instances {
		i := &s.Instances[index]
		if deadlineIndex := s.findErasureDeadline(i); deadlineIndex < 0 {
			continue
		} else if i.getObligation(now) == noObligation || s.isErasureDue(i, now) {
			i.eraseEventData()
		} else {
			isUsed[deadlineIndex] = true
		}
	}
	s.ErasureDeadlines = nil
	for index, deadline := range deadlines {
		if isUsed[index] {
			s.ErasureDeadlines = append(s.ErasureDeadlines, deadline)
		}
	}
}

// deletedTables has the snapshot of the last deletion from each table. It is nil if that is unknown.
type deletedTables map[tenant.Table]int64

// exemptOtherTables advances to deletionSnapshot the instances that no deletion from their own tables follows.
func (s *State) exemptOtherTables(deleted deletedTables, deletionSnapshot int64) {
	for index := range s.Instances {
		i := &s.Instances[index]
		if deleted != nil && i.predates(deletionSnapshot) && !slices.ContainsFunc(i.Tables, func(table tenant.Table) bool { return deleted[table] > i.Snapshot }) {
			i.Snapshot = deletionSnapshot
		}
	}
}

// deletedTableCache lets the rules of a tenant share one listing of its deletions.
type deletedTableCache struct {
	mutex sync.Mutex // Guards the fields below, and is held during a listing.
	// tables covers the deletions up to snapshot.
	snapshot int64
	tables   deletedTables
}

// fetchDeletedTables covers at least the deletions up to deletionSnapshot. The record of one is trimmed only after no instance predates it.
// It returns nil before cluster version 4, whose controller is the first to write a tenant's records in the order of their snapshots.
func (e *Evaluator) fetchDeletedTables(ctx context.Context, owner tenant.Ref, deletionSnapshot int64) (deletedTables, error) {
	if e.Views.GetView().ClusterVersion < release.ClusterVersion4 {
		return nil, nil
	}
	records, err := e.Store.ListDeletions(ctx, owner)
	if err != nil {
		return nil, fmt.Errorf("list the tenant's deletions: %w", err)
	} else if len(records) == 0 || records[0].Snapshot < deletionSnapshot { // The newest is first. A restore can lose records.
		return nil, nil
	}
	deleted := deletedTables{}
	for _, record := range records {
		deleted[record.Table] = max(deleted[record.Table], record.Snapshot)
	}
	return deleted, nil
}

// getDeletedTables is fetchDeletedTables, through the cache.
func (t *tenantRunner) getDeletedTables(deletionSnapshot int64) (deletedTables, error) {
	cache := &t.deletedTables
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.snapshot < deletionSnapshot {
		deleted, err := t.fetchDeletedTables(t.lifetime, t.ref, deletionSnapshot)
		if err != nil {
			return nil, err
		}
		cache.snapshot, cache.tables = deletionSnapshot, deleted
	}
	return cache.tables, nil
}

// ExemptOtherTables lets s.DescribeInstances show the instances that owner's latest deletions have not affected. If those deletions cannot
// be read, the instances stay hidden.
func (e *Evaluator) ExemptOtherTables(ctx context.Context, owner *tenant.Tenant, s *State) {
	if s.predates(owner.DeletionSnapshot) {
		deleted, _ := e.fetchDeletedTables(ctx, owner.Ref(), owner.DeletionSnapshot)
		s.exemptOtherTables(deleted, owner.DeletionSnapshot)
	}
}
