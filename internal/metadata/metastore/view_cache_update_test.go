package metastore

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOldUpdateDoesNotApplyToAnEqualBaseFile(t *testing.T) {
	cache := newTestCache(t)
	base := saveChange(t, cache, NewView(ViewContents{Revision: 1}), tenantPrefix+"first", testTenantValue)
	saveChange(t, cache, base, tenantPrefix+"second", testTenantValue)
	require.NoError(t, cache.save(base, tenantChanges{}))
	require.Equal(t, base.GetContents(), cache.load().GetContents())
}
