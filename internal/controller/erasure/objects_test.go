package erasure

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/payload"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/query/checkpoint"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
	"github.com/zorvane/zorvane/internal/storage/tokenindex"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestFailedListingOfVersionsEndsNoStage(t *testing.T) {
	owner := &tenant.Tenant{ID: "acme", Incarnation: 1}
	for name, isEnded := range map[string]func(*sweep, *metastore.DeletionRecord, *stageProgress) (bool, error){
		payload.Object{}.FormatName():                    (*sweep).checkPayloads,
		checkpoint.NewName(owner, time.Now()):            (*sweep).checkCheckpoints,
		tokenindex.NewPartName(owner.Ref(), tenant.Logs): (*sweep).checkIndexes,
	} {
		_, backends := objstoretest.NewStore(1)
		versions, versionBackends := objstoretest.NewStore(1)
		store := objstore.NewStore([]objstore.Endpoint{{Location: "s3", Backend: objstoretest.VersionedBackend{Backend: backends[0], Versions: versions}}}, 1)
		require.NoError(t, store.Delete(t.Context(), name))
		hasStageEnded := func() bool {
			s := &sweep{Manager: NewManager(Dependencies{Objects: store}), ctx: t.Context(), listings: map[string]listing{}}
			hasEnded, err := isEnded(s, &metastore.DeletionRecord{Tenant: owner.Ref(), Snapshot: 5}, &stageProgress{})
			return hasEnded && err == nil
		}
		versionBackends[0].SetHook(func(context.Context, objstoretest.Operation, string) error { return objstore.ErrInvalidRange })
		require.False(t, hasStageEnded(), name)
		versionBackends[0].SetHook(nil)
		require.False(t, hasStageEnded(), name)
		require.NoError(t, store.EraseDeleted(t.Context(), "s3", []string{name}))
		require.True(t, hasStageEnded(), name)
	}
}
