package metastore

import (
	"context"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/internal/etcdtest"
	"github.com/zorvane/zorvane/internal/tenant"
)

func startTestServer(t testing.TB) string {
	return etcdtest.Start(t, MaxTransactionOperations, MaxRequestBytes, RegisterClockService)
}

// connectTestClient returns a client that prefers the first endpoint.
func connectTestClient(t testing.TB, urls ...string) *Client {
	client, err := NewClient(urls, nil, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	client.preferredIndex.Store(0)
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

// stallingProxy forwards to a server, and can hold back either direction like a frozen member or a slow network.
type stallingProxy struct {
	url                 string
	requests, responses stallGate
}

// stallGate blocks writes while it is stalled.
type stallGate struct {
	mutex     sync.RWMutex
	isStalled atomic.Bool
}

func (g *stallGate) stall() {
	g.isStalled.Store(true)
	g.mutex.Lock()
}

func (g *stallGate) resume() {
	if g.isStalled.Swap(false) {
		g.mutex.Unlock()
	}
}

func (g *stallGate) forward(destination, source net.Conn) {
	defer destination.Close()
	buffer := make([]byte, 32<<10)
	for {
		size, err := source.Read(buffer)
		g.mutex.RLock()
		g.mutex.RUnlock() //nolint:gocritic,staticcheck // Waits for resume.
		if _, writeError := destination.Write(buffer[:size]); err != nil || writeError != nil {
			return
		}
	}
}

func startStallingProxy(t *testing.T, targetURL string) *stallingProxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	p := &stallingProxy{url: "http://" + listener.Addr().String()}
	t.Cleanup(func() {
		listener.Close()
		p.requests.resume()
		p.responses.resume()
	})
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			if server, err := net.Dial("tcp", strings.TrimPrefix(targetURL, "http://")); err == nil {
				go p.requests.forward(server, client)
				go p.responses.forward(client, server)
			}
		}
	}()
	return p
}

func TestStaleReadNeedsOnlyOneMember(t *testing.T) {
	ctx, direct := startTestClient(t)
	owner, err := direct.PutTenant(ctx, "acme", tenant.DefaultLimits())
	require.NoError(t, err)
	dashboard := Dashboard{ID: "main", Definition: []byte("{}")}
	require.NoError(t, direct.PutDashboard(ctx, owner.Ref(), dashboard))
	frozen := startStallingProxy(t, direct.endpoints[0].url)
	frozen.responses.stall()
	// One attempt after another would reach callTimeout before the last member.
	client := connectTestClient(t, append(slices.Repeat([]string{frozen.url}, 12), direct.endpoints[0].url)...)
	client.preferredIndex.Store(0)
	dashboards, err := client.ListDashboardsStale(ctx, owner.Ref())
	require.NoError(t, err)
	require.Equal(t, []Dashboard{dashboard}, dashboards)
}

// connectWithLostReply returns a client whose next write is applied, but whose reply is lost, so that it retries.
func connectWithLostReply(t *testing.T, direct *Client) *Client {
	client := connectTestClient(t, direct.endpoints[0].url)
	client.endpoints[0].kv = &replyLosingKV{KV: client.endpoints[0].kv}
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
	proxy := startStallingProxy(t, direct.endpoints[0].url)
	caller := connectTestClient(t, proxy.url, direct.endpoints[0].url)
	watcher := connectTestClient(t, proxy.url, direct.endpoints[0].url).WatchView("")
	_, err := watcher.Refresh(ctx)
	require.NoError(t, err)

	proxy.responses.stall()
	defer proxy.responses.resume()
	_, err = caller.PutTenant(ctx, "acme", tenant.Limits{})
	require.NoError(t, err)
	require.Equal(t, 1, caller.getPreferredEndpoint().index)
	_, err = watcher.WaitUntil(ctx, func(view *View) bool { return view.GetTenantCount() == 1 })
	require.NoError(t, err)
}

func TestUnreachableStoreIsUnavailable(t *testing.T) {
	ctx, direct := startTestClient(t)
	proxy := startStallingProxy(t, direct.endpoints[0].url)
	proxy.requests.stall()
	ctx, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
	defer cancel()
	_, err := connectTestClient(t, proxy.url).ReadRevision(ctx)
	require.ErrorIs(t, err, ErrUnavailable)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestDelayedCreationDoesNotUndoADeletion(t *testing.T) {
	ctx, client := startTestClient(t)
	keys := []string{tenantPrefix + "acme"}
	read, err := client.runTransaction(ctx, nil, []clientv3.Op{clientv3.OpGet(keys[0])}, nil)
	require.NoError(t, err)
	current, comparisons := buildReadSet(keys, read)

	_, err = client.PutTenant(ctx, "acme", tenant.Limits{})
	require.NoError(t, err)
	require.NoError(t, client.DeleteTenant(ctx, "acme"))
	delayed, err := client.runTransaction(ctx, comparisons, current.planPut(keys[0], "delayed"), nil)
	require.NoError(t, err)
	require.False(t, delayed.Succeeded)
}

func TestWatchReportsCompactedHistory(t *testing.T) {
	ctx, client := startTestClient(t)
	var last tenant.Tenant
	for _, id := range []string{"a", "b", "c"} {
		last, _ = client.PutTenant(ctx, id, tenant.Limits{})
	}
	_, err := client.endpoints[0].kv.Compact(ctx, int64(last.Incarnation))
	require.NoError(t, err)
	err = client.watchPrefix(ctx, configPrefix, int64(last.Incarnation)-2, false, nil, func([]*mvccpb.Event, int64) error { return nil })
	require.ErrorIs(t, err, ErrCompacted)
}

func TestFindHistoryStart(t *testing.T) {
	ctx, client := startTestClient(t)
	kv := client.endpoints[0].kv
	var revisions []int64
	for _, key := range []string{entryHeadKey, "unrelated", "unrelated", entryHeadKey} {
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
