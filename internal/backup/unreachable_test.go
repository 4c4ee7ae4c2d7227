package backup

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/payload"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

func refuseConnection(context.Context, objstoretest.Operation, string) error {
	return errors.New("connection refused")
}

func TestListFailsIfUnreachableLocationsCanHaveEveryCopy(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		store, backends := objstoretest.NewStore(3)
		for _, location := range store.Locations()[:2] {
			require.NoError(t, store.PutCopy(t.Context(), location, objectPrefix+"newest"+manifestSuffix, []byte{0}))
		}
		backends[0].SetHook(objstoretest.Freeze)
		names, err := List(t.Context(), store)
		require.NoError(t, err)
		require.Equal(t, []string{"newest"}, names)
		backends[1].SetHook(objstoretest.Freeze)
		_, err = List(t.Context(), store)
		require.ErrorContains(t, err, "location memory-1")
	})
}

func TestPayloadOnAnUnreachableLocationIsNoProblem(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		store, backends := objstoretest.NewStore(3)
		object, found := payload.Object{Size: 1}, &inspection{}
		require.NoError(t, store.PutCopy(t.Context(), "memory-1", object.FormatName(), []byte{0}))
		backends[1].SetHook(objstoretest.Freeze)
		err := Finisher{Store: store}.inspectPayloads(t.Context(), found, map[payload.Object]struct{}{object: {}})
		require.ErrorContains(t, err, "bring memory-1 back")
		require.Empty(t, found.problems)
	})
}

func TestLogObjectOnAnUnreachableLocationIsNoGap(t *testing.T) {
	t.Parallel()
	ctx, l := t.Context(), startTestLogWithEndpoints(t, 2)
	l.putTenant("first")
	require.NoError(t, l.flush(ctx))
	require.NoError(t, l.Store.Delete(ctx, l.listObjects()[0].Name, "memory-0"))
	l.backends[1].SetHook(refuseConnection)
	_, err := l.readRevisions(l.expected.StartRevision)
	require.NotErrorIs(t, err, ErrLogGap)
	require.ErrorContains(t, err, "bring memory-1 back")
}
