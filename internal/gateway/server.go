// Package gateway serves the public HTTP API: ingest, queries and administration.
//
// An ingest request passes through these steps, all in ingest.go: authentication and admission from the headers, reading
// within a memory budget (package body), decoding in a fairly scheduled slot, charging the quota (package admission),
// choosing partitions (package placement), and appending with hedges (package hedge). The protocol_*.go files adapt JSON,
// OTLP and Loki to that one path. No step waits for the metastore, except for a key that the gateway has not seen.
package gateway

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvane/zorvane/internal/admission"
	"github.com/zorvane/zorvane/internal/catalog"
	"github.com/zorvane/zorvane/internal/fairqueue"
	"github.com/zorvane/zorvane/internal/gateway/body"
	"github.com/zorvane/zorvane/internal/gateway/hedge"
	"github.com/zorvane/zorvane/internal/gateway/placement"
	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/node"
	"github.com/zorvane/zorvane/internal/query/coordinator"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tuning"
)

// Role is the role under which gateways register in the metastore.
const Role = "gateway"

const (
	readHeaderTimeout = 10 * time.Second
	// readTimeout bounds the time to receive a whole request.
	readTimeout    = 2 * time.Minute
	idleTimeout    = 3 * time.Minute
	maxHeaderBytes = 64 << 10
	// shutdownTimeout is how long requests in flight may take after the gateway was told to stop.
	shutdownTimeout = 4 * time.Second
	// appendSlotCount is the number of appends in flight. At 20 ms each, it allows 100,000 per second.
	appendSlotCount = 2048
)

// Config holds the gateway's flags. Embed it in a command with `embed:""`.
type Config struct {
	APIListen   string `name:"api-listen" default:"127.0.0.1:8420" help:"Address of the public API."`
	AdminToken  string `name:"admin-token" required:"" help:"Bearer token of the /admin endpoints."`
	TLSCertFile string `name:"api-tls-cert-file" and:"api-tls" help:"PEM certificate chain. With it, the public API uses TLS."`
	TLSKeyFile  string `name:"api-tls-key-file" and:"api-tls" help:"PEM private key of the certificate."`

	DecodeSlots        int     `name:"decode-slots" help:"Requests of busy tenants that are decoded at once (default: GOMAXPROCS - 1). Use fewer if other processes share the machine."`
	RequestMemoryMiB   int64   `name:"request-memory-mib" default:"1024" help:"Memory for ingest requests in flight. One tenant gets at most half."`
	SharedRateMiB      float64 `name:"shared-rate-mib" default:"8" help:"Decoded MiB/s that one tenant may send to shared partitions. The rest goes to overflow partitions."`
	OverflowRateMiB    float64 `name:"overflow-rate-mib" default:"64" help:"Decoded MiB/s that a tenant sends to one overflow partition before it uses another."`
	OverflowBacklogMiB int64   `name:"overflow-backlog-mib" default:"16384" help:"Use of a queue node's disk above which heavy tenants are held to their fair shares of that amount. Keep it below half of the queue's --max-data-bytes."`
}

// minRequestMemoryMiB lets one tenant hold a body of the largest size while its buffer grows.
const minRequestMemoryMiB = 256

