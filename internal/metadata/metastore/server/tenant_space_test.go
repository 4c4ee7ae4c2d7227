package server

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/tenant"
)

// startSmallStore returns a store of the newest cluster version, with tenantCount tenants.
func startSmallStore(t *testing.T, retention time.Duration, tenantCount int) (c *testCluster, owners []tenant.Ref) {
	c = newTestCluster(t, 1)
	c.members[0].config.MaxSizeBytes, c.members[0].config.HistoryRetention = 8<<20, retention
	c.create(func(config *Config) { config.Bootstrap = true })
	for index := range tenantCount {
		owner, err := c.client.PutTenant(t.Context(), fmt.Sprint("owner-", index), tenant.Limits{})
		require.NoError(t, err)
		owners = append(owners, owner.Ref())
	}
	_, err := c.client.Campaign(t.Context(), "catalog-0")
	require.NoError(t, err)
	return c, owners
}

func (c *testCluster) putDashboard(owner tenant.Ref, id string, version, size int) error {
	return c.client.PutDocument(c.t.Context(), metastore.DashboardKind, owner, metastore.Document{ID: id, Definition: fmt.Appendf(nil, `"%0*d"`, size, version)}, "")
}

// fillShare saves large dashboards until owner has no space for more, and returns their number.
func (c *testCluster) fillShare(owner tenant.Ref) (savedCount int) {
	var err error
	c.waitUntil("a dashboard is refused for good", func() bool {
		if err = c.putDashboard(owner, fmt.Sprint(savedCount), 0, 60_000); err == nil {
			savedCount++
		}
		// A save that takes longer than the store's history retention gets revision_compacted, which a client repeats.
		return err != nil && !apierror.HasCode(err, "write_share_exceeded") && !apierror.HasCode(err, "revision_compacted")
	})
	require.True(c.t, apierror.HasCode(err, "space_share_exceeded"), "%v", err)
	return savedCount
}

func TestDashboardsFillNeitherTheStoreNorTheSpaceOfOtherTenants(t *testing.T) {
	c, owners := startSmallStore(t, 100*time.Millisecond, 7)
	firstCount := c.fillShare(owners[0])
	for _, owner := range owners[1:] {
		require.Positive(t, c.fillShare(owner), owner.ID)
	}
	view, err := c.client.LoadView(t.Context())
	require.NoError(t, err)
	require.False(t, view.IsFull)

	require.NoError(t, c.client.DeleteTenant(t.Context(), owners[0].ID))
	c.waitUntil("another tenant gets the space of the deleted one", func() bool {
		for index := range firstCount / 2 {
			if c.putDashboard(owners[6], fmt.Sprint(index), 0, 60_000) != nil {
				return false
			}
		}
		return true
	})
}

func TestRewrittenDashboardDoesNotFillTheStoreWithItsHistory(t *testing.T) {
	c, owners := startSmallStore(t, time.Hour, 2)
	var err error
	version := 0
	c.waitUntil("a save is refused", func() bool {
		version++
		err = c.putDashboard(owners[0], "main", version, 10_000)
		return err != nil
	})
	require.True(t, apierror.HasCode(err, "write_share_exceeded"), "%v", err)
	require.NoError(t, c.putDashboard(owners[1], "main", 0, 60_000))
	require.NoError(t, c.client.DeleteDocument(t.Context(), metastore.DashboardKind, owners[0], "main", nil))
}
