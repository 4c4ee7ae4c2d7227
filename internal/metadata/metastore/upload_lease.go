package metastore

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

const (
	// uploadLeaseTTL is long because an expiry wastes an upload, while a late expiry only delays garbage collection.
	uploadLeaseTTL = 30 * time.Second
	// UploadLeaseRotation is how long new uploads use one lease. Rotation lets garbage collection delete the abandoned
	// uploads of a process that keeps running.
	UploadLeaseRotation = time.Minute
)

// UploadLease permits its holder to add entries for the objects whose names carry its ID.
//
// Invariant: the ID is the revision that created the lease's key, so it is never reused, and a reader at revision R can
// distinguish a lease that is gone (ID <= R, key absent) from one that is created later (ID > R). Every transaction that
// adds an entry compares that the key exists. So an object that has no entry at a revision where its lease is gone
// will never have one.
type UploadLease struct {
	// ID is the lease's identity in object names.
	ID int64
	// referenceCount counts the holders, plus one until the lease is rotated out. At zero the lease is revoked.
	referenceCount atomic.Int64
	isExpired      atomic.Bool
	revoke         context.CancelFunc
}

// NewObjectName returns a unique pack name that carries the lease.
func (l *UploadLease) NewObjectName() string {
	return packmeta.NewObjectName(l.ID)
}

// Release ends one use of the lease. Call it once per Acquire, after the commit has returned or was abandoned.
func (l *UploadLease) Release() {
	if l.referenceCount.Add(-1) == 0 {
		l.revoke()
	}
}

// tryRetain adds a reference unless the lease has expired or is being revoked.
func (l *UploadLease) tryRetain() bool {
	for {
		count := l.referenceCount.Load()
		if count == 0 || l.isExpired.Load() {
			return false
		}
		if l.referenceCount.CompareAndSwap(count, count+1) {
			return true
		}
	}
}

// buildComparison returns the comparison that holds while the lease exists.
func (l *UploadLease) buildComparison() clientv3.Cmp {
	return buildUploadLeaseComparison(l.ID)
}

// buildUploadLeaseComparison returns the comparison that holds while the upload lease with the given ID exists.
func buildUploadLeaseComparison(id int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.CreateRevision(formatUploadFenceKey(id)), ">", 0)
}

// formatUploadFenceKey returns the second key of an upload lease. The first cannot be named after the ID, which is
// known only once it exists. Both are attached to one etcd lease, so they are deleted together.
func formatUploadFenceKey(id int64) string {
	return fmt.Sprintf("%s%016x", schema.UploadFencePrefix, id)
}

// checkExists returns ErrLeaseExpired if stored, the result of reading the fence key, is nil.
func (l *UploadLease) checkExists(stored *mvccpb.KeyValue) error {
	if stored == nil {
		l.isExpired.Store(true)
		return fmt.Errorf("%w: upload lease %d", metaapi.ErrLeaseExpired, l.ID)
	}
	return nil
}

// UploadLeases provides a process's current upload lease and rotates it. An idle process holds none.
type UploadLeases struct {
	client   *connection
	ctx      context.Context
	rotation time.Duration
	// semaphore guards current and rotateAt. Unlike a mutex, it can be abandoned when a context ends.
	semaphore chan struct{}
	current   *UploadLease
	rotateAt  time.Time
}

// NewUploadLeases returns a source of upload leases. They are revoked when ctx ends or the client is closed, so pass a
// context that outlasts a graceful drain.
func (c EntryStore) NewUploadLeases(ctx context.Context) *UploadLeases {
	return &UploadLeases{client: c.connection, ctx: ctx, rotation: UploadLeaseRotation, semaphore: make(chan struct{}, 1)}
}

// Acquire returns a lease that is renewed until it is released. Most calls do no I/O.
func (u *UploadLeases) Acquire(ctx context.Context) (*UploadLease, error) {
	select {
	case u.semaphore <- struct{}{}:
		defer func() { <-u.semaphore }()
	case <-ctx.Done():
		return nil, fmt.Errorf("acquire upload lease: %w: %w", metaapi.ErrUnavailable, ctx.Err())
	}
	if u.current != nil && time.Now().Before(u.rotateAt) && u.current.tryRetain() {
		return u.current, nil
	}
	lease, err := u.createLease(ctx)
	if err != nil {
		return nil, fmt.Errorf("acquire upload lease: %w", err)
	}
	u.current, u.rotateAt = lease, time.Now().Add(u.rotation)
	time.AfterFunc(u.rotation, lease.Release)
	return lease, nil
}

func (u *UploadLeases) createLease(ctx context.Context) (*UploadLease, error) {
	etcdLease, err := u.client.etcd.GrantLease(ctx, uploadLeaseTTL)
	if err != nil {
		return nil, err
	}
	key := fmt.Sprintf("%s%016x", schema.UploadLeasePrefix, etcdLease)
	stored, err := u.client.etcd.CreateLeasedKey(ctx, key, schema.EncodeBytes(nil), etcdLease)
	if err != nil {
		return nil, err
	}
	if _, err := u.client.etcd.CreateLeasedKey(ctx, formatUploadFenceKey(stored.CreateRevision), schema.EncodeBytes(nil), etcdLease); err != nil {
		return nil, err
	}
	leaseContext, revoke := context.WithCancel(u.ctx)
	lease := &UploadLease{ID: stored.CreateRevision, revoke: revoke}
	lease.referenceCount.Store(2) // One for the caller, and one that rotation releases.
	u.client.etcd.StartBackground(leaseContext, func(ctx context.Context) {
		u.client.etcd.MaintainLease(ctx, etcdLease, uploadLeaseTTL)
		lease.isExpired.Store(true)
	})
	return lease, nil
}

// UploadLeaseSet is the set of upload leases at one revision.
type UploadLeaseSet struct {
	Revision int64
	// LiveIDs is sorted.
	LiveIDs []int64
}

// IsGone reports whether the lease had ended by s.Revision. If so, an object that carries it may be deleted unless an
// entry, as of s.Revision or later, refers to it.
func (s UploadLeaseSet) IsGone(id int64) bool {
	_, isLive := slices.BinarySearch(s.LiveIDs, id)
	return id <= s.Revision && !isLive
}

// ListUploadLeases returns the upload leases at a linearizable revision.
func (c EntryStore) ListUploadLeases(ctx context.Context) (UploadLeaseSet, error) {
	ids, revision, err := etcdclient.ListValues(ctx, c.etcd, schema.UploadLeasePrefix, func(stored *mvccpb.KeyValue) (int64, error) {
		return stored.CreateRevision, nil
	})
	slices.Sort(ids)
	return UploadLeaseSet{Revision: revision, LiveIDs: ids}, err
}
