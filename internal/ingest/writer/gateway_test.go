package writer

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/auth"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/gateway/ingestapi"
	"github.com/zorvane/zorvane/internal/gateway/metering"
	"github.com/zorvane/zorvane/internal/gateway/rules"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/queuetest"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/segment/segmenttest"
	"github.com/zorvane/zorvane/internal/tenant"
)

// testEventIDField is the event_id_field of the tenant of a testGateway.
const testEventIDField = "event_id"

// testGateway is the real ingest API of a gateway for the tenant of c.stream. The test appends its records.
type testGateway struct {
	c         *cluster
	ingestAPI *ingestapi.API
	mux       *httpapi.Mux
	views     *metastore.Watcher
	queue     *capturingQueue
	keySecret string
}

// capturingQueue keeps a copy of the first payload that is appended after a receive from payloads.
type capturingQueue struct {
	*queuetest.Queue
	payloads chan []byte
}

func (q *capturingQueue) Append(ctx context.Context, partition uint32, tenantID string, payload []byte) (queue.AppendResult, error) {
	select {
	case q.payloads <- append([]byte(nil), payload...):
	default:
	}
	return q.Queue.Append(ctx, partition, tenantID, payload)
}

func (c *cluster) startGateway() *testGateway {
	n := nodetest.Start(c.t, "gateway", "gateway-1")
	g := &testGateway{c: c, mux: httpapi.NewMux(n.Logger, n.Metrics), views: c.Metastore.WatchView(""), queue: &capturingQueue{queuetest.New(), make(chan []byte, 1)}}
	g.ingestAPI = ingestapi.New(n, ingestapi.Config{RequestMemoryMiB: 256, SharedRateMiB: 8, OverflowRateMiB: 64, OverflowBacklogMiB: 2048}, g.mux, ingestapi.Dependencies{
		Authenticator: auth.NewAuthenticator(g.views), Meters: metering.NewMeters(n.Metrics), Views: g.views, Partitions: c.Metastore.PartitionStore, Queue: g.queue,
		Rules: rules.NewCache(c.Metastore.DocumentStore, filepath.Join(n.DataDirectory, "rules"), n.Logger), MaxConnections: 100, IsStale: func(_, _ time.Duration) bool { return false },
	})
	g.updateLimit("event_id_field", testEventIDField)
	var err error
	_, g.keySecret, err = c.Metastore.CreateKey(c.t.Context(), c.stream.Tenant, []tenant.Scope{tenant.ScopeIngest}, tenant.KeyOptions{})
	require.NoError(c.t, err)
	g.waitForRedactionKey()
	return g
}

// waitForRedactionKey returns at once below cluster version 4.
func (g *testGateway) waitForRedactionKey() {
	_, err := g.views.Refresh(g.c.t.Context())
	require.NoError(g.c.t, err)
	_, err = g.views.WaitUntil(g.c.t.Context(), func(view *clusterview.View) bool {
		return view.ClusterVersion < release.ClusterVersion4 || view.RedactionKey.Wrapped != nil
	})
	require.NoError(g.c.t, err)
}

func (g *testGateway) updateLimit(name, value string) {
	_, err := g.c.Metastore.UpdateTenant(g.c.t.Context(), g.c.stream.Tenant.ID, map[string]json.RawMessage{name: json.RawMessage(`"` + value + `"`)})
	require.NoError(g.c.t, err)
}

// putRules replaces the rules of the tenant.
func (g *testGateway) putRules(list ...api.Rule) {
	require.NoError(g.c.t, g.c.Metastore.UpdateRules(g.c.t.Context(), g.c.stream.Tenant, func(json.RawMessage) (json.RawMessage, error) {
		return json.Marshal(api.RuleList{Rules: list})
	}))
}

// gatewayRequest is an HTTP request with a JSON body.
type gatewayRequest struct {
	path, body, idempotencyKey string
	// firstAttempt is zero for a request without that header.
	firstAttempt time.Time
}

// encodeRequest returns the queue record of r, which is nil if rules drop all of its events, and the level in the reply.
func (g *testGateway) encodeRequest(r gatewayRequest) (data []byte, level api.Deduplication) {
	t := g.c.t
	view, err := g.views.Refresh(t.Context())
	require.NoError(t, err)
	g.ingestAPI.ApplyView(view)
	request, reply := httptest.NewRequestWithContext(t.Context(), http.MethodPost, r.path, strings.NewReader(r.body)), httptest.NewRecorder()
	request.Header = http.Header{"Authorization": {"Bearer " + g.keySecret}, "Content-Type": {"application/json"}}
	if r.idempotencyKey != "" {
		request.Header.Set(api.IdempotencyKeyHeader, r.idempotencyKey)
	}
	if !r.firstAttempt.IsZero() {
		request.Header.Set(api.FirstAttemptHeader, r.firstAttempt.Format(time.RFC3339Nano))
	}
	g.mux.ServeHTTP(reply, request)
	require.Less(t, reply.Code, 300, reply.Body.String())
	select {
	case data = <-g.queue.payloads:
	default:
	}
	return data, api.Deduplication(reply.Header().Get(api.DeduplicationHeader))
}

// commitRequest appends the record of r, and waits for its commit.
func (g *testGateway) commitRequest(r gatewayRequest) api.Deduplication {
	data, level := g.encodeRequest(r)
	if data != nil {
		g.c.appendRecord(sharedPartition, data)
		g.c.waitForCommit(sharedPartition)
	}
	return level
}

// readMessages waits until no claim is deferred, and returns the value of "message" in each row of c.stream.
func (c *cluster) readMessages() (messages []string) {
	c.WaitUntil("the deferred records are replayed", func() bool {
		deferredCount, _ := c.countQuarantined()
		return deferredCount == 0
	})
	for _, file := range c.ListFiles(c.stream) {
		data, err := c.Objects.ReadRange(c.t.Context(), objstore.Object{Name: file.Object, Locations: file.Locations}, file.Offset, file.Size)
		require.NoError(c.t, err)
		events, err := segmenttest.ReadEvents(data)
		require.NoError(c.t, err)
		for _, event := range events {
			messages = append(messages, event.Fields["message"].(string))
		}
	}
	return messages
}
