package gateway

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"strings"

	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/gateway/ingestapi"
	"github.com/zorvane/zorvane/internal/platform/apierror"
)

var (
	errAdminElsewhere  = apierror.New(apierror.NotFound, "unknown_route", "this address does not serve /admin")
	errIngestElsewhere = apierror.New(apierror.NotFound, "unknown_route", "this address is --admin-listen, which takes no events")
)

// refuseAdminRequest answers a request for /admin on the public listener, if /admin has its own. It reports whether it did.
// The mux redirects every other spelling of such a path.
func (s *Server) refuseAdminRequest(w http.ResponseWriter, r *http.Request) bool {
	if s.config.AdminListen == "" || !strings.HasPrefix(r.URL.Path, "/admin/") {
		return false
	}
	httpapi.DiscardBody(w, r)
	httpapi.WriteError(w, errAdminElsewhere)
	return true
}

// startAdminListener serves --admin-listen until stop is called. It has the web UI and every route but those of ingest. Its connections
// are outside the limit of the public ones, so no flood of those locks out the operators.
func (s *Server) startAdminListener(ctx context.Context) (stop func(), err error) {
	if s.config.AdminListen == "" {
		return func() {}, nil
	}
	server, err := s.newHTTPServer()
	if err != nil {
		return nil, err
	}
	server.ConnState, server.Handler = nil, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet && (ingestapi.IsIngestPath(r.URL.Path) || ingestapi.IsGRPCIngestPath(r.URL.Path)) {
			httpapi.WriteError(w, errIngestElsewhere)
			return
		}
		s.mux.ServeHTTP(w, r)
	})
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", s.config.AdminListen)
	if err != nil {
		return nil, fmt.Errorf("listen on --admin-listen: %w", err)
	}
	if server.TLSConfig != nil {
		listener = tls.NewListener(listener, server.TLSConfig)
	}
	s.node.Logger.Info("serving /admin", "address", listener.Addr().String())
	go func() { _ = server.Serve(listener) }() // It retries temporary errors, and ends with stop.
	return func() { _ = server.Close() }, nil
}
