// Package queryapi serves the endpoints that read events, over HTTP and the PostgreSQL protocol, and saved dashboards.
package queryapi

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/auth"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/gateway/metering"
	"github.com/zorvane/zorvane/internal/platform/fairqueue"
	"github.com/zorvane/zorvane/internal/platform/node"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/tenant"
)

const codeInvalidQueryRequest = "invalid_request"

// Config holds the flags of the query endpoints.
type Config struct {
	ReplyMemoryMiB  int64 `name:"reply-memory-mib" default:"2048" help:"Memory for query replies that clients have not yet received. One tenant gets at most half."`
	ExportMemoryMiB int64 `name:"export-memory-mib" default:"512" help:"Memory for the pages of running exports. One tenant gets at most half."`
}

// minReplyMemoryMiB lets one tenant run several exports with the smallest pages.
const minReplyMemoryMiB = 16

// Validate returns an error that names the invalid flags.
func (c *Config) Validate() error {
	if min(c.ReplyMemoryMiB, c.ExportMemoryMiB) < minReplyMemoryMiB {
		return fmt.Errorf("--reply-memory-mib and --export-memory-mib are %d and %d: expected at least %d", c.ReplyMemoryMiB, c.ExportMemoryMiB, minReplyMemoryMiB)
	}
	return nil
}

// Querier runs and lists queries on the tenant's coordinator.
type Querier interface {
	Query(ctx context.Context, request *queryclient.Request) (*queryclient.Response, error)
	ListQueries(ctx context.Context, owner tenant.Ref) api.QueryList
}

// API serves the endpoints that need the read scope. Each of them becomes one or more SQL
// queries, so all of them are under the tenant's query limits.
type API struct {
	querier Querier
	meters  *metering.Table[metering.Meter]
	// cursorKeys authenticate cursors, and the first signs them. Every gateway has the one that any other signs with.
	cursorKeys [][]byte
	// Exports have their own budget, so that a tenant's slow downloads do not throttle its dashboards.
	replyBudget, exportBudget *replyBudget
	// mergeSlots bounds the merges of patterns, and the decoding and encoding of events.
	mergeSlots *fairqueue.Scheduler
}

// New returns the query endpoints of the gateway n.
func New(n *node.Node, config Config, querier Querier, meters *metering.Table[metering.Meter]) *API {
	q := &API{querier: querier, meters: meters, cursorKeys: n.Credentials.DeriveKeys("query cursor"), mergeSlots: newMergeSlots()}
	q.replyBudget = newReplyBudget("--reply-memory-mib", config.ReplyMemoryMiB,
		func(owner *tenant.Tenant) *atomic.Int64 { return &meters.GetOrCreate(owner).ReplyBytes })
	q.exportBudget = newReplyBudget("--export-memory-mib", config.ExportMemoryMiB,
		func(owner *tenant.Tenant) *atomic.Int64 { return &meters.GetOrCreate(owner).ExportBytes })
	promauto.With(n.Metrics).NewGaugeFunc(
		prometheus.GaugeOpts(httpapi.DescribeMetric("reply_memory_bytes", "Memory held by undelivered query replies and export pages.")),
		func() float64 { return float64(q.replyBudget.GetUsedBytes() + q.exportBudget.GetUsedBytes()) })
	return q
}

// ListRoutes returns the handlers by pattern.
func (q *API) ListRoutes() map[string]auth.Handler {
	return map[string]auth.Handler{
		"POST /v1/query":         q.handleQuery,
		"POST /v1/fields":        q.handleFields,
		"POST /v1/fields/values": q.handleFieldValues,
		"GET /v1/traces/{id}":    q.handleTrace,
		"POST /v1/context":       q.handleContext,
		"POST /v1/service-map":   q.handleServiceMap,
		"POST /v1/patterns":      q.handlePatterns,
		"POST /v1/differences":   q.handleDifferences,
		"POST /v1/export":        q.handleExport,
		"POST /v1/tail":          q.handleTail,
	}
}
