package gateway

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/gateway/ingestapi"
	"github.com/zorvane/zorvane/internal/gateway/queryapi"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/metastore/metastoretest"
	"github.com/zorvane/zorvane/internal/metadata/usage"
	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/queuetest"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	testAdminToken    = "admin-token"
	jsonMediaType     = "application/json"
	protobufMediaType = "application/x-protobuf"
	// Partitions 1 to sharedCount are shared, and the next overflowCount are overflow partitions.
	sharedCount   = 6
	overflowCount = 3
	// waitTimeout only ends a test that would otherwise hang.
	waitTimeout = 30 * time.Second
)

// testCluster is a real metastore, an in-memory queue and any number of gateways on loopback.
type testCluster struct {
	t         testing.TB
	config    Config
	metastore metastore.Config
	records   *queuetest.Queue
	queue     queue.Client
	objects   *objstore.Store
	gateways  []*testGateway
	// syncErr is the result of each sync of the change log.
	syncErr error
	// onSync, if set, runs during each sync of the change log.
	onSync func()
}

type testGateway struct {
	*Server
	url  string
	stop func()
}

func newTestCluster(t testing.TB) *testCluster {
	t.Helper()
	c := &testCluster{t: t, metastore: metastoretest.StartServer(t), records: queuetest.New()}
	c.queue = c.records
	c.config = Config{
		AdminToken: testAdminToken, IdleTimeout: time.Hour, DrainTimeout: 4 * time.Second,
		Ingest: ingestapi.Config{RequestMemoryMiB: 256, SharedRateMiB: 8, OverflowRateMiB: 64, OverflowBacklogMiB: 2048},
		Query:  queryapi.Config{ReplyMemoryMiB: 256, ExportMemoryMiB: 256},
	}
	var partitions []clusterview.Partition
	for index := range sharedCount + overflowCount {
		partition := clusterview.Partition{Kind: clusterview.PartitionShared, State: clusterview.PartitionActive, Owner: fmt.Sprint("writer-", index/3)}
		if index >= sharedCount {
			partition.Kind = clusterview.PartitionOverflow
		}
		for member := range partition.Members {
			partition.Members[member] = fmt.Sprint("queue-", (index+1+member)%3)
		}
		partitions = append(partitions, partition)
	}
	leadership, err := metastoretest.Connect(t, c.metastore).Campaign(t.Context(), "controller")
	require.NoError(t, err)
	_, err = leadership.CreatePartitions(t.Context(), partitions...)
	require.NoError(t, err)
	return c
}

func startTestCluster(t testing.TB, gatewayCount int) *testCluster {
	t.Helper()
	c := newTestCluster(t)
	c.startGateways(gatewayCount)
	return c
}

func (c *testCluster) startGateways(count int) {
	for range count {
		c.gateways = append(c.gateways, c.startGateway(fmt.Sprint("gateway-", len(c.gateways)), c.metastore, ""))
	}
	for _, gateway := range c.gateways {
		c.waitUntil(func() bool {
			return len(gateway.Views.GetView().ListNodes(Role)) == len(c.gateways) && len(gateway.ingestAPI.GetShard(tenant.Ref{}).Shared) > 0
		})
	}
}

