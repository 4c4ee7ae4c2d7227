// Package server runs one member of the metadata store: embedded etcd with mutual TLS, behind a rejoin check that keeps a member
// with an empty, old or damaged disk from voting or answering. It also compacts the history and bounds the size.
package server

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/node"
	"github.com/zorvane/zorvane/internal/platform/rpc"
)

// restartDelay paces the restarts of etcd within the process.
const restartDelay = 200 * time.Millisecond

var (
	errRemoved   = errors.New("etcd stopped, because this member was removed from the cluster")
	errPairWaits = errors.New("two voters wait for this member to stop")
)

// member is one metastore process. It alternates between waiting in the rejoin check and running etcd.
type member struct {
	node                        *node.Node
	name                        string
	config                      Config
	nodeURL, peerURL, clientURL string
	// origin is bootstrapOrigin, the hash of the file to restore, or empty.
	origin string
	// restoreSource is the [Restorer.Source] of the last file that the member has received, which arrives through receivedFiles.
	restoreSource string
	receivedFiles chan receivedFile
	disk          disk
	rpc           *rpc.Client
	tlsFiles      transport.TLSInfo
	clientTLS     *tls.Config
	logger        *slog.Logger
	// hasCrashed is true if the previous process ended in a panic, until the rejoin check has taken that into account.
	hasCrashed bool
	// wasRemoved is true once etcd has stopped because its ID was removed.
	wasRemoved    bool
	evictionDelay time.Duration

	// rejoinReport is nil while the disk is being inspected. running is nil while etcd is not running.
	rejoinReport atomic.Pointer[report]
	running      atomic.Pointer[runningMember]
	pair         pairFile
	// waitReason is why the member last had to wait, or nil.
	waitReason atomic.Pointer[string]
	// lastCallError explains why a member counts as unreachable: it may have another secret or release.
	lastCallError atomic.Pointer[error]
}

// run runs the member until ctx ends or it fails permanently.
func (m *member) run(ctx context.Context) error {
	for {
		err := m.runOnce(ctx)
		m.rejoinReport.Store(nil)
		switch _, isTransient := errors.AsType[joinError](err); {
		case ctx.Err() != nil:
			return nil //nolint:nilerr // Any error is a result of the shutdown.
		case errors.Is(err, errDiverged):
			err = m.disk.markDamaged(err)
		case errors.Is(err, errRemoved):
			m.logger.Warn("this member was removed; it rejoins if the removal was an eviction")
			m.wasRemoved, err = true, nil
		case errors.Is(err, errPairWaits):
			m.logger.Warn("returning to the rejoin check", "reason", err)
			err = nil
		case isTransient:
			m.logger.Warn("cannot join the metastore; retrying", "error", err)
			err = nil
		}
		if err != nil {
			return err
		}
		time.Sleep(restartDelay)
	}
}

// joinError is a failure of etcd to create a cluster, which depends on the other members.
type joinError struct{ error }

func (m *member) runOnce(ctx context.Context) error {
	plan, err := m.passRejoinCheck(ctx)
	if err != nil {
		return err
	}
	if plan.isNewCluster && m.config.Restore != "" {
		if err := m.restore(plan); err != nil {
			return fmt.Errorf("restore %s: %w", m.config.Restore, err)
		}
	}
	return m.runEtcd(ctx, plan)
}

// runEtcd runs etcd and the member's services until ctx ends or one of them fails.
func (m *member) runEtcd(ctx context.Context, plan startPlan) error {
	running, err := m.startEtcd(plan)
	if err != nil {
		if plan.isNewCluster && !errors.Is(err, syscall.EADDRINUSE) {
			return joinError{err}
		}
		return err
	}
	m.running.Store(running)
	defer func() {
		m.rejoinReport.Store(nil)
		m.running.Store(nil)
		running.stop()
	}()

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		select {
		case <-ctx.Done():
			return nil
		case err := <-running.etcd.Err():
			return fmt.Errorf("etcd stopped serving: %w", err)
		case <-running.etcd.Server.StoppingNotify():
			return errRemoved
		}
	})
	if plan.isCandidate {
		group.Go(func() error { return m.campaignEarly(ctx, running.etcd.Server) })
	}
	if plan.hasEmptyLog {
		group.Go(func() error { return m.receiveFromPeers(ctx, running.etcd.Server, plan.members) })
	}
	group.Go(func() error { return advanceAppliedIndex(ctx, running.etcd.Server) })
	group.Go(func() error { return m.detectRemoval(ctx, running, plan) })
	group.Go(func() error { return m.startServices(ctx, group, running) })
	return group.Wait()
}

// startServices waits until the member has caught up, verifies it, and starts its services in group.
func (m *member) startServices(ctx context.Context, group *errgroup.Group, running *runningMember) error {
	server := running.etcd.Server
	select {
	case <-server.ReadyNotify(): // A write that this run proposed has been applied.
	case <-ctx.Done():
		return nil
	}
	group.Go(func() error { return m.maintainPair(ctx, running) })
	if err := m.verifyDatabase(ctx, running); err != nil {
		return err
	}
	for ctx.Err() == nil {
		if self := server.Cluster().Member(server.MemberID()); self == nil { // server.IsLearner would panic.
			return errRemoved
		} else if !self.IsLearner {
			break
		}
		// Raft drops a membership change while another is pending, and etcd would wait 7 s for it.
		promotionContext, cancel := context.WithTimeout(ctx, reportTimeout)
		if _, err := server.PromoteMember(promotionContext, uint64(server.MemberID())); err != nil {
			m.logger.Info("this learner cannot be promoted yet", "error", err)
		}
		cancel()
		time.Sleep(restartDelay)
	}
	if err := errors.Join(m.disk.markVerified(), os.RemoveAll(m.getDataPath(receivedFileName))); err != nil {
		return err
	}
	running.isServing.Store(true)
	m.logger.Info("metastore member is serving", "client_url", m.clientURL, "revision", server.KV().Rev())

	client, err := metastore.NewClient([]string{m.clientURL}, m.clientTLS, m.logger)
	if err != nil {
		return err
	}
	defer client.Close()
	running.nodes.Store(&client.NodeStore)
	space := &spaceManager{
		server: server, client: client, watcher: client.WatchView(""), logger: m.logger,
		softLimit: m.config.MaxSizeBytes, retention: m.config.HistoryRetention,
	}
	group.Go(func() error { return space.run(ctx) })
	group.Go(func() error { return m.monitorDatabase(ctx, running) })
	group.Go(func() error { return m.monitorKeys(ctx, running) })
	group.Go(func() error { return m.evictDeadMembers(ctx, server, client.NodeStore, space.watcher) })
	client.Register(m.node)
	<-ctx.Done()
	return nil
}

// repeatUntilError calls step after each interval until ctx ends or step fails.
func repeatUntilError(ctx context.Context, interval time.Duration, step func() error) error {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
			if err := step(); err != nil {
				return err
			}
		}
	}
}
