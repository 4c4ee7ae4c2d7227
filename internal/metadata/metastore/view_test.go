package metastore

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/internal/etcdtest"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/node"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestTenantLifecycle(t *testing.T) {
	ctx, client := startTestClient(t)
	watcher := client.WatchView("")
	empty, err := watcher.WaitUntil(ctx, func(view *clusterview.View) bool { return view.Revision > 0 })
	require.NoError(t, err)
	first, err := connectWithLostReply(t, client).PutTenant(ctx, "acme", tenant.Limits{})
	require.NoError(t, err)
	require.False(t, empty.IsTenantDeleted(first.Ref()), "the tenant is newer than the view")
	updated, err := client.PutTenant(ctx, "acme", tenant.Limits{Weight: 2})
	require.NoError(t, err)
	require.Equal(t, first.Ref(), updated.Ref())
	key, secret, err := connectWithLostReply(t, client).CreateKey(ctx, first.Ref(), []tenant.Scope{tenant.ScopeQuery}, tenant.KeyOptions{})
	require.NoError(t, err)
	revoked, _, err := client.CreateKey(ctx, first.Ref(), []tenant.Scope{tenant.ScopeIngest}, tenant.KeyOptions{})
	require.NoError(t, err)
	require.NoError(t, client.RevokeKey(ctx, "acme", revoked.ID))
	require.NoError(t, client.PutDocument(ctx, DashboardKind, first.Ref(), Document{ID: "main", Definition: []byte(`{}`)}, ""))

	before, err := watcher.Refresh(ctx)
	require.NoError(t, err)
	_, _, isFound := before.GetKey(revoked.Hash)
	require.False(t, isFound)

	require.NoError(t, connectWithLostReply(t, client).DeleteTenant(ctx, "acme"))
	require.True(t, apierror.HasCode(client.DeleteTenant(ctx, "acme"), "tenant_not_found"))
	second, err := client.PutTenant(ctx, "acme", tenant.Limits{})
	require.NoError(t, err)
	after, err := watcher.Refresh(ctx)
	require.NoError(t, err)
	require.True(t, after.IsTenantDeleted(first.Ref()))
	require.False(t, after.IsTenantDeleted(second.Ref()))
	_, _, isFound = after.GetKey(key.Hash)
	require.False(t, isFound)
	dashboards, err := client.ListDocuments(ctx, DashboardKind, first.Ref())
	require.NoError(t, err)
	require.Empty(t, dashboards)
	require.Error(t, client.PutDocument(ctx, DashboardKind, first.Ref(), Document{ID: "main", Definition: []byte(`{}`)}, ""))

	actualKey, owner, _ := before.GetKey(tenant.HashSecret(secret))
	require.Equal(t, key, *actualKey, "an old view does not change")
	require.Equal(t, updated, *owner)
}

func TestDashboardsBelongToOneTenant(t *testing.T) {
	ctx, client := startTestClient(t)
	owner, _ := client.PutTenant(ctx, "a", tenant.Limits{})
	other, _ := client.PutTenant(ctx, "ab", tenant.Limits{})
	dashboard := Document{ID: "main", Definition: []byte(`{"panels": []}`)}
	require.NoError(t, client.PutDocument(ctx, DashboardKind, owner.Ref(), dashboard, ""))
	dashboards, err := client.ListDocumentsStale(ctx, DashboardKind, owner.Ref())
	require.NoError(t, err)
	require.Equal(t, []Document{dashboard}, dashboards)
	_, err = client.GetDocument(ctx, DashboardKind, other.Ref(), "main")
	require.True(t, apierror.HasCode(err, "dashboard_not_found"))

	for _, invalid := range []Document{
		{ID: "a/b", Definition: []byte(`{}`)},
		{ID: "main", Definition: []byte(`{`)},
		{ID: "main", Definition: []byte(strings.Repeat("1", DashboardKind.MaxBytes+1))},
	} {
		require.True(t, apierror.HasCode(client.PutDocument(ctx, DashboardKind, owner.Ref(), invalid, ""), "invalid_dashboard"))
	}
	require.NoError(t, client.DeleteDocument(ctx, DashboardKind, owner.Ref(), "main", nil))
}

