package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/release"
)

const (
	// minReservedBytes is room for the writes that are admitted between two checks of a small store.
	minReservedBytes = 256 << 20
	// resumePercent is the share of the soft limit below which a full store accepts growth again.
	resumePercent = 90
	// defragmentPercent is the share of the hard quota at which the file is rewritten. etcd compares its quota with the
	// size of the file, which deletions do not reduce.
	defragmentPercent = 90
	// pressureDivisor shortens the history of a full store. Some must remain, or a catalog could never finish its scan.
	pressureDivisor = 4
	// The values that tenants write, and their history, may take these fractions of the soft limit in addition to it.
	tenantValuesDivisor, tenantHistoryDivisor = 4, 8
)

// computeHardQuota returns etcd's quota. At the quota etcd refuses every put, including those of compactions and leases,
// which a full store needs in order to drain. So growth stops at the soft limit, and the rest is reserved for them.
func computeHardQuota(softLimit int64) int64 {
	return softLimit + max(softLimit, minReservedBytes)
}

// spaceManager bounds the size of one member's database.
type spaceManager struct {
	server    *etcdserver.EtcdServer
	client    *metastore.Client
	watcher   *metastore.Watcher
	logger    *slog.Logger
	softLimit int64
	retention time.Duration

	// samples dates recent revisions by the monotonic clock, oldest first.
	samples        []revisionSample
	lastCompaction time.Time
	// releasedRevision is the View.DeletionsRevision up to which deleted tenants have no tenant space.
	releasedRevision int64
}

type revisionSample struct {
	time     time.Time
	revision int64
	// tenantBytes is the use of tenant space. Only the leader reads it.
	tenantBytes int64
}

func (s *spaceManager) run(ctx context.Context) error {
	return repeatUntilError(ctx, min(time.Second, s.retention/pressureDivisor), func() error {
		stepContext, cancel := context.WithTimeout(ctx, barrierTimeout)
		defer cancel()
		if err := s.reclaimSpace(stepContext); err != nil && ctx.Err() == nil {
			s.logger.Warn("metastore maintenance failed", "error", err)
		}
		return nil
	})
}

func (s *spaceManager) reclaimSpace(ctx context.Context) error {
	isFull, hasAlarm := s.watcher.GetView().IsFull, len(s.server.Alarms()) > 0
	retention := s.retention
	if isFull || hasAlarm {
		retention /= pressureDivisor
		s.server.Backend().ForceCommit() // Freed pages are counted only by a later transaction.
	}
	s.samples = append(s.samples, revisionSample{time: time.Now(), revision: s.server.KV().Rev()})
	for len(s.samples) > 1 && time.Since(s.samples[1].time) >= retention {
		s.samples = s.samples[1:]
	}
	err := s.reclaimFile(ctx)
	if s.server.Leader() != s.server.MemberID() {
		return err
	}
	err = errors.Join(err, s.compactHistory(ctx, retention))
	size := s.server.Backend().SizeInUse() // It precedes the read of the accounts, which then cover every value in it.
	err = errors.Join(err, s.maintainTenantSpace(ctx))
	// A deleted value leaves its account at once, and the database only with its history.
	size -= slices.MaxFunc(s.samples, func(a, b revisionSample) int { return cmp.Compare(a.tenantBytes, b.tenantBytes) }).tenantBytes
	if isFull && size < s.softLimit/100*resumePercent || !isFull && size > s.softLimit {
		s.logger.Warn("the metastore crossed its size limit", "full", !isFull, "size_bytes", size, "limit_bytes", s.softLimit)
		err = errors.Join(err, s.client.SetFull(ctx, !isFull))
	}
	return err
}

// maintainTenantSpace sets the tenantBytes of the last sample.
func (s *spaceManager) maintainTenantSpace(ctx context.Context) (err error) {
	view := s.watcher.GetView()
	if view.ClusterVersion < release.ClusterVersion3 {
		return nil // A gateway of the previous release would change dashboards without their accounts.
	}
	limits := metastore.TenantSpaceLimits{
		MaxStoredBytes: s.softLimit / tenantValuesDivisor, MaxHistoryBytes: s.softLimit / tenantHistoryDivisor, TenantCount: view.GetTenantCount(),
	}
	s.samples[len(s.samples)-1].tenantBytes, err = s.client.MaintainTenantSpace(ctx, limits, s.server.KV().FirstRev())
	if err == nil && view.DeletionsRevision != s.releasedRevision && view.Restore == (clusterview.Restore{}) {
		if err = s.client.ReleaseDeletedTenantSpace(ctx, view); err == nil {
			s.releasedRevision = view.DeletionsRevision
		}
	}
	return err
}

// compactHistory drops the revisions that are older than retention. It runs a few times per retention period.
func (s *spaceManager) compactHistory(ctx context.Context, retention time.Duration) error {
	oldest := s.samples[0]
	if time.Since(oldest.time) < retention || time.Since(s.lastCompaction) < retention/2 || oldest.revision <= s.server.KV().FirstRev() {
		return nil
	}
	s.lastCompaction = time.Now()
	if _, err := s.server.Compact(ctx, &pb.CompactionRequest{Revision: oldest.revision}); err != nil && !errors.Is(err, mvcc.ErrCompacted) {
		return fmt.Errorf("compact the history to revision %d: %w", oldest.revision, err)
	}
	return nil
}

// reclaimFile shrinks a file that is near etcd's quota, and clears the space alarms that this member can answer for.
func (s *spaceManager) reclaimFile(ctx context.Context) error {
	backend, threshold := s.server.Backend(), computeHardQuota(s.softLimit)/100*defragmentPercent
	if size := backend.Size(); size >= threshold && backend.SizeInUse() < size/100*defragmentPercent {
		s.logger.Warn("defragmenting the metastore's database", "file_bytes", size, "used_bytes", backend.SizeInUse())
		if err := s.server.Defragment(); err != nil {
			return fmt.Errorf("defragment: %w", err)
		}
	}
	for _, alarm := range s.server.Alarms() {
		isOwn := alarm.MemberID == uint64(s.server.MemberID()) || s.server.Leader() == s.server.MemberID()
		if alarm.Alarm != pb.AlarmType_NOSPACE || !isOwn || backend.Size() >= threshold {
			continue
		}
		request := &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, MemberID: alarm.MemberID, Alarm: alarm.Alarm}
		if _, err := s.server.Alarm(ctx, request); err != nil {
			return fmt.Errorf("clear the space alarm of member %x: %w", alarm.MemberID, err)
		}
	}
	return nil
}
