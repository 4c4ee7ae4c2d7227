// Package node is the runtime that all roles share: identity, logging, metrics
// and the internal listener.
package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/platform/rpc"
)

const headerTimeout = 10 * time.Second

// Flags are the command-line flags of every role.
type Flags struct {
	Name      string `required:"" help:"Name of this node, unique in the cluster and stable across restarts."`
	Zone      string `help:"Failure domain of this node, such as an availability zone. Replicas are placed in different zones."`
	Listen    string `default:"127.0.0.1:0" help:"Address of the internal listener. Off loopback it uses TLS."`
	Advertise string `help:"Host name or IP address at which other nodes reach this one (default: the host of --listen, or this machine's name)."`
	DataDir   string `required:"" type:"path" help:"Directory for this node's data."`
	Secret    string `required:"" help:"Cluster secret of at least 16 bytes. Prefer the environment variable."`
	// AcceptedSecret is [rpc.SecretFlags.AcceptedSecret].
	AcceptedSecret string     `help:"Second cluster secret, which peers may use during a rotation. Prefer the environment variable."`
	LogLevel       slog.Level `default:"info" help:"Minimum level to log: debug, info, warn or error."`
}

// Node is one running process of a role.
type Node struct {
	Name          string
	Role          string
	Zone          string // empty if the node has none
	Host          string // host part of URL
	URL           string // of the internal listener
	DataDirectory string
	Logger        *slog.Logger
	Metrics       *prometheus.Registry
	// Mux serves the internal listener. Its handlers require the cluster's
	// credential, and may be registered at any time.
	Mux         *http.ServeMux
	RPC         *rpc.Client
	Credentials *rpc.Credentials

	server         *http.Server
	callServer     *rpc.Server
	readinessCheck atomic.Pointer[func() error]
	waitReason     atomic.Pointer[error]
	impairment     impairment
	failure        chan error
}

// Start creates the data directory and begins to serve the internal listener.
func Start(role string, flags Flags) (*Node, error) {
	if err := errors.Join(failpoint.Watch(flags.Name), failpoint.Hit("node/start")); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(flags.DataDir, 0o700); err != nil {
		return nil, fmt.Errorf("create --data-dir: %w", err)
	}
	listener, err := net.Listen("tcp", flags.Listen)
	if err != nil {
		return nil, fmt.Errorf("open --listen: %w", err)
	}
	address := listener.Addr().(*net.TCPAddr)
	host := cmp.Or(flags.Advertise, address.IP.String())
	if flags.Advertise == "" && address.IP.IsUnspecified() {
		host, err = os.Hostname()
	}
	credentials, credentialsErr := rpc.SecretFlags{Secret: flags.Secret, AcceptedSecret: flags.AcceptedSecret}.NewCredentials(host)
	if err := errors.Join(err, credentialsErr); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	scheme := "http"
	if !address.IP.IsLoopback() {
		// The token authenticates clients, so that health checks need no certificate.
		tlsConfig := credentials.ServerTLSConfig()
		tlsConfig.ClientAuth = tls.NoClientCert
		scheme, listener = "https", rpc.NewTLSListener(listener, tlsConfig)
	}
	n := &Node{
		Name:          flags.Name,
		Role:          role,
		Zone:          flags.Zone,
		Host:          host,
		URL:           scheme + "://" + net.JoinHostPort(host, fmt.Sprint(address.Port)),
		DataDirectory: flags.DataDir,
		Logger:        slog.New(slog.NewJSONHandler(os.Stderr, &slog.HandlerOptions{Level: flags.LogLevel})).With("node", flags.Name),
		Metrics:       prometheus.NewRegistry(),
		Mux:           http.NewServeMux(),
		RPC:           rpc.NewClient(credentials),
		Credentials:   credentials,
		failure:       make(chan error, 1),
	}
	n.server = &http.Server{
		Handler:           n.newHandler(),
		ReadHeaderTimeout: headerTimeout,
		ErrorLog:          slog.NewLogLogger(n.Logger.Handler(), slog.LevelWarn),
	}
	n.callServer = rpc.NewServer(n.server)
	go func() {
		if err := n.server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			n.Logger.Error("the internal listener failed", "error", err)
		}
	}()
	return n, nil
}

func (n *Node) newHandler() http.Handler {
	n.Metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), n.newReadinessGauge())
	n.Mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	n.Mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	n.Mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	if failpoint.Enabled {
		n.Mux.HandleFunc("PUT /failpoints/{name...}", func(_ http.ResponseWriter, request *http.Request) {
			action, _ := io.ReadAll(request.Body)
			failpoint.Set(request.PathValue("name"), string(action))
		})
	}
	root := http.NewServeMux()
	root.HandleFunc("GET /healthz", func(http.ResponseWriter, *http.Request) {})
	root.HandleFunc("GET /readyz", n.serveReadiness)
	root.Handle("GET /metrics", rpc.RequireMetricsToken(n.Credentials, promhttp.HandlerFor(n.Metrics, promhttp.HandlerOpts{})))
	root.Handle("/", rpc.RequireCredentials(n.Credentials, n.Mux))
	return root
}

// Close gives running calls a short time to finish and closes the internal listener.
func (n *Node) Close() {
	ctx, cancel := context.WithTimeout(context.Background(), rpc.ShutdownTimeout)
	defer cancel()
	_ = n.server.Shutdown(ctx)
	n.callServer.Shutdown(ctx)
	_ = n.server.Close()
	n.RPC.Close()
}
