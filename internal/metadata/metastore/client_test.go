package metastore

import (
	"context"
	"io"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/internal/etcdtest"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/tenant"
)

func startTestServer(t testing.TB) string {
	return etcdtest.Start(t, metaapi.MaxTransactionOperations, metaapi.MaxRequestBytes, RegisterClockService)
}

// connectTestClient returns a client that prefers the first endpoint.
func connectTestClient(t testing.TB, urls ...string) *Client {
	client, err := NewClient(urls, nil, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	client.etcd.PreferredIndex.Store(0)
	t.Cleanup(client.Close)
	return client
}

// startTestClient starts a parallel test with its own server.
func startTestClient(t *testing.T) (context.Context, *Client) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx, connectTestClient(t, startTestServer(t))
}

func TestStaleReadNeedsOnlyOneMember(t *testing.T) {
	ctx, direct := startTestClient(t)
	owner, err := direct.PutTenant(ctx, "acme", tenant.DefaultLimits())
	require.NoError(t, err)
	dashboard := Document{ID: "main", Definition: []byte("{}")}
	require.NoError(t, direct.PutDocument(ctx, DashboardKind, owner.Ref(), dashboard, ""))
	frozen := etcdtest.StartStallingProxy(t, direct.etcd.Endpoints[0].URL)
	frozen.Responses.Stall()
	// One attempt after another would reach etcdclient.CallTimeout before the last member.
	client := connectTestClient(t, append(slices.Repeat([]string{frozen.URL}, 12), direct.etcd.Endpoints[0].URL)...)
	client.etcd.PreferredIndex.Store(0)
	dashboards, err := client.ListDocumentsStale(ctx, DashboardKind, owner.Ref())
	require.NoError(t, err)
	require.Equal(t, []Document{dashboard}, dashboards)
}

// connectWithLostReply returns a client whose next write is applied, but whose reply is lost, so that it retries.
func connectWithLostReply(t *testing.T, direct *Client) *Client {
	client := connectTestClient(t, direct.etcd.Endpoints[0].URL)
	client.etcd.Endpoints[0].KV = &replyLosingKV{KV: client.etcd.Endpoints[0].KV}
	return client
}

type replyLosingKV struct {
	clientv3.KV
	hasLostReply bool
}

func (kv *replyLosingKV) Txn(ctx context.Context) clientv3.Txn {
	return &replyLosingTxn{Txn: kv.KV.Txn(ctx), kv: kv}
}

type replyLosingTxn struct {
	clientv3.Txn
	kv      *replyLosingKV
	isWrite bool
}

func (t *replyLosingTxn) If(comparisons ...clientv3.Cmp) clientv3.Txn {
	t.Txn, t.isWrite = t.Txn.If(comparisons...), len(comparisons) > 0
	return t
}

func (t *replyLosingTxn) Then(operations ...clientv3.Op) clientv3.Txn {
	t.Txn = t.Txn.Then(operations...)
	return t
}

func (t *replyLosingTxn) Else(operations ...clientv3.Op) clientv3.Txn {
	t.Txn = t.Txn.Else(operations...)
	return t
}

func (t *replyLosingTxn) Commit() (*clientv3.TxnResponse, error) {
	response, err := t.Txn.Commit()
	if t.isWrite && !t.kv.hasLostReply {
		t.kv.hasLostReply = true
		return nil, io.ErrUnexpectedEOF
	}
	return response, err
}

func TestCallsAndWatchesLeaveAFrozenMember(t *testing.T) {
	ctx, direct := startTestClient(t)
	proxy := etcdtest.StartStallingProxy(t, direct.etcd.Endpoints[0].URL)
	caller := connectTestClient(t, proxy.URL, direct.etcd.Endpoints[0].URL)
	watcher := connectTestClient(t, proxy.URL, direct.etcd.Endpoints[0].URL).WatchView("")
	_, err := watcher.Refresh(ctx)
	require.NoError(t, err)

	proxy.Responses.Stall()
	defer proxy.Responses.Resume()
	_, err = caller.PutTenant(ctx, "acme", tenant.Limits{})
	require.NoError(t, err)
	require.EqualValues(t, 1, caller.etcd.PreferredIndex.Load())
	_, err = watcher.WaitUntil(ctx, func(view *clusterview.View) bool { return view.GetTenantCount() == 1 })
	require.NoError(t, err)
}

func TestFindHistoryStart(t *testing.T) {
	ctx, client := startTestClient(t)
	kv := client.etcd.Endpoints[0].KV
	var revisions []int64
	for _, key := range []string{schema.EntryHeadKey, "unrelated", "unrelated", schema.EntryHeadKey} {
		response, err := kv.Put(ctx, key, "")
		require.NoError(t, err)
		revisions = append(revisions, response.Header.Revision)
	}
	check := func(maxRevision, expectedRevision, expectedSnapshot int64) {
		revision, snapshot, err := client.FindHistoryStart(ctx, maxRevision)
		require.NoError(t, err)
		require.Equal(t, []int64{expectedRevision, expectedSnapshot}, []int64{revision, snapshot})
	}
	check(revisions[3], 1, 0)
	_, err := kv.Compact(ctx, revisions[2])
	require.NoError(t, err)
	check(revisions[3], revisions[2], revisions[0])
	check(revisions[0], revisions[0], revisions[0])
}
