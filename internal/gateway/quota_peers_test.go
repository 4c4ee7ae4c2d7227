package gateway

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/quota"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore/metastoretest"
	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestGatewaysWithoutLeasesShareOneQuota(t *testing.T) { checkQuotaBesideCrashedGateways(t, false) }

// Without a metastore quorum, the lease of a crashed gateway does not expire.
func TestGatewaysWithUnexpiredLeasesShareOneQuota(t *testing.T) {
	t.Parallel()
	checkQuotaBesideCrashedGateways(t, true)
}

func checkQuotaBesideCrashedGateways(t *testing.T, isLive bool) {
	c := newTestCluster(t)
	var servers []*Server
	var nodes []clusterview.Node
	for index := range 2 {
		n, storeClient := nodetest.Start(t, Role, fmt.Sprint("gateway-", index)), metastoretest.Connect(t, c.metastore)
		server := NewServer(n, c.config, Dependencies{
			Metastore: storeClient, Views: storeClient.WatchView(""), Queue: c.queue, Catalog: fakeCatalog{}, Queries: fakeQueries{},
		})
		server.ingestAPI.Quotas.CallTimeout = waitTimeout
		servers = append(servers, server)
		// Every call to a node without a URL fails.
		nodes = append(nodes, clusterview.Node{Name: n.Name, Role: Role, URL: n.URL, IsLive: isLive},
			clusterview.Node{Name: fmt.Sprint("crashed-", index), Role: Role, IsLive: isLive})
	}
	for _, server := range servers {
		server.applyView(clusterview.NewView(clusterview.ViewContents{Revision: 1, Nodes: nodes}))
	}
	limits := tenant.Limits{IngestEventsPerSecond: 1}.WithDefaults()
	for tenantIndex := range 40 {
		ref := tenant.Ref{ID: fmt.Sprint("tenant-", tenantIndex), Incarnation: 1}
		for serverIndex, server := range servers {
			account := server.ingestAPI.Quotas.NewAccount(ref)
			account.Check(&limits, 1)
			require.Equal(t, serverIndex > 0, account.Charge(quota.NewCost(1000, 1000)).IsRefused(), "%s on gateway %d", ref.ID, serverIndex)
		}
	}
}
