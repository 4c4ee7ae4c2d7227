package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

func TestPruningErasesOnlyTheVersionsOfPrunedObjects(t *testing.T) {
	t.Parallel()
	_, backends := objstoretest.NewStore(1)
	versions, _ := objstoretest.NewStore(1)
	ctx, backend := t.Context(), objstoretest.VersionedBackend{Backend: backends[0], Versions: versions}
	store := objstore.NewStore([]objstore.Endpoint{{Location: "s3", Backend: backend}}, 1)
	needed := []string{objectPrefix + "old-2" + manifestSuffix, formatLogObjectName("1", 3, 5), formatLogObjectName("2", 1, 2)}
	for _, name := range append([]string{objectPrefix + "old" + manifestSuffix, objectPrefix + "old/part", formatLogObjectName("1", 1, 4)}, needed...) {
		require.NoError(t, store.PutCopy(ctx, "s3", name, []byte("metadata")))
	}
	for _, name := range needed {
		require.NoError(t, store.Delete(ctx, name))
	}
	require.NoError(t, deleteObjects(ctx, store, "s3", "old"))
	require.NoError(t, pruneLog(ctx, store, "s3", "1", 5))
	remaining, err := store.ListDeleted(ctx, "s3", "")
	require.NoError(t, err)
	require.ElementsMatch(t, needed, remaining)
}
