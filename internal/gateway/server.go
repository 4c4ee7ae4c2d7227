// Package gateway is the server of the public API: its listeners, readiness, drain and wiring. The endpoints are in packages
// ingestapi, queryapi and adminapi, which do not import each other. They share packages httpapi, auth and metering.
package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/adminapi"
	"github.com/zorvane/zorvane/internal/gateway/alerting"
	"github.com/zorvane/zorvane/internal/gateway/auth"
	"github.com/zorvane/zorvane/internal/gateway/directhttp"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/gateway/ingestapi"
	"github.com/zorvane/zorvane/internal/gateway/metering"
	"github.com/zorvane/zorvane/internal/gateway/queryapi"
	"github.com/zorvane/zorvane/internal/gateway/rules"
	"github.com/zorvane/zorvane/internal/gateway/signin"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/platform/node"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/platform/tuning"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/tenant"
)

// Role is the role under which gateways register in the metastore.
const Role = "gateway"

const (
	readHeaderTimeout = 10 * time.Second
	maxHeaderBytes    = 64 << 10
	// cleanupInterval is how often the meters of deleted tenants are removed.
	cleanupInterval = time.Second
)

// Config holds the gateway's flags. Embed it in a command with `embed:""`.
type Config struct {
	APIListen   string `name:"api-listen" default:"127.0.0.1:8420" help:"Address of the public API."`
	AdminToken  string `name:"admin-token" required:"" help:"Bearer token of the /admin endpoints. Off loopback it needs at least 16 characters."`
	TLSCertFile string `name:"api-tls-cert-file" and:"api-tls" help:"PEM certificate chain. With it, the public API uses TLS."`
	TLSKeyFile  string `name:"api-tls-key-file" and:"api-tls" help:"PEM private key of the certificate."`

	AllowsPlaintext    bool   `name:"api-allow-plaintext" help:"Allow --api-listen, --admin-listen and --postgres-listen beyond loopback without a certificate, where keys cross the network unencrypted."`
	AcceptedAdminToken string `name:"accepted-admin-token" help:"Second admin token, which clients may use during a rotation."`

	AdminListen    string `name:"admin-listen" help:"Address that serves /admin instead of --api-listen. It also serves the web UI, and takes no events (default: none)."`
	PostgresListen string `name:"postgres-listen" help:"Address at which to serve SQL over the PostgreSQL protocol (default: none)."`

	MaxConnections uint `name:"api-max-connections" help:"Client connections beyond which a new one replaces the longest idle one, or is closed (default: 3/4 of the limit on open files, at most 65,536)."`

	IdleTimeout  time.Duration `name:"api-idle-timeout" default:"11m" help:"Time after which an idle client connection is closed. Keep it above the load balancer's."`
	DrainDelay   time.Duration `name:"drain-delay" default:"7s" help:"Time that the load balancer needs to notice a failing health check. A stopping or draining gateway serves as usual for that long."`
	DrainTimeout time.Duration `name:"drain-timeout" default:"20s" help:"Time that a stopping gateway then gives the requests in flight."`

	Ingest ingestapi.Config `embed:""`
	Query  queryapi.Config  `embed:""`
	Alerts alerting.Config  `embed:""`
	SignIn signin.Config    `embed:""`
}

// Validate returns an error that names the first invalid flag.
func (c *Config) Validate() error {
	adminAddress := cmp.Or(c.AdminListen, c.APIListen)
	plaintextErr := cmp.Or(api.CheckPlaintextAddress("--api-listen", c.APIListen), api.CheckPlaintextAddress("--admin-listen", c.AdminListen),
		api.CheckPlaintextAddress("--postgres-listen", c.PostgresListen))
	switch tokenErr := api.CheckAdminToken(c.AdminToken, adminAddress); {
	case c.AdminToken == "":
		return errors.New("--admin-token is empty")
	case tokenErr != nil:
		return tokenErr
	case c.AcceptedAdminToken != "" && api.CheckAdminToken(c.AcceptedAdminToken, adminAddress) != nil:
		return errors.New("--accepted-admin-token is too short for an API beyond loopback")
	case plaintextErr != nil && c.TLSCertFile == "" && !c.AllowsPlaintext:
		return plaintextErr
	case c.IdleTimeout <= 0:
		return fmt.Errorf("--api-idle-timeout is %v: expected a positive duration", c.IdleTimeout)
	case min(c.DrainDelay, c.DrainTimeout) < 0:
		return fmt.Errorf("--drain-delay and --drain-timeout are %v and %v: expected at least 0", c.DrainDelay, c.DrainTimeout)
	}
	return cmp.Or(c.Ingest.Validate(), c.Query.Validate(), c.Alerts.Validate(), c.SignIn.Validate())
}

