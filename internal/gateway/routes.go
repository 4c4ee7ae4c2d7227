package gateway

import (
	"net/http"

	"github.com/zorvane/zorvane/internal/gateway/adminapi"
	"github.com/zorvane/zorvane/internal/gateway/auth"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/gateway/queryapi"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/tenant"
)

// registerRoutes adds all routes but those of ingest, whose protocols have their own error forms.
func (s *Server) registerRoutes(admin *adminapi.API, dashboards *queryapi.Dashboards) {
	s.mux.AddRoute("GET /healthz", serveHealth)
	s.mux.AddRoute("GET /readyz", s.serveReadiness)
	s.mux.AddRoute("GET /ready", s.serveReadiness) // Loki's clients check this path.
	s.mux.Handle("POST /grpc.health.v1.Health/Check", s.newGRPCHealthHandler())

	for pattern, serve := range s.users.ListRoutes() {
		s.mux.AddRoute(pattern, serve)
	}
	for pattern, serve := range s.queryAPI.ListRoutes() {
		s.handleTenant(pattern, tenant.ScopeRead, serve)
	}
	for pattern, serve := range admin.ListRoutes() {
		s.handleAdmin(pattern, admin, serve)
	}
	for pattern, serve := range admin.ListTenantRoutes(s.queryAPI.CountDeletedEvents) {
		s.handleTenant(pattern, tenant.ScopeAdmin, s.paceControlRequests(serve))
	}
	s.handleTenant("GET /v1/identity", auth.AnyScope, admin.ServeIdentity)
	s.handleTenant("GET /v1/tables", auth.AnyScope, queryapi.ServeTableList)
	s.handleTenant("GET /v1/usage", auth.AnyScope, s.paceControlRequests(admin.ServeUsage))
	s.handleTenant("GET /v1/usage/history", auth.AnyScope, s.paceControlRequests(admin.ServeUsageHistory))
	s.handleTenant("GET /v1/queries", tenant.ScopeRead, s.paceControlRequests(s.queryAPI.ServeQueryList))
	s.handleTenant("GET /v1/dashboards", tenant.ScopeRead, s.paceControlRequests(dashboards.ServeList))
	s.handleTenant("GET /v1/dashboards/{id}", tenant.ScopeRead, s.paceControlRequests(dashboards.ServeGet))
	s.handleTenant("PUT /v1/dashboards/{id}", tenant.ScopeQuery, s.paceControlRequests(dashboards.ServePut))
	s.handleTenant("DELETE /v1/dashboards/{id}", tenant.ScopeQuery, s.paceControlRequests(dashboards.ServeDelete))
	searches := s.queryAPI.NewSavedSearches(s.Metastore.DocumentStore)
	s.handleTenant("GET /v1/searches", tenant.ScopeRead, s.paceControlRequests(searches.ServeList))
	s.handleTenant("GET /v1/searches/{id}", tenant.ScopeRead, s.paceControlRequests(searches.ServeGet))
	s.handleTenant("PUT /v1/searches/{id}", tenant.ScopeQuery, s.paceControlRequests(searches.ServePut))
	s.handleTenant("DELETE /v1/searches/{id}", tenant.ScopeQuery, s.paceControlRequests(searches.ServeDelete))
	s.registerAlertRoutes(s.queryAPI.NewAlerts(s.Metastore.DocumentStore, s.evaluator, s.config.TLSCertFile != ""))

	s.mux.AddRoute("GET /{$}", serveWebAsset)
	s.mux.AddRoute("GET /ui/{name...}", serveWebAsset)
}

func (s *Server) registerAlertRoutes(alerts *queryapi.Alerts) {
	s.handleTenant("GET /v1/alerts", tenant.ScopeRead, s.paceControlRequests(alerts.ServeList))
	s.handleTenant("GET /v1/alerts/{id}", tenant.ScopeRead, s.paceControlRequests(alerts.ServeGet))
	s.handleTenant("GET /v1/alerts/{id}/history", tenant.ScopeRead, s.paceControlRequests(alerts.ServeHistory))
	s.handleTenant("POST /v1/alerts/test", tenant.ScopeRead, s.paceControlRequests(alerts.ServeTest))
	s.handleTenant("PUT /v1/alerts/{id}", tenant.ScopeQuery, s.paceControlRequests(alerts.ServePut))
	s.handleTenant("DELETE /v1/alerts/{id}", tenant.ScopeQuery, s.paceControlRequests(alerts.ServeDelete))
	s.handleTenant("GET /v1/silences", tenant.ScopeRead, s.paceControlRequests(alerts.ServeSilenceList))
	s.handleTenant("PUT /v1/silences/{id}", tenant.ScopeQuery, s.paceControlRequests(alerts.ServeSilencePut))
	s.handleTenant("DELETE /v1/silences/{id}", tenant.ScopeQuery, s.paceControlRequests(alerts.ServeSilenceDelete))
}

// handleAdmin adds a route that needs the admin token or a member of staff.
func (s *Server) handleAdmin(pattern string, admin *adminapi.API, serve httpapi.Handler) {
	s.mux.AddRoute(pattern, func(w http.ResponseWriter, r *http.Request) error {
		user, err := s.authenticator.AuthenticateAdmin(r)
		if err != nil {
			return err
		}
		if err := s.Views.GetView().CheckNotHalted(); err != nil {
			return err
		}
		return admin.ServeAudited(w, r, user, serve)
	})
}

// handleTenant adds a route that needs an API key with scope. It counts the tenant's queries and throttles.
func (s *Server) handleTenant(pattern string, scope tenant.Scope, serve auth.Handler) {
	s.mux.AddRoute(pattern, func(w http.ResponseWriter, r *http.Request) error {
		caller, err := s.authenticator.AuthenticateCaller(r.Context(), auth.GetToken(r), scope)
		if err != nil {
			return err
		}
		meter := s.meters.GetOrCreate(caller.Tenant)
		if scope == tenant.ScopeRead || scope == tenant.ScopeQuery {
			meter.QueryCount.Add(1)
		}
		if err = serve(w, r, caller); err == nil {
			return nil
		}
		failure := s.mux.ClassifyError(r, err)
		if failure.Class == apierror.Throttled {
			meter.CountAndDelayThrottle(failure)
		}
		return failure
	})
}

func (s *Server) paceControlRequests(serve auth.Handler) auth.Handler {
	return func(w http.ResponseWriter, r *http.Request, caller auth.Caller) error {
		if err := s.meters.GetOrCreate(caller.Tenant).AdmitControlRequest(); err != nil {
			return err
		}
		return serve(w, r, caller)
	}
}
