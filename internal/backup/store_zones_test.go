package backup

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

func TestNewControllerContinuesTheLogWithoutOneZone(t *testing.T) {
	ctx, l := t.Context(), startTestLog(t)
	l.Store, l.backends = objstoretest.NewStore(6)
	for index, backend := range l.backends {
		backend.SetZone(string("aabbcc"[index]))
	}
	require.NoError(t, l.flush(ctx))
	flushWithout := func(first, second int) error {
		for _, backend := range []*objstoretest.Backend{l.backends[first], l.backends[second]} {
			defer backend.SetZone(backend.GetZone())
			defer backend.SetHook(nil)
			backend.SetZone("")
			backend.SetHook(func(context.Context, objstoretest.Operation, string) error { return errors.New("connection refused") })
		}
		l.logWriter = &logWriter{Service: l.Service, leadership: l.leadership}
		return l.flush(ctx)
	}
	require.ErrorContains(t, flushWithout(1, 2), "2 of 6 endpoints failed")
	require.NoError(t, flushWithout(0, 1))

	_, err := l.Store.Put(ctx, formatLogObjectName(l.expected.ID, l.expected.Revision+50, l.expected.Revision+60), nil)
	require.NoError(t, err)
	require.ErrorIs(t, flushWithout(0, 1), metaapi.ErrRolledBack)
}

func TestLogContinuesInOneOfTwoZonesOnlyAfterTheOtherIsRemoved(t *testing.T) {
	ctx, l := t.Context(), startTestLog(t)
	l.Store, l.backends = objstoretest.NewStore(4)
	for index, backend := range l.backends {
		backend.SetZone(string("aabb"[index]))
	}
	require.NoError(t, l.flush(ctx))
	for _, backend := range l.backends[2:] {
		backend.SetHook(func(context.Context, objstoretest.Operation, string) error { return errors.New("connection refused") })
	}
	l.putTenant("acme")
	require.ErrorContains(t, (&logWriter{Service: l.Service, leadership: l.leadership}).flush(ctx), `outside zone "a"`)
	locations := l.Store.Locations()
	l.Store = objstore.NewStore([]objstore.Endpoint{{Location: locations[0], Backend: l.backends[0]}, {Location: locations[1], Backend: l.backends[1]}}, 2)
	require.NoError(t, (&logWriter{Service: l.Service, leadership: l.leadership}).flush(ctx))
}
