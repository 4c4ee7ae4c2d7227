package backup

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

// The record of a pruned backup is deleted after a success, and nothing erases its versions then.
func TestPruningFailsIfVersionsCannotBeListed(t *testing.T) {
	t.Parallel()
	_, backends := objstoretest.NewStore(1)
	versions, versionBackends := objstoretest.NewStore(1)
	store := objstore.NewStore([]objstore.Endpoint{{Location: "s3", Backend: objstoretest.VersionedBackend{Backend: backends[0], Versions: versions}}}, 1)
	versionBackends[0].SetHook(func(_ context.Context, operation objstoretest.Operation, _ string) error {
		if operation == objstoretest.List {
			return objstore.ErrInvalidRange // It is not retried.
		}
		return nil
	})
	require.Error(t, deleteObjects(t.Context(), store, "s3", "old"))
	require.Error(t, pruneLog(t.Context(), store, "s3", "1", 5))
}