// Dependencies are the clients of the other roles.
type Dependencies struct {
	Metastore *metastore.Client
	Views     *metastore.Watcher
	Peers     *metastore.Peers
	Queue     queue.Client
	Catalog   adminapi.Catalog
	Queries   Queries
	// Objects is nil if the bulk path is off.
	Objects *objstore.Store
	// SyncChangeLog returns once a restore of the metastore would bring back every change so far.
	SyncChangeLog func(context.Context) error
}

// Queries is the client of the query coordinators.
type Queries interface {
	queryapi.Querier
	// ListWorkers returns the names of the workers in a tenant's shard.
	ListWorkers(owner tenant.Ref) []string
	// CheckReady returns nil if a query can be answered, at least from a stale snapshot.
	CheckReady(ctx context.Context) error
}

// Server is one gateway.
type Server struct {
	Dependencies
	node          *node.Node
	config        Config
	mux           *httpapi.Mux
	authenticator *auth.Authenticator
	users         *signin.Service
	meters        *metering.Table[metering.Meter]
	ingestAPI     *ingestapi.API
	queryAPI      *queryapi.API
	evaluator     *alerting.Evaluator

	connections   *connectionTracker
	pauses        pauseDetector
	pauseCount    prometheus.Counter
	readiness     auth.SharedCall
	nodeReadiness auth.SharedCall
	queueAccess   slowCheck
	startup       startupCheck
	drain         drainState
	// registration is nil until Serve starts.
	registration atomic.Pointer[metastore.Registration]
}

// NewServer returns a gateway, and adds the procedures that gateways call on each other to n.Mux.
func NewServer(n *node.Node, config Config, dependencies Dependencies) *Server {
	s := &Server{
		Dependencies:  dependencies,
		node:          n,
		config:        config,
		mux:           httpapi.NewMux(n.Logger, n.Metrics),
		authenticator: auth.NewAuthenticator(dependencies.Views, config.AdminToken, config.AcceptedAdminToken),
		meters:        metering.NewMeters(n.Metrics),
		pauseCount:    promauto.With(n.Metrics).NewCounter(httpapi.DescribeMetric("pauses_total", "Long pauses of the process.")),
	}
	s.authenticator.CheckNodeName = s.checkNodeName
	s.users = signin.NewService(config.SignIn, n.Credentials.DeriveKeys, func(ctx context.Context) *clusterview.View {
		_ = s.authenticator.RefreshView(ctx) // Without the metastore, users sign in to the tenants that this gateway knows.
		return s.Views.GetView()
	})
	s.authenticator.Users = s.users
	s.connections = newConnectionTracker(cmp.Or(int(config.MaxConnections), getDefaultConnectionLimit()), s.pauses.isStale, n.Metrics)
	s.pauses.closeConnections = s.connections.closeConnections
	s.readiness = auth.SharedCall{Run: s.checkReady, MinInterval: readinessInterval}
	s.nodeReadiness = auth.SharedCall{Run: s.checkIngestAndQueries, MinInterval: readinessInterval}
	s.pauses.heartbeatAt.Store(int64(clock.GetUptime()))
	s.ingestAPI = ingestapi.New(n, config.Ingest, s.mux, ingestapi.Dependencies{
		Authenticator: s.authenticator, Meters: s.meters, IsStale: s.pauses.isStale, MaxConnections: s.connections.limit,
		Views: s.Views, Partitions: s.Metastore.PartitionStore, Queue: s.Queue, Objects: s.Objects,
		Rules: rules.NewCache(s.Metastore.DocumentStore, filepath.Join(n.DataDirectory, "rules"), n.Logger),
	})
	s.queryAPI = queryapi.New(n, config.Query, s.Queries, s.meters)
	s.evaluator = alerting.New(n, config.Alerts, alerting.Dependencies{
		Store: s.Metastore, Views: s.Views, Query: s.Queries.Query, OpenReplyMemory: s.queryAPI.OpenReplyMemory,
	})
	admin := adminapi.New(n, adminapi.Dependencies{
		Tenants: s.Metastore.TenantStore, Audit: s.Metastore.AuditStore, Nodes: s.Metastore.NodeStore, Records: s.Metastore.RecordStore,
		Recovery: s.Metastore.Recovery, Documents: s.Metastore.DocumentStore,
		Views: s.Views, Peers: s.Peers, Queue: s.Queue, Catalog: s.Catalog, SyncChangeLog: s.SyncChangeLog,
		Meters: s.meters, GetShard: s.getShard, RefreshView: s.authenticator.RefreshView,
	})
	s.registerRoutes(admin, s.queryAPI.NewDashboards(s.Metastore.DocumentStore))
	s.applyView(s.Views.GetView())
	return s
}

