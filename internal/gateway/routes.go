package gateway

import (
	"net/http"
	"strings"

	"github.com/zorvane/zorvane/internal/apierror"
	"github.com/zorvane/zorvane/internal/tenant"
)

func (s *Server) registerRoutes() {
	s.handlePublic("GET /healthz", serveHealth)
	s.handlePublic("GET /readyz", s.serveReadiness)
	s.handlePublic("GET /ready", s.serveReadiness) // Loki's clients check this path.

	for _, table := range tenant.Tables { // Unlike a wildcard, a literal path is matched without an allocation.
		s.handleIngest("POST /v1/ingest/"+table.String(), "json", nativeProtocol{table})
	}
	s.handlePublic("POST /v1/ingest/{table}", serveUnknownTable)
	s.handleIngest("POST /v1/logs", "otlp_http", otlpHTTPProtocol{otlpLogs})
	s.handleIngest("POST /v1/traces", "otlp_http", otlpHTTPProtocol{otlpTraces})
	s.handleIngest("POST /opentelemetry.proto.collector.logs.v1.LogsService/Export", "otlp_grpc", otlpGRPCProtocol{otlpLogs})
	s.handleIngest("POST /opentelemetry.proto.collector.trace.v1.TraceService/Export", "otlp_grpc", otlpGRPCProtocol{otlpTraces})
	s.handleIngest("POST /loki/api/v1/push", "loki", lokiProtocol{})
	s.mux.Handle("POST /v1/metrics", refuseMetrics(otlpHTTPProtocol{}))
	s.mux.Handle("POST /opentelemetry.proto.collector.metrics.v1.MetricsService/Export", refuseMetrics(otlpGRPCProtocol{}))

	s.registerQueryRoutes()
	s.handleTenant("GET /v1/identity", anyScope, s.serveIdentity)
	s.handleTenant("GET /v1/usage", anyScope, s.paceControlRequests(s.serveUsage))
	s.handleTenant("GET /v1/dashboards", tenant.ScopeQuery, s.paceControlRequests(s.listDashboards))
	s.handleTenant("GET /v1/dashboards/{id}", tenant.ScopeQuery, s.paceControlRequests(s.getDashboard))
	s.handleTenant("PUT /v1/dashboards/{id}", tenant.ScopeQuery, s.paceControlRequests(s.putDashboard))
	s.handleTenant("DELETE /v1/dashboards/{id}", tenant.ScopeQuery, s.paceControlRequests(s.deleteDashboard))

	s.handleAdmin("GET /admin/v1/tenants", s.listTenants)
	s.handleAdmin("PUT /admin/v1/tenants/{id}", s.putTenant)
	s.handleAdmin("GET /admin/v1/tenants/{id}", s.getTenant)
	s.handleAdmin("DELETE /admin/v1/tenants/{id}", s.deleteTenant)
	s.handleAdmin("POST /admin/v1/tenants/{id}/keys", s.createKey)
	s.handleAdmin("GET /admin/v1/tenants/{id}/keys", s.listKeys)
	s.handleAdmin("DELETE /admin/v1/tenants/{id}/keys/{key}", s.revokeKey)
	s.handleAdmin("GET /admin/v1/tenants/{id}/files", s.listFiles)
	s.handleAdmin("GET /admin/v1/tenants/{id}/usage", s.serveTenantUsage)
	s.handleAdmin("POST /admin/v1/compact", s.compact)
	s.handleAdmin("GET /admin/v1/status", s.serveClusterStatus)
	s.handleAdmin("PUT /admin/v1/nodes/{name}/drain", s.setNodeDraining)
	s.handleAdmin("DELETE /admin/v1/nodes/{name}/drain", s.setNodeDraining)
	s.handleAdmin("DELETE /admin/v1/nodes/{name}", s.removeNode)

	s.handlePublic("GET /{$}", serveWebAsset)
	s.handlePublic("GET /ui/{name...}", serveWebAsset)
	s.handlePublic(unknownRoutePattern, s.serveUnknownRoute)
}

// handler serves a request, or returns an error for writeError before it has written anything.
type handler func(w http.ResponseWriter, r *http.Request) error

// tenantHandler is a handler of an authenticated tenant's request. It must not modify owner.
type tenantHandler func(w http.ResponseWriter, r *http.Request, owner *tenant.Tenant) error

// handlePublic adds a route that needs no credential.
func (s *Server) handlePublic(pattern string, serve handler) {
	route := s.metrics.newRouteMetrics(pattern)
	s.mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		startedAt := getUptime()
		var failure *apierror.Error
		if err := serve(w, r); err != nil {
			failure = s.classifyError(r, err)
			discardBody(w, r)
			writeError(w, failure)
		}
		route.observe(startedAt, failure)
	})
}

// handleAdmin adds a route that needs the admin token.
func (s *Server) handleAdmin(pattern string, serve handler) {
	s.handlePublic(pattern, func(w http.ResponseWriter, r *http.Request) error {
		if err := s.authenticateAdmin(r); err != nil {
			return err
		}
		if err := s.Views.GetView().CheckNotHalted(); err != nil {
			return err
		}
		return serve(w, r)
	})
}

// handleTenant adds a route that needs an API key with scope. It counts the tenant's queries and throttles.
func (s *Server) handleTenant(pattern string, scope tenant.Scope, serve tenantHandler) {
	s.handlePublic(pattern, func(w http.ResponseWriter, r *http.Request) error {
		owner, view, err := s.authenticateTenant(r, scope)
		if err != nil {
			return err
		}
		state := s.getTenantState(owner)
		if scope == tenant.ScopeQuery {
			state.queryCount.Add(1)
			s.getTenantSettings(state, owner).decodeJob.MarkActive()
		}
		if err = serve(w, attachCredential(r, view), owner); err == nil {
			return nil
		}
		failure := s.classifyError(r, err)
		if failure.Class == apierror.Throttled {
			s.countAndDelayThrottle(state, failure)
		}
		return failure
	})
}

const unknownRoutePattern = "/"

// serveUnknownRoute replaces the plain-text 404 and 405 replies of http.ServeMux.
func (s *Server) serveUnknownRoute(w http.ResponseWriter, r *http.Request) error {
	var allowedMethods []string
	for _, method := range []string{http.MethodGet, http.MethodPost, http.MethodPut, http.MethodDelete} {
		if _, pattern := s.mux.Handler(&http.Request{Method: method, URL: r.URL, Host: r.Host}); pattern != unknownRoutePattern {
			allowedMethods = append(allowedMethods, method)
		}
	}
	if len(allowedMethods) == 0 {
		return apierror.New(apierror.NotFound, "unknown_route", "path %.200q does not exist", r.URL.Path)
	}
	allowed := strings.Join(allowedMethods, ", ")
	w.Header().Set("Allow", allowed)
	return apierror.New(apierror.NotFound, "unknown_route", "path %.200q takes %s, not %.20s", r.URL.Path, allowed, r.Method)
}
