package gateway

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore/metastoretest"
	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
	"github.com/zorvane/zorvane/internal/platform/node"
	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestTenantsAndKeysDoNotChangeDuringAnUnfinishedRestore(t *testing.T) {
	c := startTestCluster(t, 1)
	c.createTenant("first", nil)
	_, err := connectEtcd(t, c).Put(t.Context(), "zorvane/config/restore", "\x01"+`{"revision": 1}`)
	require.NoError(t, err)
	gateway := c.gateways[0]
	for path, method := range map[string]string{"second": http.MethodPut, "first/keys": http.MethodPost, "first": http.MethodDelete} {
		gateway.send(t, method, "/admin/v1/tenants/"+path, testAdminToken, []byte("{}")).requireError(t, http.StatusServiceUnavailable, "restore_unfinished")
	}
	require.NoError(t, gateway.Metastore.Recovery.FinishRestore(t.Context(), true, recovery.RestoreEnds{}))
	c.createTenant("second", nil)
}

func TestRetentionChangeSucceedsOnlyIfARestoreKeepsIt(t *testing.T) {
	for syncErr, expected := range map[error]int{metaapi.ErrNotController: http.StatusServiceUnavailable, nil: http.StatusOK} {
		c := newTestCluster(t)
		c.startGateways(1)
		c.createTenant("first", map[string]any{"retention": "1h"})
		c.syncErr = syncErr
		updateTenant := func(method, limits string) int {
			return c.gateways[0].send(t, method, "/admin/v1/tenants/first", testAdminToken, []byte(`{"limits": `+limits+`}`)).status
		}
		require.Equal(t, http.StatusOK, updateTenant(http.MethodPatch, `{"weight": 2}`))
		require.Equal(t, expected, updateTenant(http.MethodPatch, `{"retention": "2h"}`))
		require.Equal(t, expected, updateTenant(http.MethodPut, `{"retention": "2h"}`))
		require.Equal(t, expected, updateTenant(http.MethodPut, `{}`))
		require.Equal(t, expected, updateTenant(http.MethodPut, `{}`), "the retry finds the default retention in force")
	}
}

func TestRevocationSucceedsOnlyIfARestoreKeepsIt(t *testing.T) {
	t.Parallel()
	for syncErr, expectedStatuses := range map[error][]int{
		metaapi.ErrNotController: {http.StatusServiceUnavailable, http.StatusServiceUnavailable},
		nil:                      {http.StatusOK, http.StatusNotFound},
	} {
		c := newTestCluster(t)
		c.startGateways(1)
		c.createTenant("first", nil)
		c.syncErr = syncErr
		gateway := c.gateways[0]
		owner, err := gateway.Metastore.GetTenant(t.Context(), "first")
		require.NoError(t, err)
		key, secret, err := gateway.Metastore.CreateKey(t.Context(), owner.Ref(), []tenant.Scope{tenant.ScopeQuery}, tenant.KeyOptions{})
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, gateway.send(t, http.MethodGet, "/v1/identity", secret, nil).status)
		for _, path := range []string{"first/keys/" + key.ID, "first"} {
			for _, expected := range expectedStatuses {
				require.Equal(t, expected, gateway.send(t, http.MethodDelete, "/admin/v1/tenants/"+path, testAdminToken, nil).status, "%s with %v", path, syncErr)
				require.Equal(t, http.StatusUnauthorized, gateway.send(t, http.MethodGet, "/v1/identity", secret, nil).status)
			}
		}
	}
}

func TestRecreatedTenantGetsNoKeyWhileARestoreWouldReplaceIt(t *testing.T) {
	t.Parallel()
	for syncErr, expectedKeyCount := range map[error]int{metaapi.ErrNotController: 0, nil: 1} {
		c := newTestCluster(t)
		c.startGateways(1)
		c.createTenant("first", nil)
		c.syncErr = syncErr
		gateway := c.gateways[0]
		gateway.send(t, http.MethodDelete, "/admin/v1/tenants/first", testAdminToken, nil)
		require.Equal(t, http.StatusOK, gateway.send(t, http.MethodPut, "/admin/v1/tenants/first", testAdminToken, []byte("{}")).status)
		reply := gateway.send(t, http.MethodPost, "/admin/v1/tenants/first/keys", testAdminToken, []byte(`{"scopes": ["ingest"]}`))
		keys, err := gateway.Metastore.ListKeys(t.Context(), "first")
		require.NoError(t, err)
		require.Len(t, keys, expectedKeyCount)
		if expectedKeyCount == 0 {
			reply.requireError(t, http.StatusServiceUnavailable, "not_backed_up")
		}
	}
}

