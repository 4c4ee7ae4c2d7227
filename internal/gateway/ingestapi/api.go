// Package ingestapi serves the ingest endpoints.
//
// A request passes through these steps, all in ingest.go: authentication and admission from the headers, reading
// within a memory budget (package body), admission by the overload limit (package overload), decoding in a fairly scheduled slot,
// reserving claims (package claimshare), charging the quota (package quota), choosing partitions (package placement), and appending
// with hedges (package hedge).
// The protocol_*.go files adapt each wire protocol to that one path.
// No step waits for the metastore, except for a key that is not in the gateway's view.
package ingestapi

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/zorvane/zorvane/internal/gateway/auth"
	"github.com/zorvane/zorvane/internal/gateway/body"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/gateway/metering"
	"github.com/zorvane/zorvane/internal/gateway/rules"
	"github.com/zorvane/zorvane/internal/ingest/claimshare"
	"github.com/zorvane/zorvane/internal/ingest/hedge"
	"github.com/zorvane/zorvane/internal/ingest/inflight"
	"github.com/zorvane/zorvane/internal/ingest/placement"
	"github.com/zorvane/zorvane/internal/ingest/quota"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/platform/fairqueue"
	"github.com/zorvane/zorvane/internal/platform/node"
	"github.com/zorvane/zorvane/internal/platform/overload"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/tenant"
)

// Config holds the flags of ingest.
type Config struct {
	DecodeSlots        int     `name:"decode-slots" help:"Requests that are decoded at once (default: GOMAXPROCS). Use fewer if other processes share the machine."`
	RequestMemoryMiB   int64   `name:"request-memory-mib" default:"1024" help:"Memory for the bodies of ingest requests in flight. One tenant gets at most half. Decoding large bodies takes up to as much again."`
	SharedRateMiB      float64 `name:"shared-rate-mib" default:"8" help:"Decoded MiB/s that one tenant may send to shared partitions. The rest goes to overflow partitions."`
	OverflowRateMiB    float64 `name:"overflow-rate-mib" default:"64" help:"Decoded MiB/s that a tenant sends to one overflow partition before it uses another."`
	OverflowBacklogMiB int64   `name:"overflow-backlog-mib" default:"16384" help:"Use of a queue node's disk above which heavy tenants are held to their fair shares of that amount. Keep it below half of the queue's --max-data-bytes."`

	// ExcessClock, unless it is nil, replaces the uptime by which a tenant's excess is counted, so that a test need not reach a rate.
	ExcessClock func() time.Duration `kong:"-"`

	BulkConfig
}

// minRequestMemoryMiB lets one tenant hold a body of the largest size while its buffer grows.
const minRequestMemoryMiB = 256

// Validate returns an error that names the first invalid flag.
func (c *Config) Validate() error {
	switch {
	case c.DecodeSlots < 0:
		return fmt.Errorf("--decode-slots is %d: expected at least 0", c.DecodeSlots)
	case c.RequestMemoryMiB < minRequestMemoryMiB:
		return fmt.Errorf("--request-memory-mib is %d: expected at least %d", c.RequestMemoryMiB, minRequestMemoryMiB)
	case c.SharedRateMiB <= 0 || c.OverflowRateMiB <= 0 || c.OverflowBacklogMiB <= 0:
		return fmt.Errorf("--shared-rate-mib, --overflow-rate-mib and --overflow-backlog-mib are %v, %v and %d: expected positive values",
			c.SharedRateMiB, c.OverflowRateMiB, c.OverflowBacklogMiB)
	}
	return nil
}

// Dependencies are what ingest needs from the gateway and the other roles.
type Dependencies struct {
	Authenticator *auth.Authenticator
	Meters        *metering.Table[metering.Meter]
	Views         clusterview.ViewSource
	Partitions    metastore.PartitionStore
	Rules         *rules.Cache
	Queue         queue.Client
	// Objects is nil if the bulk path is off.
	Objects *objstore.Store
	// MaxConnections is the limit of client connections.
	MaxConnections int
	// IsStale reports whether a request that began at uptime startedAt may have waited through a pause of the process.
	IsStale func(now, startedAt time.Duration) bool
}

// Resources are the limits that an ingest request passes. Tenants share each of them fairly.
//
// Invariant: a large decode holds no slot of Overload. It can be preempted only between events, so otherwise a small request could
// wait for the whole of a 32 MiB one.
type Resources struct {
	Quotas           *quota.Limiter
	Memory           *body.Budget
	Overload         *overload.Limiter
	Refusals         RefusalPacers
	LargeDecodeSlots *fairqueue.Scheduler
	// OversizedDecodeSlot replaces a large decode slot for a body that flattens past batch.MaxTypicalBytes.
	OversizedDecodeSlot *fairqueue.Scheduler
	// DecodeMemory is as large as Memory, and separate from it, so that waiting bodies cannot keep a large one from being decoded.
	DecodeMemory *semaphore.Weighted
}

