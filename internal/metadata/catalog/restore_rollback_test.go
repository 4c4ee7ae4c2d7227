package catalog

import (
	"context"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogtest"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
)

func TestEntriesOfARolledBackStoreAreNotServed(t *testing.T) {
	replica := NewReplica(catalogtest.NewFakeSource(5), slog.New(slog.DiscardHandler))
	replica.CheckStore = func(context.Context) error { return metaapi.ErrRolledBack }
	ctx, cancel := context.WithTimeout(t.Context(), 10*storeCheckTimeout)
	defer cancel()
	require.ErrorIs(t, replica.loadAndWatch(ctx), metaapi.ErrRolledBack)
	require.False(t, replica.HasSnapshot())
}