func TestDelayedKeyCreationGivesNoKeyToARecreatedTenant(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	gateway := c.gateways[0]
	c.onSync = func() {
		assert.NoError(t, gateway.Metastore.DeleteTenant(t.Context(), "acme"))
		_, err := gateway.Metastore.PutTenant(t.Context(), "acme", tenant.Limits{})
		assert.NoError(t, err)
	}
	secretHash := tenant.HashSecret(tenant.GenerateSecret())
	_, err := gateway.Metastore.PutTenant(t.Context(), "acme", tenant.Limits{})
	require.NoError(t, err)
	for _, body := range []string{`{"scopes": ["ingest"]}`, `{"scopes": ["ingest"], "hash": "` + secretHash.String() + `"}`} {
		reply := gateway.send(t, http.MethodPost, "/admin/v1/tenants/acme/keys", testAdminToken, []byte(body))
		require.Equal(t, http.StatusNotFound, reply.status, body)
		keys, err := gateway.Metastore.ListKeys(t.Context(), "acme")
		require.NoError(t, err)
		require.Empty(t, keys, body)
	}
}

// addUnreachableNode stores the record of a node that is down.
func addUnreachableNode(t *testing.T, c *testCluster, role, name string) {
	store := metastoretest.Connect(t, c.metastore)
	defer store.Register(&node.Node{Name: name, Role: role, URL: "https://127.0.0.1:0"}).Close()
	_, err := store.WatchView("").WaitUntil(t.Context(), func(view *clusterview.View) bool {
		_, exists := view.GetNode(name)
		return exists
	})
	require.NoError(t, err)
}

func TestFailedRevocationNamesTheUnconfirmedNodes(t *testing.T) {
	t.Parallel()
	for syncErr, expectedStatus := range map[error]int{metaapi.ErrNotController: http.StatusServiceUnavailable, nil: http.StatusNotFound} {
		c := newTestCluster(t)
		c.startGateways(1)
		c.createTenant("first", nil)
		c.syncErr = syncErr
		addUnreachableNode(t, c, "gateway", "unreachable-gateway")
		require.NoError(t, c.gateways[0].Metastore.DeleteTenant(t.Context(), "first"))
		reply := c.gateways[0].send(t, http.MethodDelete, "/admin/v1/tenants/first", testAdminToken, nil)
		require.Equal(t, expectedStatus, reply.status)
		require.Contains(t, reply.body, "unreachable-gateway")
		admin := client.New(client.Config{URLs: []string{c.gateways[0].url}, Token: testAdminToken, MaxAttempts: 1})
		_, err := admin.RevokeKey(t.Context(), "first", "0123456789abcdef")
		admin.CloseIdleConnections()
		require.Equal(t, expectedStatus, client.GetStatus(err))
		require.ErrorContains(t, err, "unreachable-gateway")
	}
}

func TestQueueNodeIsRemovedOnlyIfNoRestoreNeedsIt(t *testing.T) {
	t.Parallel()
	for syncErr, expected := range map[error]int{metaapi.ErrNotController: http.StatusServiceUnavailable, nil: http.StatusOK} {
		c := newTestCluster(t)
		c.syncErr = syncErr
		c.startGateways(1)
		for role, expectedStatus := range map[string]int{"queue": expected, "writer": http.StatusOK} {
			addUnreachableNode(t, c, role, role)
			_, err := c.gateways[0].Views.Refresh(t.Context())
			require.NoError(t, err)
			_, err = c.gateways[0].Views.WaitUntil(t.Context(), func(view *clusterview.View) bool {
				n, _ := view.GetNode(role)
				return !n.IsLive
			})
			require.NoError(t, err)
			require.Equal(t, expectedStatus, c.gateways[0].send(t, http.MethodDelete, "/admin/v1/nodes/"+role, testAdminToken, nil).status, role)
		}
	}
}

func TestQueryOutageDelaysOnlyTheFirstReadiness(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		failCheck := func() error { return errors.New("no catalog answers") }
		var running, restarted startupCheck
		require.Error(t, running.checkOnce(failCheck))
		require.NoError(t, running.checkOnce(func() error { return nil }))
		require.NoError(t, running.checkOnce(failCheck))

		require.Error(t, restarted.checkOnce(failCheck))
		time.Sleep(startupTimeout + time.Second)
		require.NoError(t, restarted.checkOnce(failCheck))
	})
}

func connectEtcd(t *testing.T, c *testCluster) *clientv3.Client {
	etcd, err := clientv3.New(clientv3.Config{Endpoints: c.metastore.Endpoints})
	require.NoError(t, err)
	t.Cleanup(func() { _ = etcd.Close() })
	return etcd
}

func TestVersionIsRaisedOnlyIfARestoreKeepsIt(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	c.syncErr = metaapi.ErrNotController
	c.startGateways(1)
	raiseVersion := func(expectedCode string) {
		body := fmt.Appendf(nil, `{"version":%d}`, release.MaxClusterVersion)
		c.gateways[0].send(t, http.MethodPut, "/admin/v1/cluster-version", testAdminToken, body).requireError(t, http.StatusServiceUnavailable, expectedCode)
	}
	raiseVersion("not_backed_up")
	raiseVersion("not_backed_up")
	_, err := connectEtcd(t, c).Put(t.Context(), "zorvane/config/restore", "\x01"+`{"revision": 1}`)
	require.NoError(t, err)
	raiseVersion("restore_unfinished")
}