func TestRefreshPassesWritesOutsideTheView(t *testing.T) {
	ctx, client := startTestClient(t)
	watcher := client.WatchView("")
	before, err := watcher.Refresh(ctx)
	require.NoError(t, err)
	_, err = client.NewUploadLeases(ctx).Acquire(ctx)
	require.NoError(t, err)
	after, err := watcher.Refresh(ctx)
	require.NoError(t, err)
	require.Same(t, before, after)
}

func TestNodeRegistersAgainAfterLosingItsLease(t *testing.T) {
	ctx, client := startTestClient(t)
	watcher := client.WatchView("")
	waitForNode := func(condition func(clusterview.Node) bool) clusterview.Node {
		t.Helper()
		view, err := watcher.WaitUntil(ctx, func(view *clusterview.View) bool { return len(view.Nodes) == 1 && condition(view.Nodes[0]) })
		require.NoError(t, err)
		return view.Nodes[0]
	}
	registration := client.Register(&node.Node{Name: "writer-0", Role: "writer", URL: "http://writer-0"})
	first := waitForNode(clusterview.Node.IsAvailable)
	require.NoError(t, client.SetNodeDraining(ctx, "writer-0", true))
	client.etcd.RevokeLease(ctx, clientv3.LeaseID(first.Lease))
	second := waitForNode(func(n clusterview.Node) bool { return n.IsLive && n.Lease != first.Lease })
	require.True(t, second.IsDraining)
	require.True(t, apierror.HasCode(client.RemoveNode(ctx, "writer-0"), "node_is_live"))

	require.Eventually(t, func() bool { return registration.GetLease() == second.Lease }, etcdclient.CallTimeout, 20*time.Millisecond)
	require.NoError(t, registration.MarkStopping(ctx))
	waitForNode(func(n clusterview.Node) bool { return n.IsStopping })
	registration.Close()
	require.NotZero(t, waitForNode(func(n clusterview.Node) bool { return !n.IsLive }).DownSince)
	require.NoError(t, client.RemoveNode(ctx, "writer-0"))
	view, err := watcher.Refresh(ctx)
	require.NoError(t, err)
	require.Empty(t, view.Nodes)
}

func TestWatcherStartsFromItsCache(t *testing.T) {
	ctx, client := startTestClient(t)
	proxy := etcdtest.StartStallingProxy(t, client.etcd.Endpoints[0].URL)
	proxy.Requests.Stall()
	path := filepath.Join(t.TempDir(), "view")
	_, err := client.PutTenant(ctx, "acme", tenant.Limits{})
	require.NoError(t, err)
	expected, err := client.WatchView(path).Refresh(ctx)
	require.NoError(t, err)
	client.Close()

	offline := connectTestClient(t, proxy.URL)
	require.Equal(t, expected.GetContents(), offline.WatchView(path).GetView().GetContents())
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, []byte(strings.Replace(string(data), "acme", "acmd", 1)), 0o600))
	require.Zero(t, offline.WatchView(path).GetView().Revision)
}

