//go:build unix

package main

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/backup"
	"github.com/zorvane/zorvane/internal/ingest/quota"
	"github.com/zorvane/zorvane/internal/metadata/catalog"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/topology"
	"github.com/zorvane/zorvane/internal/platform/node"
	"github.com/zorvane/zorvane/internal/platform/tuning"
	"github.com/zorvane/zorvane/internal/queue"
	queueclient "github.com/zorvane/zorvane/internal/queue/client"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// runNode starts a node of role and calls run, which returns when ctx ends.
func runNode(ctx context.Context, role string, flags node.Flags, run func(*node.Node) error) error {
	tuning.Roles[role].Apply()
	n, err := node.Start(role, flags)
	if err != nil {
		return err
	}
	defer n.Close()
	slog.SetDefault(n.Logger)
	n.Logger.Info("node started", "role", role, "url", n.URL)
	go tuning.ReleaseIdleMemory(ctx)
	if minCount := tuning.Roles[role].MinProcessors; minCount > 0 {
		go func() {
			if n.WaitUntilReady(ctx) { // The role has then sized its pools by the full count.
				tuning.ScaleProcessors(ctx, minCount)
			}
		}()
	}
	return n.RunUntilFailure(func() error {
		if err := run(n); ctx.Err() == nil {
			return err
		}
		return nil
	})
}

// memberFlags are the flags of every role that is a client of the metastore.
type memberFlags struct {
	Node      node.Flags       `embed:""`
	Metastore metastore.Config `embed:""`
}

// member is a node with its clients. The queue client connects at its first use.
type member struct {
	*node.Node
	metastore *metastore.Client
	views     *metastore.Watcher
	peers     *metastore.Peers
	queue     *queueclient.Client
}

// runMember is runNode for a client of the metastore.
func (f memberFlags) runMember(ctx context.Context, role string, run func(member) error) error {
	for _, url := range f.Metastore.Endpoints {
		if strings.HasPrefix(url, "http://") {
			return fmt.Errorf("--metastore has %s: expected the https:// URLs of `zorvane metastore` members. "+
				"An external etcd can lose commits, and is not supported: CHANGELOG.md says how to move its data", url)
		}
	}
	return runNode(ctx, role, f.Node, func(n *node.Node) error {
		client, err := metastore.Connect(f.Metastore, n)
		if err != nil {
			return err
		}
		defer client.Close()
		if role == queue.Role {
			if err := client.BindToCluster(n); err != nil {
				return err
			}
			quota.ServeRelay(n.RPC, n.Mux)
		}
		// The saved view lets a restarted node find its peers while the metastore has no quorum.
		views := client.WatchView(filepath.Join(n.DataDirectory, "view"))
		if err := views.CheckSavedClusterVersion(ctx); err != nil {
			return err
		}
		queueClient := queueclient.New(n.RPC, topology.New(views))
		defer queueClient.Close()
		clusterview.RegisterZoneTraffic(n, views)
		err = run(member{Node: n, metastore: client, views: views, peers: views.ServePeers(n), queue: queueClient})
		if ctx.Err() != nil && role != queue.Role {
			if err := client.MarkNodeStopped(ctx, n); err != nil {
				n.Logger.Warn("this node stays listed as down", "error", err)
			}
		}
		return err
	})
}

// runStoreClient is runMember for a client of the object store. The node runs while it tests the endpoints, so one that is
// down does not delay it, and ends with an error if one fails the test. It gives up its work while only it cannot reach them.
func (f memberFlags) runStoreClient(ctx context.Context, role string, flags objstore.Flags, run func(context.Context, member, *objstore.Store) error) error {
	return f.runMember(ctx, role, func(m member) error {
		store, err := m.openObjectStore(ctx, flags)
		if err != nil {
			return err
		}
		group, ctx := errgroup.WithContext(ctx)
		group.Go(func() error { return store.CheckEndpoints(ctx, flags.IsReadOnly) })
		group.Go(func() error {
			checker := &catalog.LocationChecker{Node: m.Node, Views: m.views}
			store.MonitorLinks(ctx, objstore.LinkMonitor{IsReadOnly: flags.IsReadOnly, IsReachedByOthers: checker.IsReachedByCatalog, Report: m.SetImpairment})
			return nil
		})
		group.Go(func() error { return run(ctx, m, store) })
		return group.Wait()
	})
}

// openObjectStore returns a store that uploads only to the catalogs' endpoints.
func (m member) openObjectStore(ctx context.Context, flags objstore.Flags) (*objstore.Store, error) {
	checker := &catalog.LocationChecker{Node: m.Node, Views: m.views}
	if !flags.IsReadOnly && m.Role != catalogclient.Role {
		flags.ConfirmProbe = checker.ConfirmProbe
	}
	store, err := flags.Open(m.Credentials)
	if err != nil {
		return nil, err
	}
	store.RegisterMetrics(m.Metrics)
	store.SetZoneLookup(func(ctx context.Context) (map[string]string, error) { return backup.LookUpStoreZones(ctx, m.metastore) })
	if checker.Store = store; !flags.IsReadOnly {
		go checker.FollowLocations(ctx)
	}
	return store, nil
}

// register announces the node until runMember returns. The node is ready while it is registered and checks pass.
func (m member) register(checks ...func() error) {
	checks = append(checks, m.metastore.Register(m.Node).CheckReady)
	m.SetReadinessCheck(func() error {
		for _, check := range checks {
			if err := check(); err != nil {
				return err
			}
		}
		return nil
	})
}
