package compaction_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/controller/storagetest"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

func TestForcedCompactionWaitsForDeferredClaims(t *testing.T) {
	c, first, _ := storagetest.StartWithTwoTenants(t)
	c.StartCatalog()
	c.StartCompactor()
	require.NoError(t, c.Catalog.Compact(t.Context()), "a controller is elected")
	c.Commit(storagetest.File{Stream: first, Data: []byte("record"), IsQuarantined: true, Reason: packmeta.ReasonClaimDeferred})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	require.Error(t, c.Catalog.Compact(ctx))
	require.NoError(t, c.Metastore.DeleteTenant(t.Context(), "first"))
	require.NoError(t, c.Catalog.Compact(t.Context()))
}
