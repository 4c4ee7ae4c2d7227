package metastore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
)

func TestOldUpdateDoesNotApplyToAnEqualBaseFile(t *testing.T) {
	cache := newTestCache(t)
	base := saveChange(t, cache, clusterview.NewView(clusterview.ViewContents{Revision: 1}), schema.TenantPrefix+"first", testTenantValue)
	saveChange(t, cache, base, schema.TenantPrefix+"second", testTenantValue)
	require.NoError(t, cache.save(base, tenantChanges{}))
	require.Equal(t, base.GetContents(), cache.load().GetContents())
}
