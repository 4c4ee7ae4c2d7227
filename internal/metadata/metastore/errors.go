package metastore

import (
	"context"
	"errors"
	"fmt"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/zorvane/zorvane/internal/platform/apierror"
)

// Errors to test with errors.Is. Each is an *apierror.Error.
var (
	// ErrUnavailable means that no member answered in time. The outcome of a write is unknown: it may have been
	// applied, or may be applied later.
	ErrUnavailable = apierror.New(apierror.Unavailable, "metastore_unavailable", "the metadata store is unavailable")
	// ErrFenced means that the caller lost the partition or the controller election. Nothing was written.
	ErrFenced = apierror.New(apierror.Fenced, "fenced", "fenced")
	// ErrConflict means that the stored state differs from what the caller expected. Read it again.
	ErrConflict = apierror.New(apierror.Fenced, "metastore_conflict", "concurrent modification")
	// ErrLeaseExpired means that a lease no longer exists. An object uploaded under it must be uploaded again.
	ErrLeaseExpired = apierror.New(apierror.Fenced, "lease_expired", "lease expired")
	// ErrFull means that the store refuses to grow until compaction or retention has freed space.
	ErrFull = apierror.New(apierror.Unavailable, "metastore_full", "the metadata store is full")
	// ErrCompacted means that the requested revision is no longer in the history. Scan again.
	ErrCompacted = apierror.New(apierror.Unavailable, "revision_compacted", "the revision is no longer in the metadata store's history")
	// ErrRolledBack means that a majority of the members has lost acknowledged writes.
	ErrRolledBack = apierror.New(apierror.Unavailable, "metastore_rolled_back", "the metadata store was rolled back and must be restored")
	// ErrNotController means that the catalog that was called is not the elected controller, or that none is elected.
	ErrNotController = apierror.New(apierror.Unavailable, "not_controller", "this catalog is not the elected controller")
	// ErrRestoreUnfinished means that the store was restored, and that RecoveryStore.FinishRestore has not been called.
	ErrRestoreUnfinished = apierror.New(apierror.Unavailable, "restore_unfinished", "the restore is unfinished: run zorvane metastore-admin finish-restore")
)

// classifyPermanentError returns the error to report for an etcd error that no retry can fix, and nil for any other.
func classifyPermanentError(err error) error {
	err = rpctypes.Error(err)
	code := status.Code(err)
	if etcdError, ok := errors.AsType[rpctypes.EtcdError](err); ok {
		code = etcdError.Code()
	}
	switch {
	case errors.Is(err, rpctypes.ErrNoSpace):
		return ErrFull
	case errors.Is(err, rpctypes.ErrCompacted):
		return ErrCompacted
	case errors.Is(err, rpctypes.ErrLeaseNotFound):
		return ErrLeaseExpired
	case errors.Is(err, rpctypes.ErrTooManyRequests):
		return nil
	case code == codes.InvalidArgument, code == codes.ResourceExhausted, code == codes.PermissionDenied, code == codes.Unauthenticated:
		return apierror.New(apierror.Invalid, "metastore_rejected", "the metadata store rejected the request: %v", err)
	}
	return nil
}

// newUnavailableError wraps ErrUnavailable and, if ctx has ended, its error.
func newUnavailableError(ctx context.Context, e *endpoint, lastError error) error {
	if ctx.Err() == nil || errors.Is(lastError, ctx.Err()) {
		return fmt.Errorf("%w: %s: %w", ErrUnavailable, e.url, lastError)
	}
	return fmt.Errorf("%w: %w: %s: %w", ErrUnavailable, ctx.Err(), e.url, lastError)
}

func newInvalidError(code string, err error) error {
	return apierror.New(apierror.Invalid, code, "%v", err)
}

func newNotFoundError(kind, id string) error {
	return apierror.New(apierror.NotFound, kind+"_not_found", "%s %.100q does not exist", kind, id)
}
