package erasure

import (
	"context"
	"time"

	"github.com/zorvane/zorvane/internal/controller/documentkeys"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
)

const (
	// requiredRotationCount rotations remove an AES key: the first makes it the previous one.
	requiredRotationCount = 2
	// rotationTimeout keeps one tenant's states from delaying the next sweep. That continues with those that are left.
	rotationTimeout = 10 * time.Second
)

// sweepRotation is the one rotation of a tenant's key that all of its deletions share in a sweep.
type sweepRotation struct {
	*documentkeys.Rotation
	isCommitted bool
	err         error
}

// checkAlerts reports whether the tenant's alerts have dropped the labels from before the deletion, and the AES key of those labels has
// since been replaced. The metastore's log keeps their encrypted values.
func (s *sweep) checkAlerts(record *metastore.DeletionRecord, progress *stageProgress) (bool, error) {
	ctx, cancel := context.WithTimeout(s.ctx, rotationTimeout)
	defer cancel()
	rotation := s.rotations[record.Tenant]
	if rotation == nil {
		rotation = &sweepRotation{}
		s.rotations[record.Tenant] = rotation
		rotation.Rotation, rotation.err = s.Keys.PrepareRotation(ctx, s.Store, record.Tenant)
	}
	if rotation.err != nil || rotation.OldestSnapshot < record.Snapshot {
		return false, rotation.err
	}
	if !rotation.isCommitted {
		if rotation.err = rotation.Commit(ctx); rotation.err == nil {
			rotation.err = s.Entries.Sync(ctx)
		}
		if rotation.isCommitted = rotation.err == nil; !rotation.isCommitted {
			return false, rotation.err
		}
	}
	record.CleanSnapshot = s.Entries.GetVersion().Snapshot
	progress.rotationCount++
	return progress.rotationCount >= requiredRotationCount, nil
}
