package server

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"

	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/etcd/client/pkg/v3/transport"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/node"
	"github.com/zorvane/zorvane/internal/platform/rpc"
)

// Role is the role under which members register.
const Role = clusterview.MemberRole

var (
	reportProcedure  = rpc.Procedure[struct{}, report]("metastore/Report")
	barrierProcedure = rpc.Procedure[barrierRequest, barrierResponse]("metastore/Barrier")
	hashProcedure    = rpc.Procedure[hashRequest, hashResponse]("metastore/Hash")
	summaryProcedure = rpc.Procedure[struct{}, stateSummary]("metastore/Summary")
)

// Run runs a member on n until ctx ends. It fails if the member is removed from the cluster.
func Run(ctx context.Context, n *node.Node, config Config) error {
	m, err := newMember(n, config)
	if err != nil {
		return err
	}
	if m.hasCrashed, err = recordCrashes(filepath.Join(n.DataDirectory, "crash.log")); err != nil {
		return fmt.Errorf("open the crash log: %w", err)
	}
	return m.run(ctx)
}

// newMember returns a member that answers its peers on n.
func newMember(n *node.Node, config Config) (*member, error) {
	m := &member{
		node:      n,
		name:      n.Name,
		config:    config,
		nodeURL:   n.URL,
		disk:      disk{directory: filepath.Join(n.DataDirectory, "etcd"), logger: newEtcdLogger(n.Logger)},
		rpc:       n.RPC,
		clientTLS: n.Credentials.ClientTLSConfig(),
		logger:    n.Logger,

		evictionDelay: defaultEvictionDelay,
		receivedFiles: make(chan receivedFile),
	}
	if err := m.loadReceivedFile(); err != nil {
		return nil, err
	}
	var clientError, peerError, originError, tlsError error
	m.clientURL, clientError = buildAdvertisedURL(config.ClientAdvertise, config.ClientListen, n.Host)
	m.peerURL, peerError = buildAdvertisedURL(config.PeerAdvertise, config.PeerListen, n.Host)
	m.origin, originError = computeOrigin(m.config)
	m.tlsFiles, tlsError = writeTLSFiles(filepath.Join(n.DataDirectory, "tls"), n.Credentials)
	if err := errors.Join(config.validate(n.Name), clientError, peerError, originError, tlsError); err != nil {
		return nil, err
	}
	reportProcedure.Handle(n.Mux, func(context.Context, *struct{}) (*report, error) { return m.getReport() })
	barrierProcedure.Handle(n.Mux, m.runBarrier)
	hashProcedure.Handle(n.Mux, m.getHash)
	summaryProcedure.Handle(n.Mux, m.readSummary)
	rpc.HandleStream(n.Mux, metastore.PollStream, func(connection net.Conn) { metastore.ServePolls(connection, m.readState) })
	rpc.HandleStream(n.Mux, copyStream, func(connection net.Conn) {
		m.logger.Info("sent the database to a rejoining member", "error", m.sendDatabase(connection))
	})
	rpc.HandleStream(n.Mux, restoreStream, m.serveRestoreStream)
	m.registerMetrics(n.Metrics)
	n.SetReadinessCheck(func() error {
		if running := m.running.Load(); running == nil || !running.isServing.Load() {
			return errors.New("the member has not passed the rejoin check and caught up")
		}
		return nil
	})
	return m, nil
}

// writeTLSFiles writes the credentials to directory, because etcd reads them only from files.
func writeTLSFiles(directory string, credentials *rpc.Credentials) (transport.TLSInfo, error) {
	files := transport.TLSInfo{
		TrustedCAFile:  filepath.Join(directory, "authority.pem"),
		CertFile:       filepath.Join(directory, "certificate.pem"),
		KeyFile:        filepath.Join(directory, "key.pem"),
		ClientCertAuth: true,
		// Certificates identify the cluster, not a host.
		ServerName:          rpc.ServerName,
		SkipClientSANVerify: true,
	}
	return files, errors.Join(
		os.MkdirAll(directory, 0o700),
		os.WriteFile(files.TrustedCAFile, credentials.AuthorityPEM, 0o600),
		os.WriteFile(files.CertFile, credentials.CertificatePEM, 0o600),
		os.WriteFile(files.KeyFile, credentials.KeyPEM, 0o600))
}

func (m *member) registerMetrics(registry prometheus.Registerer) {
	register := func(name, help string, read func(*runningMember) int64) {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "zorvane_metastore_" + name, Help: help}, func() float64 {
			if running := m.running.Load(); running != nil && running.isServing.Load() {
				return float64(read(running))
			}
			return 0
		}))
	}
	register("serving", "1 if this member has passed the rejoin check, caught up and verified its keys.", func(*runningMember) int64 { return 1 })
	register("leader", "1 if this member is the Raft leader.", func(r *runningMember) int64 {
		if r.etcd.Server.Leader() == r.etcd.Server.MemberID() {
			return 1
		}
		return 0
	})
	register("term", "Raft term of the last applied entry.", func(r *runningMember) int64 { return int64(r.etcd.Server.Term()) })
	register("revision", "Revision of the last applied write.", func(r *runningMember) int64 { return r.etcd.Server.KV().Rev() })
	register("used_bytes", "Bytes of the database that are in use.", func(r *runningMember) int64 { return r.etcd.Server.Backend().SizeInUse() })
	register("limit_bytes", "Value of used_bytes above which new data is refused.", func(*runningMember) int64 { return m.config.MaxSizeBytes })
}
