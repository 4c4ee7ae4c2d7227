package metastore

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/tenant"
)

func newDashboard(id any, size int) Document {
	return Document{ID: fmt.Sprint(id), Definition: []byte(strings.Repeat("1", size))}
}

func TestConcurrentCreationsDoNotExceedTheDashboardCount(t *testing.T) {
	t.Parallel()
	url := startTestServer(t)
	ctx, client := t.Context(), connectTestClient(t, url)
	owner, err := client.PutTenant(ctx, "acme", tenant.Limits{})
	require.NoError(t, err)
	for index := range DashboardKind.MaxCount - 1 {
		require.NoError(t, client.PutDocument(ctx, DashboardKind, owner.Ref(), newDashboard(index, 1), ""))
	}
	gateways := make([]*Client, 8)
	for index := range gateways {
		gateways[index] = connectTestClient(t, url)
		_, err := gateways[index].ReadRevision(ctx)
		require.NoError(t, err)
	}
	var group sync.WaitGroup
	for index, gateway := range gateways {
		group.Go(func() {
			err := gateway.PutDocument(ctx, DashboardKind, owner.Ref(), newDashboard(DashboardKind.MaxCount+index, 1), "")
			assert.True(t, err == nil || apierror.HasCode(err, "too_many_dashboards"), "%v", err)
		})
	}
	group.Wait()
	dashboards, err := client.ListDocuments(ctx, DashboardKind, owner.Ref())
	require.NoError(t, err)
	require.Len(t, dashboards, DashboardKind.MaxCount)
}

func TestTenantSpaceCountsEarlierDashboardsAndReleasesWritesAfterCompactions(t *testing.T) {
	ctx, client := startTestClient(t)
	owner, err := client.PutTenant(ctx, "acme", tenant.Limits{})
	require.NoError(t, err)
	const size = 999
	const valueBytes = size + 1 + valueOverheadBytes
	maintainSpace := func(compactedRevision int64) int64 {
		usedBytes, err := client.MaintainTenantSpace(ctx, TenantSpaceLimits{MaxStoredBytes: 1 << 20, MaxHistoryBytes: 1 << 20, TenantCount: 1}, compactedRevision)
		require.NoError(t, err)
		return usedBytes
	}
	require.NoError(t, client.PutDocument(ctx, DashboardKind, owner.Ref(), newDashboard("earlier", size), ""))
	require.Zero(t, maintainSpace(0))

	require.NoError(t, connectWithLostReply(t, client).PutDocument(ctx, DashboardKind, owner.Ref(), newDashboard("later", size), ""))
	writeRevision, err := client.ReadRevision(ctx)
	require.NoError(t, err)
	for range 3 {
		require.EqualValues(t, 3*valueBytes, maintainSpace(writeRevision-1), "two values, and a write that the history has")
	}
	require.EqualValues(t, 2*valueBytes, maintainSpace(writeRevision))

	require.NoError(t, connectWithLostReply(t, client).DeleteDocument(ctx, DashboardKind, owner.Ref(), "earlier", nil))
	require.EqualValues(t, valueBytes, maintainSpace(writeRevision))
	require.True(t, apierror.HasCode(client.DeleteDocument(ctx, DashboardKind, owner.Ref(), "earlier", nil), "dashboard_not_found"))
}

func TestConcurrentWritesOfTenantsShareTransactionsAndKeepExactAccounts(t *testing.T) {
	ctx, client := startTestClient(t)
	const tenantCount, size = 100, 999
	const valueBytes = size + 1 + valueOverheadBytes
	limits := TenantSpaceLimits{MaxStoredBytes: 1 << 30, MaxHistoryBytes: 1 << 30, TenantCount: tenantCount}
	_, err := client.MaintainTenantSpace(ctx, limits, 0)
	require.NoError(t, err)
	owners := make([]tenant.Tenant, tenantCount)
	for index := range owners {
		owners[index], err = client.PutTenant(ctx, fmt.Sprint("tenant-", index), tenant.Limits{})
		require.NoError(t, err)
	}
	revisionBefore, err := client.ReadRevision(ctx)
	require.NoError(t, err)
	var group sync.WaitGroup
	for _, owner := range owners {
		for _, id := range []string{"first", "second"} {
			group.Go(func() {
				assert.NoError(t, client.PutDocument(ctx, DashboardKind, owner.Ref(), newDashboard(id, size), ""))
			})
		}
		group.Go(func() {
			err := client.PutDocument(ctx, DashboardKind, owner.Ref(), newDashboard("refused", size), "*")
			assert.True(t, apierror.HasCode(err, "dashboard_changed"), "%v", err)
		})
	}
	group.Wait()
	revision, err := client.ReadRevision(ctx)
	require.NoError(t, err)
	require.Less(t, revision-revisionBefore, int64(tenantCount))
	usedBytes, err := client.MaintainTenantSpace(ctx, limits, 0)
	require.NoError(t, err)
	require.EqualValues(t, 2*tenantCount*2*valueBytes, usedBytes, "each value is stored, and in the history")
}
