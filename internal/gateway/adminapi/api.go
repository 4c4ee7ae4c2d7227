// Package adminapi serves the /admin endpoints, and a tenant's own identity, usage, keys and deletions.
package adminapi

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/auth"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/gateway/metering"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/metadata/usage"
	"github.com/zorvane/zorvane/internal/platform/node"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/tenant"
)

// Catalog is the part of the catalog's client that the administration endpoints use.
type Catalog interface {
	ListFiles(ctx context.Context, request catalogclient.ListRequest) (*catalogclient.Listing, error)
	ReadUsage(ctx context.Context, selection usage.Selection) (*usage.Page, error)
	Compact(ctx context.Context) error
	WaitForCommits(ctx context.Context, owner tenant.Ref) (snapshot int64, err error)
	CreateDeletion(ctx context.Context, request *catalogclient.DeletionRequest) (snapshot int64, err error)
	ListCoveredRecords(ctx context.Context) ([]packmeta.QuarantinedRecord, error)
	ResolveWithheld(ctx context.Context, decision catalogclient.WithheldDecision) (recordCount int, err error)
}

// Dependencies are what administration needs from the gateway and the other roles.
type Dependencies struct {
	Tenants   metastore.TenantStore
	Audit     metastore.AuditStore
	Documents metastore.DocumentStore
	Nodes     metastore.NodeStore
	Records   metastore.RecordStore
	Recovery  recovery.Store
	Views     *metastore.Watcher
	Peers     *metastore.Peers
	Queue     queue.Client
	Catalog   Catalog
	Meters    *metering.Table[metering.Meter]
	// GetShard returns the partitions and query workers of a tenant.
	GetShard func(tenant.Ref) api.Shard
	// RefreshView returns once this gateway's view has every change so far.
	RefreshView func(context.Context) error
	// SyncChangeLog returns once a restore of the metastore would bring back every change so far.
	SyncChangeLog func(context.Context) error
}

// API serves the administration endpoints of one gateway.
type API struct {
	Dependencies
	node *node.Node
	// auditedCount counts the changes that this gateway has written to the audit log.
	auditedCount atomic.Int64
}

// New adds the procedure that reports this gateway's usage to n.Mux.
func New(n *node.Node, dependencies Dependencies) *API {
	a := &API{Dependencies: dependencies, node: n}
	getUsage.Handle(n.Mux, a.serveLocalUsage)
	registerLossGauge(n.Metrics, a.Views.GetView)
	return a
}

// ListRoutes returns the handlers that need the admin token, by pattern. Call them through [API.ServeAudited].
func (a *API) ListRoutes() map[string]httpapi.Handler {
	routes := map[string]httpapi.Handler{
		"GET /admin/v1/tenants":                    a.listTenants,
		"PUT /admin/v1/tenants/{id}":               a.putTenant,
		"PATCH /admin/v1/tenants/{id}":             a.updateTenant,
		"GET /admin/v1/tenants/{id}":               a.getTenant,
		"DELETE /admin/v1/tenants/{id}":            a.deleteTenant,
		"POST /admin/v1/tenants/{id}/keys":         a.createKey,
		"GET /admin/v1/tenants/{id}/keys":          a.listKeys,
		"DELETE /admin/v1/tenants/{id}/keys/{key}": a.revokeKey,
		"GET /admin/v1/tenants/{id}/files":         a.listFiles,
		"GET /admin/v1/tenants/{id}/usage":         a.serveTenantUsage,
		"GET /admin/v1/tenants/{id}/storage":       a.reportStorage,
		"PUT /admin/v1/tenants/{id}/suspension":    a.setSuspension,
		"DELETE /admin/v1/tenants/{id}/suspension": a.setSuspension,
		"GET /admin/v1/usage":                      a.serveAllUsage,
		"GET /admin/v1/queries":                    a.serveRunningQueries,
		"DELETE /admin/v1/queries/{id}":            a.serveRunningQueries,
		"GET /admin/v1/audit-log":                  a.listAuditEntries,
		"POST /admin/v1/compact":                   a.compact,
		"GET /admin/v1/status":                     a.serveClusterStatus,
		"PUT /admin/v1/nodes/{name}/drain":         a.setNodeDraining,
		"DELETE /admin/v1/nodes/{name}/drain":      a.setNodeDraining,
		"DELETE /admin/v1/nodes/{name}":            a.removeNode,
		"PUT /admin/v1/cluster-version":            a.requireFinishedRestore(a.raiseClusterVersion),

		"POST /admin/v1/tenants/{id}/keys/{key}/release": a.newWithheldHandler(true),
		"POST /admin/v1/tenants/{id}/keys/{key}/discard": a.newWithheldHandler(false),
	}
	for pattern, serve := range routes {
		if !strings.HasPrefix(pattern, http.MethodGet) && strings.Contains(pattern, "/tenants/") {
			routes[pattern] = a.requireFinishedRestore(serve)
		}
	}
	return routes
}

// ListTenantRoutes returns the handlers that need a key with the scope admin, by pattern.
func (a *API) ListTenantRoutes(count EventCounter) map[string]auth.Handler {
	return map[string]auth.Handler{
		"GET /v1/keys":           a.listOwnKeys,
		"POST /v1/keys":          a.createOwnKey,
		"DELETE /v1/keys/{id}":   a.revokeOwnKey,
		"GET /v1/rules":          a.getRules,
		"PUT /v1/rules":          a.RecordTenantChange(a.putRules),
		"GET /v1/deletions":      a.listDeletions,
		"GET /v1/deletions/{id}": a.getDeletion,
		"POST /v1/deletions": func(w http.ResponseWriter, r *http.Request, caller auth.Caller) error {
			return a.createDeletion(w, r, caller, count)
		},
	}
}