func TestGatewayAcceptsNoEventsAtAnUnsupportedClusterVersion(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	key := c.createTenant("acme", nil)
	_, err := connectEtcd(t, c).Put(t.Context(), "zorvane/config/version", "\x011")
	require.NoError(t, err)
	c.waitUntil(func() bool { return c.gateways[0].Views.GetView().ClusterVersion == 1 })
	c.gateways[0].ingest(t, key, repeatEvents(1)).requireError(t, http.StatusServiceUnavailable, "metastore_unavailable")
}

func TestRepeatedDeletionDeletesATenantThatARestoreBringsBack(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1), t.Context()
	store := c.gateways[0].Metastore
	deleted, err := store.PutTenant(ctx, "acme", tenant.Limits{})
	require.NoError(t, err)
	require.NoError(t, store.DeleteTenant(ctx, "acme"))
	transport := &replyLosingTransport{onLostReply: func() { assert.NoError(t, store.RecoverTenant(ctx, deleted.Ref())) }}
	admin := client.New(client.Config{URLs: []string{c.gateways[0].url}, Token: testAdminToken, HTTPClient: &http.Client{Transport: transport}})
	_, err = admin.DeleteTenant(ctx, "acme")
	require.NoError(t, err)
	_, err = admin.GetTenant(ctx, "acme")
	require.ErrorContains(t, err, "tenant_not_found")
}

// startQueueView registers a queue node that serves only its view, and waits until the first gateway knows it.
func startQueueView(t *testing.T, c *testCluster, name string) {
	store, n := metastoretest.Connect(t, c.metastore), nodetest.Start(t, "queue", name)
	store.WatchView("").ServePeers(n)
	t.Cleanup(store.Register(n).Close)
	c.waitUntil(func() bool {
		_, exists := c.gateways[0].Views.GetView().GetNode(name)
		return exists
	})
}

func TestTenantGetsNoKeyWhileNoRestoreWouldFindIt(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	c.syncErr = metaapi.ErrNotController
	c.startGateways(1)
	_, err := c.gateways[0].Metastore.PutTenant(t.Context(), "acme", tenant.Limits{})
	require.NoError(t, err)
	createKey := func() reply {
		return c.gateways[0].send(t, http.MethodPost, "/admin/v1/tenants/acme/keys", testAdminToken, []byte(`{"scopes": ["ingest"]}`))
	}
	createKey().requireError(t, http.StatusServiceUnavailable, "not_backed_up")
	for _, name := range []string{"queue-0", "queue-1"} { // Their views do not replace the change log.
		startQueueView(t, c, name)
		createKey().requireError(t, http.StatusServiceUnavailable, "not_backed_up")
	}
	keys, err := c.gateways[0].Metastore.ListKeys(t.Context(), "acme")
	require.NoError(t, err)
	require.Empty(t, keys)
	c.syncErr = nil
	require.Equal(t, http.StatusCreated, createKey().status)
}

// listHookTransport calls beforeList before it sends a request for the list of tenants.
type listHookTransport struct{ beforeList func() }

func (l listHookTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request.Close = true
	if request.URL.Path == "/admin/v1/tenants" {
		l.beforeList()
	}
	return http.DefaultTransport.RoundTrip(request)
}

func TestDeletionOfAMissingTenantKeepsOneThatIsCreatedMeanwhile(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1), t.Context()
	transport := listHookTransport{beforeList: func() {
		_, err := c.gateways[0].Metastore.PutTenant(ctx, "acme", tenant.Limits{})
		assert.NoError(t, err)
	}}
	admin := client.New(client.Config{URLs: []string{c.gateways[0].url}, Token: testAdminToken, HTTPClient: &http.Client{Transport: transport}})
	_, err := admin.DeleteTenant(ctx, "acme")
	require.ErrorContains(t, err, "was not deleted")
	_, err = admin.GetTenant(ctx, "acme")
	require.NoError(t, err)
}

func TestLaterKeyNeedsNoController(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	c.createTenant("acme", nil) // The fake change log leaves no record in the metastore, like a log that has restarted.
	c.syncErr = metaapi.ErrNotController
	gateway := c.gateways[0]
	createKey := func() reply {
		return gateway.send(t, http.MethodPost, "/admin/v1/tenants/acme/keys", testAdminToken, []byte(`{"scopes": ["ingest"]}`))
	}
	require.Equal(t, http.StatusCreated, createKey().status)

	keys, err := gateway.Metastore.ListKeys(t.Context(), "acme")
	require.NoError(t, err)
	for _, key := range keys {
		require.NoError(t, gateway.Metastore.RevokeKey(t.Context(), "acme", key.ID))
	}
	require.Equal(t, http.StatusCreated, createKey().status, "after the revocation of every key")
}