// Validate returns an error that names the first invalid flag.
func (c *Config) Validate() error {
	switch {
	case c.AdminToken == "":
		return errors.New("--admin-token is empty")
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

// Dependencies are the clients of the other roles.
type Dependencies struct {
	Metastore *metastore.Client
	Views     *metastore.Watcher
	Peers     *metastore.Peers
	Queue     queue.Client
	Catalog   Catalog
	Queries   Queries
	// SyncChangeLog returns once a restore of the metastore would bring back every change so far.
	SyncChangeLog func(context.Context) error
}

// Queries is the client of the query coordinators.
type Queries interface {
	// ListWorkers returns the names of the workers in a tenant's shard.
	ListWorkers(owner tenant.Ref) []string
	// Query runs a query on the tenant's coordinator.
	Query(ctx context.Context, request *coordinator.Request) (*coordinator.Response, error)
	// CheckReady returns nil if a query can be answered, at least from a stale snapshot.
	CheckReady(ctx context.Context) error
}

// Catalog is the part of the catalog's client that the administration endpoints use.
type Catalog interface {
	ListFiles(ctx context.Context, request catalog.ListRequest) (*catalog.Listing, error)
	Compact(ctx context.Context) error
}

// Server is one gateway.
type Server struct {
	Dependencies
	node           *node.Node
	config         Config
	mux            *http.ServeMux
	adminTokenHash [sha256.Size]byte
	metrics        *metrics

	placementConfig placement.Config
	topology        atomic.Pointer[topology]
	tenants         tenantTable
	limiter         *admission.Limiter
	memory          *body.Budget
	decodeSlots     *decodeSlots
	congestion      congestionMeter
	appendSlots     *fairqueue.Scheduler
	appender        *hedge.Appender
	pauses          pauseDetector

	viewRefresh sharedCall
	readiness   sharedCall
	isStopping  atomic.Bool
}

// NewServer returns a gateway, and adds the procedures that gateways call on each other to n.Mux.
func NewServer(n *node.Node, config Config, dependencies Dependencies) *Server {
	s := &Server{
		Dependencies:    dependencies,
		node:            n,
		config:          config,
		mux:             http.NewServeMux(),
		adminTokenHash:  sha256.Sum256([]byte(config.AdminToken)),
		placementConfig: placement.Config{SharedRate: config.SharedRateMiB * (1 << 20), OverflowRate: config.OverflowRateMiB * (1 << 20)},
		memory:          body.NewBudget(config.RequestMemoryMiB << 20),
		appendSlots:     fairqueue.NewScheduler(appendSlotCount),
		appender:        hedge.NewAppender(dependencies.Queue, n.Logger),
	}
	s.decodeSlots = newDecodeSlots(cmp.Or(config.DecodeSlots, fairqueue.CountCPUSlots()), fairqueue.NewCPUHeadroom(), &s.congestion)
	s.limiter = admission.NewLimiter(n.Name, n.RPC, n.Mux, s.placementConfig.SharedRate)
	s.viewRefresh = sharedCall{run: s.refreshView, minInterval: viewRefreshInterval, failureLifetime: viewRefreshTimeout}
	s.readiness = sharedCall{run: s.checkReady, minInterval: readinessInterval}
	s.metrics = newMetrics(s)
	s.pauses.heartbeatAt.Store(int64(getUptime()))
	s.applyView(s.Views.GetView())
	getUsage.Handle(n.Mux, s.serveLocalUsage)
	s.registerRoutes()
	return s
}

// Run serves the public API on config.APIListen until ctx ends, and then finishes the requests in flight.
func Run(ctx context.Context, n *node.Node, config Config, dependencies Dependencies) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", config.APIListen)
	if err != nil {
		return fmt.Errorf("listen on --api-listen: %w", err)
	}
	server := NewServer(n, config, dependencies)
	go tuning.ScaleProcessors(ctx)
	return server.Serve(ctx, listener)
}

// Serve is Run on an open listener, which it closes.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	httpServer, err := s.newHTTPServer()
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	registration := s.Metastore.Register(s.node.Name, Role, s.node.URL)
	defer registration.Close()
	s.node.SetReadinessCheck(func() error { return s.readiness.call(context.WithoutCancel(ctx)) })

	// The background loops outlive ctx, because the requests that finish during shutdown need them.
	loopCtx, stopLoops := context.WithCancel(context.WithoutCancel(ctx))
	var loops sync.WaitGroup
	defer loops.Wait()
	defer stopLoops()
	loops.Go(func() { s.followView(loopCtx) })
	loops.Go(func() { s.manageReservations(loopCtx) })
	loops.Go(func() {
		s.pauses.runHeartbeats(loopCtx, func(pause time.Duration) {
			s.metrics.pauses.Inc()
			s.node.Logger.Warn("process was paused; dropped all client connections", "pause", pause)
		})
	})

	serveErr := make(chan error, 1)
	go func() {
		if httpServer.TLSConfig != nil {
			serveErr <- httpServer.ServeTLS(timeoutListener{listener}, "", "")
		} else {
			serveErr <- httpServer.Serve(timeoutListener{listener})
		}
	}()
	s.node.Logger.Info("serving the public API", "address", listener.Addr().String(), "tls", s.config.TLSCertFile != "")
	select {
	case err := <-serveErr:
		return fmt.Errorf("serve the public API: %w", err)
	case <-ctx.Done():
	}

	s.isStopping.Store(true)
	// Other gateways move their leases to new owners when they see the mark. Without the metastore they find out by timeouts.
	loops.Go(func() { _ = registration.MarkStopping(loopCtx) })
	shutdownCtx, cancel := context.WithTimeout(loopCtx, shutdownTimeout)
	defer cancel()
	if httpServer.Shutdown(shutdownCtx) != nil {
		return httpServer.Close()
	}
	return nil
}

func (s *Server) newHTTPServer() (*http.Server, error) {
	protocols := new(http.Protocols)
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true) // For gRPC.
	httpServer := &http.Server{
		Handler:           s.mux,
		Protocols:         protocols,
		HTTP2:             &http.HTTP2Config{MaxReceiveBufferPerConnection: 4<<20 - 1, MaxReceiveBufferPerStream: 1 << 20},
		ReadHeaderTimeout: readHeaderTimeout,
		ReadTimeout:       readTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          slog.NewLogLogger(s.node.Logger.Handler(), slog.LevelDebug),
		ConnContext:       attachConnection,
		ConnState: func(connection net.Conn, state http.ConnState) {
			s.pauses.trackConnection(connection, state)
			recordConnectionState(connection, state)
		},
	}
	if cmp.Or(s.config.TLSCertFile, s.config.TLSKeyFile) == "" {
		return httpServer, nil
	}
	var err error
	httpServer.TLSConfig, err = newTLSConfig(s.config.TLSCertFile, s.config.TLSKeyFile, s.node.Logger)
	return httpServer, err
}
