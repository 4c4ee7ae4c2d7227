package coordinator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
	"github.com/zorvane/zorvane/internal/query/coordinator"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/query/routing"
	"github.com/zorvane/zorvane/internal/query/worker"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestOnlyNewerViewRejectsKey(t *testing.T) {
	const workerRevision = 10
	storage, _ := createStorage(t, mediumFile)
	n := nodetest.Start(t, routing.Role, "worker-0")
	owner, knownHash, absentHash := newRequest(sumSQL).Tenant, tenant.HashSecret("known"), tenant.HashSecret("absent")
	view := clusterview.NewView(clusterview.ViewContents{
		Revision: workerRevision,
		Nodes:    []clusterview.Node{{Name: n.Name, Role: n.Role, URL: n.URL, IsLive: true}},
		Tenants:  []tenant.Tenant{owner},
		Keys:     []tenant.Key{{Tenant: owner.Ref(), Hash: knownHash}},
	})
	getView := func() *clusterview.View { return view }
	coordinator.Serve(t.Context(), n, worker.New(defaultConfig, storage.Store, n.Logger, n.Metrics), storage, getView)
	client := queryclient.NewClient(nodetest.Start(t, "gateway", "gateway-0").RPC, getView)
	runQuery := func(hash tenant.KeyHash, gatewayRevision int64) error {
		request := newRequest(sumSQL)
		request.Credential = &queryclient.Credential{KeyHash: hash, ViewRevision: gatewayRevision}
		_, err := client.Query(t.Context(), request)
		return err
	}

	require.NoError(t, runQuery(knownHash, workerRevision-1), "valid key on a stale gateway")
	require.NoError(t, runQuery(absentHash, workerRevision+1), "new key on a stale worker")
	err := runQuery(absentHash, workerRevision-1)
	require.True(t, apierror.HasCode(err, "invalid_key"), "revoked key on a stale gateway: %v", err)
	require.Equal(t, apierror.Unauthenticated, apierror.From(err).Class)
}