func (s *Server) getShard(owner tenant.Ref) api.Shard {
	shard := s.ingestAPI.GetShard(owner)
	shard.QueryWorkers = s.Queries.ListWorkers(owner)
	return shard
}

// followView applies each new view until ctx ends.
func (s *Server) followView(ctx context.Context) {
	for {
		view := s.Views.GetView()
		s.applyView(view)
		select {
		case <-view.Changed():
		case <-ctx.Done():
			return
		}
	}
}

func (s *Server) applyView(view *clusterview.View) {
	self, _ := view.GetNode(s.node.Name)
	s.drain.setMarked(self.IsDraining)
	s.ingestAPI.ApplyView(view)
}

// Run serves the public API on config.APIListen until ctx ends, and then finishes the requests in flight.
func Run(ctx context.Context, n *node.Node, config Config, dependencies Dependencies) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", config.APIListen)
	if err != nil {
		return fmt.Errorf("listen on --api-listen: %w", err)
	}
	server := NewServer(n, config, dependencies)
	go tuning.AddToHeapGrowth(ctx, func() int64 {
		return min(int64(server.connections.countConnections())*garbagePerConnection, maxConnectionGarbage)
	})
	return server.Serve(ctx, listener)
}

// Serve is Run on an open listener, which it closes.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	httpServer, err := s.newHTTPServer()
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	stopPostgres, err := s.startPostgres(ctx, httpServer.TLSConfig)
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	defer stopPostgres()
	stopAdminListener, err := s.startAdminListener(ctx)
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	defer stopAdminListener()
	registration := s.Metastore.Register(s.node)
	defer registration.Close()
	s.registration.Store(registration)
	s.node.SetReadinessCheck(func() error { return s.checkNodeReady(context.WithoutCancel(ctx)) })

	// The background loops outlive ctx, because the requests that finish during shutdown need them.
	loopCtx, stopLoops := context.WithCancel(context.WithoutCancel(ctx))
	var loops sync.WaitGroup
	defer loops.Wait()
	defer stopLoops()
	loops.Go(func() { s.followView(loopCtx) })
	loops.Go(func() { s.Views.KeepVerified(loopCtx) })
	loops.Go(func() { s.ingestAPI.Run(loopCtx) })
	loops.Go(func() { s.evaluator.Run(loopCtx) })
	loops.Go(func() {
		retry.RepeatUntilDone(loopCtx, cleanupInterval, func() { s.meters.RemoveDeleted(s.Views.GetView()) })
	})
	loops.Go(func() {
		s.pauses.runHeartbeats(loopCtx, func(pause time.Duration) {
			s.pauseCount.Inc()
			s.node.Logger.Warn("process was paused; dropped all client connections", "pause", pause)
		})
	})

	serveErr := make(chan error, 1)
	apiServer := directhttp.NewServer(httpServer, ingestapi.IsIngestPath)
	apiServer.AdmitHandshake = s.ingestAPI.AdmitHandshake
	go func() { serveErr <- apiServer.Serve(timeoutListener{listener}) }()
	s.node.Logger.Info("serving the public API", "address", listener.Addr().String(), "tls", s.config.TLSCertFile != "")
	select {
	case err := <-serveErr:
		return fmt.Errorf("serve the public API: %w", err)
	case <-ctx.Done():
	}

	s.drain.stoppingSince.Store(int64(clock.GetUptime()))
	// Other gateways move their leases to new owners once their views have the mark. Without the metastore, timeouts trigger that.
	loops.Go(func() { _ = registration.MarkStopping(loopCtx) })
	return s.shutDown(loopCtx, apiServer)
}

func (s *Server) newHTTPServer() (*http.Server, error) {
	httpServer := &http.Server{
		Handler:           http.HandlerFunc(s.serveRequest),
		ReadHeaderTimeout: readHeaderTimeout,
		ReadTimeout:       httpapi.ReadTimeout,
		IdleTimeout:       s.config.IdleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          slog.NewLogLogger(s.node.Logger.Handler(), slog.LevelDebug),
		ConnState:         s.connections.trackConnection,
		ConnContext:       httpapi.WithConnection,
	}
	if cmp.Or(s.config.TLSCertFile, s.config.TLSKeyFile) == "" {
		return httpServer, nil
	}
	var err error
	httpServer.TLSConfig, err = newTLSConfig(s.config.TLSCertFile, s.config.TLSKeyFile, s.node.Logger)
	return httpServer, err
}
