// Package metaapi has the metastore's errors, limits and well-known names, so that code can use them without depending on etcd.
package metaapi

import "github.com/zorvane/zorvane/internal/platform/apierror"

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
	// ErrRestoreUnfinished means that the store was restored, and that recovery.Store.FinishRestore has not been called.
	ErrRestoreUnfinished = apierror.New(apierror.Unavailable, "restore_unfinished", "the restore is unfinished: run zorvane metastore-admin finish-restore")
)

// NewInvalidError reports err as an invalid argument with the given code.
func NewInvalidError(code string, err error) error {
	return apierror.New(apierror.Invalid, code, "%v", err)
}

// NewNotFoundError returns the error with the code kind + "_not_found".
func NewNotFoundError(kind, id string) error {
	return apierror.New(apierror.NotFound, kind+"_not_found", "%s %.100q does not exist", kind, id)
}
