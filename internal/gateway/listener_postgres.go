package gateway

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"

	"github.com/zorvane/zorvane/internal/gateway/postgres"
)

// startPostgres serves Config.PostgresListen, if that is set, until stop is called. tlsConfig may be nil.
func (s *Server) startPostgres(ctx context.Context, tlsConfig *tls.Config) (stop func(), err error) {
	if s.config.PostgresListen == "" {
		return func() {}, nil
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", s.config.PostgresListen)
	if err != nil {
		return nil, fmt.Errorf("listen on --postgres-listen: %w", err)
	}
	backend := s.queryAPI.NewPostgresBackend(s.authenticator, s.mux.NewRouteMetrics("postgres"))
	server := &postgres.Server{Backend: backend, TLSConfig: tlsConfig.Clone(), IdleTimeout: s.config.IdleTimeout}
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	done := make(chan struct{})
	go func() {
		defer close(done)
		server.Serve(ctx, listener, s.config.DrainTimeout)
	}()
	return func() {
		cancel()
		<-done
	}, nil
}