// TestStoredFormat pins the keys and values of docs/formats/metadata.md, and the cache file that results from them.
func TestStoredFormat(t *testing.T) {
	hash := strings.Repeat("ab", 32)
	limits := `{"ingest_events_per_second":1,"ingest_burst_events":2,"ingest_bytes_per_second":3,"require_idempotency_key":true,"query_concurrency":4,` +
		`"query_read_bytes_per_second":5,"query_memory_bytes":6,"query_timeout":"7s","weight":8,"retention":"9h"}`
	key := `{"id":"abababababababab","tenant":{"id":"acme","incarnation":5},"hash":"` + hash + `","scopes":["ingest"]}`
	partition := `{"id":12,"members":["q0","q1","q2"],"kind":"overflow","state":"active","reserved_for":{"id":"acme","incarnation":5},"owner":"w0","owner_lease":77,"epoch":3}`
	builder := clusterview.NewBuilder(clusterview.NewView(clusterview.ViewContents{}), 9)
	for _, pair := range [][2]string{
		{"controller", `"c0"`},
		{"gc-suspended", `"reason"`},
		{"keys/acme/" + hash, key},
		{"next-partition", `{"next_id":13}`},
		{"nodes/w0", `{"name":"w0","role":"writer","url":"http://w0","draining":true}`},
		{"partitions/0000000012", partition},
		{"sessions/w0", `{"stopping":true}`},
		{"tenants/acme", `{"limits":` + limits + `}`},
		{"added-by-a-newer-release", ``},
	} {
		stored := &mvccpb.KeyValue{Key: []byte("zorvane/config/" + pair[0]), Value: []byte("\x01" + pair[1]), CreateRevision: 5, ModRevision: 6, Lease: 77}
		require.NoError(t, applyConfigurationChange(builder, stored, false))
	}
	require.Equal(t, "\x01"+partition, schema.EncodePartition(builder.View.Partitions[0]))
	require.Equal(t, "\x01[4,18446744073709551615]", schema.EncodePosition(clusterview.Position{Offset: 4, Checksum: 1<<64 - 1}))

	golden, err := os.ReadFile("testdata/view-cache-v1")
	require.NoError(t, err)
	cache := viewCache{path: filepath.Join(t.TempDir(), "view")}
	require.NoError(t, cache.save(builder.View, tenantChanges{}))
	encoded, err := os.ReadFile(cache.path)
	require.NoError(t, err)
	// Members may be added to version 1, but the released ones keep their names, values and order.
	require.Equal(t, golden[:len(viewCacheMagic)], encoded[:len(viewCacheMagic)])
	rest := string(encoded[viewCacheHeaderSize:])
	for member := range strings.FieldsFuncSeq(string(golden[viewCacheHeaderSize:]), func(r rune) bool { return strings.ContainsRune("{},", r) }) {
		require.Contains(t, rest, member)
		_, rest, _ = strings.Cut(rest, member)
	}
	for _, file := range [][]byte{encoded, golden} {
		require.NoError(t, os.WriteFile(cache.path, file, 0o600))
		require.Equal(t, builder.View.GetContents(), cache.load().GetContents())
	}

	require.Error(t, applyConfigurationChange(builder, &mvccpb.KeyValue{Key: []byte(schema.TenantPrefix + "acme"), Value: []byte("\x02{}")}, false))
}

func buildLargeView() *clusterview.View {
	contents := clusterview.ViewContents{Revision: 1}
	for index := range 4000 {
		owner := tenant.Tenant{ID: fmt.Sprint("tenant-", index), Incarnation: 1, Limits: tenant.DefaultLimits()}
		contents.Tenants = append(contents.Tenants, owner)
		contents.Keys = append(contents.Keys, tenant.Key{Tenant: owner.Ref(), Hash: tenant.HashSecret(owner.ID)})
	}
	for index := range 1200 {
		contents.Partitions = append(contents.Partitions, clusterview.Partition{ID: uint32(index)})
	}
	return clusterview.NewView(contents)
}

func BenchmarkViewUpdate(b *testing.B) {
	for name, stored := range map[string]*mvccpb.KeyValue{
		"tenant":    {Key: []byte(schema.TenantPrefix + "tenant-7"), Value: []byte(schema.EncodeValue(storedTenant{Limits: tenant.DefaultLimits()}))},
		"partition": {Key: []byte(schema.FormatPartitionKey(schema.PartitionPrefix, 7)), Value: []byte(schema.EncodePartition(clusterview.Partition{ID: 7}))},
	} {
		b.Run(name, func(b *testing.B) {
			view := buildLargeView()
			for b.Loop() {
				builder := clusterview.NewBuilder(view, view.Revision+1)
				require.NoError(b, applyConfigurationChange(builder, stored, false))
				view = builder.View
			}
		})
	}
}

func BenchmarkViewGetKey(b *testing.B) {
	view, hash := buildLargeView(), tenant.HashSecret("tenant-7")
	b.ReportAllocs()
	for b.Loop() {
		view.GetKey(hash)
	}
}
