package server

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/zorvane/zorvane/internal/platform/retry"
)

var (
	errNotVerified = status.Error(codes.Unavailable, "this metastore member has not verified its data yet")
	errStopping    = status.Error(codes.Unavailable, "this metastore member is stopping")
)

// checkServing returns errNotVerified unless every record that the member has read so far was intact. It is called before a request is
// handled, and again before each reply is sent.
func (r *runningMember) checkServing() error {
	if !r.isServing.Load() {
		return errNotVerified
	}
	// isServing is read again, because it is cleared before a new database is wrapped.
	if database, isChecked := r.database.load().(*checkedBackend); !isChecked || database.getCorruption() != nil || !r.isServing.Load() {
		r.requestVerification()
		return errNotVerified
	}
	return nil
}

// getCorruption returns an error if a read has found a corrupt record.
func (r *runningMember) getCorruption() error {
	if database, isChecked := r.database.load().(*checkedBackend); isChecked {
		return database.getCorruption()
	}
	return nil
}

func (r *runningMember) requestVerification() {
	select {
	case r.verificationRequests <- struct{}{}:
	default:
	}
}

func (r *runningMember) interceptCall(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	if err := r.checkServing(); err != nil {
		return nil, err
	}
	// A removal stops etcd while its gRPC server runs, and a read of the closed database panics.
	if !r.storeMutex.TryRLock() {
		return nil, errStopping
	}
	defer r.storeMutex.RUnlock()
	// etcd serves for a second after it has applied its own removal, and its Status then panics.
	if server := r.etcd.Server; !server.IsMemberExist(server.MemberID()) {
		return nil, errStopping
	}
	response, err := handler(ctx, request)
	if err := r.checkServing(); err != nil {
		return nil, err
	}
	return response, err
}

func (r *runningMember) interceptStream(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	if err := r.checkServing(); err != nil {
		return err
	}
	if err := handler(server, checkedStream{ServerStream: stream, running: r}); err != nil {
		return err
	}
	if info.FullMethod == pb.Maintenance_Snapshot_FullMethodName {
		if err := r.checkAllRecords(stream.Context()); err != nil {
			return errNotVerified
		}
	}
	return r.checkServing()
}

// checkAllRecords follows a snapshot, which copies the file without reading its records. A corrupt record of the snapshot
// still exists, or a compaction has read it.
func (r *runningMember) checkAllRecords(ctx context.Context) error {
	if !r.storeMutex.TryRLock() {
		return errNotRunning
	}
	defer r.storeMutex.RUnlock()
	revision := r.etcd.Server.KV().Rev()
	database, isChecked := r.database.load().(*checkedBackend)
	if !isChecked {
		return errDatabaseReplaced
	}
	return database.checkAllRecords(ctx, revision)
}

type checkedStream struct {
	grpc.ServerStream
	running *runningMember
}

func (s checkedStream) SendMsg(message any) error {
	if err := s.running.checkServing(); err != nil {
		return err
	}
	return s.ServerStream.SendMsg(message)
}

// addChecksums puts a checkedBackend under the store.
func (r *runningMember) addChecksums(ctx context.Context) error {
	if !r.storeMutex.TryRLock() {
		return errRemoved
	}
	defer r.storeMutex.RUnlock()
	for !r.database.tryWrap(func(database backend.Backend) backend.Backend {
		return newCheckedBackend(database, r.requestVerification)
	}) {
		if !retry.Sleep(ctx, minPollInterval) {
			return ctx.Err()
		}
	}
	return nil
}

// verifyDatabase adds checksums to a database that has none yet, and has another member confirm it.
func (m *member) verifyDatabase(ctx context.Context, running *runningMember) error {
	if m.getVerificationState(running).IsCopy {
		if err := m.disk.markCopied(); err != nil {
			return err
		}
	}
	if err := running.addChecksums(ctx); err != nil {
		return err
	}
	return m.verifyKeys(ctx, running)
}

// monitorDatabase verifies each snapshot that replaces the database of a serving member. It returns errDiverged after a corrupt read.
func (m *member) monitorDatabase(ctx context.Context, running *runningMember) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-running.verificationRequests:
		}
		if database, isChecked := running.database.load().(*checkedBackend); isChecked {
			if err := database.getCorruption(); err != nil {
				return err
			}
			continue
		}
		running.isServing.Store(false)
		if err := m.verifyDatabase(ctx, running); err != nil {
			return err
		}
		if err := m.disk.markVerified(); err != nil {
			return err
		}
		running.isServing.Store(true)
	}
}