// API serves the ingest endpoints of one gateway.
type API struct {
	Dependencies
	Resources
	node    *node.Node
	config  Config
	mux     *httpapi.Mux
	metrics *metrics

	placementConfig  placement.Config
	topology         atomic.Pointer[topology]
	tenants          *metering.Table[tenantState]
	inflightRequests inflight.Tracker
	claims           claimshare.Ledger
	appender         *hedge.Appender
	bulk             bulkPath
	// wrappingKeys unwrap redactionKey, which is that of the last view.
	wrappingKeys [][]byte
	redactionKey atomic.Pointer[batch.RedactionKey]
}

// New adds the ingest routes to mux, and the procedures of ingest to n.Mux. The caller must call ApplyView before the first request.
func New(n *node.Node, config Config, mux *httpapi.Mux, dependencies Dependencies) *API {
	a := &API{
		Dependencies:    dependencies,
		node:            n,
		config:          config,
		mux:             mux,
		placementConfig: placement.Config{SharedRate: config.SharedRateMiB * (1 << 20), OverflowRate: config.OverflowRateMiB * (1 << 20)},
		appender:        hedge.NewAppender(dependencies.Queue, n.Logger),
		wrappingKeys:    n.Credentials.DeriveKeys(clusterview.RedactionKeyPurpose),
	}
	if a.config.ExcessClock == nil {
		a.config.ExcessClock = clock.GetUptime
	}
	slotCount := cmp.Or(config.DecodeSlots, fairqueue.CountCPUSlots())
	a.Resources = Resources{
		Quotas:              quota.NewLimiter(n.Name, n.RPC, n.Mux, a.placementConfig.SharedRate),
		Memory:              body.NewBudget(config.RequestMemoryMiB << 20),
		Overload:            newIngestLimiter(slotCount, config.RequestMemoryMiB<<20),
		Refusals:            newRefusalPacers(slotCount, a.MaxConnections),
		LargeDecodeSlots:    fairqueue.NewScheduler(fairqueue.CountReservedSlots(slotCount)),
		OversizedDecodeSlot: fairqueue.NewScheduler(1),
		DecodeMemory:        semaphore.NewWeighted(config.RequestMemoryMiB << 20),
	}
	if err := a.Quotas.OpenFile(filepath.Join(n.DataDirectory, "quota-buckets")); err != nil {
		n.Logger.Warn("cannot load the saved quota buckets; they start full", "error", err)
	}
	a.tenants, a.metrics = metering.NewTable(a.newTenantState), a.registerMetrics()
	a.initializeBulkPath()
	a.registerRoutes()
	inflight.GetOldestAge.Handle(n.Mux, a.serveOldestRequestAge)
	return a
}

// Run does the background work of ingest until ctx ends.
func (a *API) Run(ctx context.Context) {
	var loops sync.WaitGroup
	loops.Go(func() { a.checkObjectStore(ctx) })
	loops.Go(func() { a.manageReservations(ctx) })
	loops.Go(func() { a.reportLosses(ctx) })
	loops.Go(func() { a.Rules.FollowView(ctx, a.Views) })
	loops.Go(func() { a.Quotas.ReplicateBuckets(ctx) })
	syncer := claimshare.Syncer{Ledger: &a.claims, Views: a.Views, Queue: a.Queue, RPC: a.node.RPC, GatewayRole: a.node.Role}
	loops.Go(func() { syncer.Run(ctx) })
	loops.Wait()
}

// IsGRPCIngestPath reports whether path is a method of OTLP over gRPC.
func IsGRPCIngestPath(path string) bool {
	return strings.HasPrefix(path, "/opentelemetry.proto.collector.")
}

// IsIngestPath reports whether a POST or PUT to path carries events, in a protocol other than gRPC.
func IsIngestPath(path string) bool {
	return strings.HasPrefix(path, nativePathPrefix) || path == "/v1/logs" || path == "/v1/traces" || path == "/loki/api/v1/push" ||
		strings.HasPrefix(path, elasticsearchPrefix) && strings.HasSuffix(path, "/_bulk")
}

func (a *API) registerRoutes() {
	for _, table := range tenant.BuiltinTables { // Unlike a wildcard, a literal path is matched without an allocation.
		a.handleIngest("POST "+nativePathPrefix+table.String(), "json", nativeProtocol{})
	}
	a.handleIngest("POST "+nativePathPrefix+"{table}", "json", nativeProtocol{})
	a.handleIngest("POST /v1/logs", "otlp_http", otlpHTTPProtocol{otlpLogs})
	a.handleIngest("POST /v1/traces", "otlp_http", otlpHTTPProtocol{otlpTraces})
	a.handleIngest("POST /opentelemetry.proto.collector.logs.v1.LogsService/Export", "otlp_grpc", otlpGRPCProtocol{otlpLogs})
	a.handleIngest("POST /opentelemetry.proto.collector.trace.v1.TraceService/Export", "otlp_grpc", otlpGRPCProtocol{otlpTraces})
	a.handleIngest("POST /loki/api/v1/push", "loki", lokiProtocol{})
	a.mux.Handle("POST /v1/metrics", refuseMetrics(otlpHTTPProtocol{}))
	a.mux.Handle("POST /opentelemetry.proto.collector.metrics.v1.MetricsService/Export", refuseMetrics(otlpGRPCProtocol{}))
	a.registerElasticsearchRoutes()
}