func (c *testCluster) startGateway(name string, store metastore.Config, viewPath string) *testGateway {
	c.t.Helper()
	n := nodetest.Start(c.t, Role, name)
	storeClient := metastoretest.Connect(c.t, store)
	views := storeClient.WatchView(viewPath)
	server := NewServer(n, c.config, Dependencies{
		Metastore: storeClient, Views: views, Peers: views.ServePeers(n), Queue: c.queue, Catalog: fakeCatalog{}, Queries: fakeQueries{},
		Objects: c.objects, SyncChangeLog: c.syncChangeLog,
	})
	server.ingestAPI.Quotas.CallTimeout = waitTimeout // After a timeout, another gateway would start a second bucket for the tenant.
	listener, err := new(net.ListenConfig).Listen(c.t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(c.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func() { result <- server.Serve(ctx, listener) }()
	stop := sync.OnceFunc(func() {
		cancel()
		require.NoError(c.t, <-result)
	})
	c.t.Cleanup(stop)
	return &testGateway{Server: server, url: "http://" + listener.Addr().String(), stop: stop}
}

func (c *testCluster) waitUntil(condition func() bool) {
	c.t.Helper()
	require.Eventually(c.t, condition, waitTimeout, 5*time.Millisecond)
}

// newClient returns a client of one gateway that does not retry.
func (c *testCluster) newClient(gatewayIndex int, token string) *client.Client {
	apiClient := client.New(client.Config{URLs: []string{c.gateways[gatewayIndex].url}, Token: token, MaxAttempts: 1})
	c.t.Cleanup(apiClient.CloseIdleConnections)
	return apiClient
}

// createTenant returns a key with both scopes.
func (c *testCluster) createTenant(id string, limits map[string]any) string {
	c.t.Helper()
	admin := c.newClient(0, testAdminToken)
	_, err := admin.PutTenant(c.t.Context(), id, limits)
	require.NoError(c.t, err)
	key, err := admin.CreateKey(c.t.Context(), id, tenant.ScopeIngest, tenant.ScopeQuery)
	require.NoError(c.t, err)
	return key.Secret
}

type reply struct {
	status int
	header http.Header
	body   string
}

// send makes one request. headers alternates names and values.
func (g *testGateway) send(t testing.TB, method, path, token string, body []byte, headers ...string) reply {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, g.url+path, bytes.NewReader(body))
	require.NoError(t, err)
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return reply{status: response.StatusCode, header: response.Header, body: string(content)}
}

func (g *testGateway) ingest(t testing.TB, key string, body []byte, headers ...string) reply {
	t.Helper()
	return g.send(t, http.MethodPost, "/v1/ingest/logs", key, body, headers...)
}

func (r reply) requireError(t testing.TB, status int, code string) {
	t.Helper()
	require.Equal(t, status, r.status, r.body)
	require.Contains(t, r.body, code)
	if status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable {
		require.Regexp(t, "^[1-5]$", r.header.Get("Retry-After"))
	}
}

type storedRecord struct {
	batch.Record
	partition uint32
}

func (c *testCluster) listRecords() []*storedRecord {
	var records []*storedRecord
	for partition := uint32(1); partition <= sharedCount+overflowCount; partition++ {
		for _, record := range c.records.ListRecords(partition) {
			stored := &storedRecord{partition: partition}
			require.NoError(c.t, stored.Decode(record.Payload))
			records = append(records, stored)
		}
	}
	return records
}

func compressGzip(data []byte) []byte {
	var output bytes.Buffer
	writer := gzip.NewWriter(&output)
	_, _ = writer.Write(data)
	_ = writer.Close()
	return output.Bytes()
}

func repeatEvents(count int) []byte {
	return bytes.Repeat([]byte(`{"message":"hello"}`+"\n"), count)
}

// fakeCatalog lists one file whose name holds the requested tenant and table.
type fakeCatalog struct{}

func (fakeCatalog) ListFiles(_ context.Context, request catalogclient.ListRequest) (*catalogclient.Listing, error) {
	file := catalogclient.File{Object: request.Tenant.ID + "/" + request.Table.String(), Offset: 1, Size: 2, RowCount: 3}
	return &catalogclient.Listing{Snapshot: 42, Files: []catalogclient.File{file}}, nil
}

func (fakeCatalog) ReadUsage(context.Context, usage.Selection) (*usage.Page, error) {
	return &usage.Page{}, nil
}

func (fakeCatalog) Compact(context.Context) error { return nil }

func (fakeCatalog) ResolveWithheld(context.Context, catalogclient.WithheldDecision) (int, error) {
	return 0, nil
}

type fakeQueries struct{ Queries }

func (fakeQueries) ListWorkers(tenant.Ref) []string { return []string{} }

func (fakeQueries) CheckReady(context.Context) error { return nil }

func (c *testCluster) syncChangeLog(context.Context) error {
	if c.onSync != nil {
		c.onSync()
	}
	return c.syncErr
}
