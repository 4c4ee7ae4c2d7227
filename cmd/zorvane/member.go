package main

import (
	"context"
	"log/slog"
	"path/filepath"

	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/node"
	"github.com/zorvane/zorvane/internal/queue/queueclient"
	"github.com/zorvane/zorvane/internal/queue/queuetopology"
	"github.com/zorvane/zorvane/internal/tuning"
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
	if err := run(n); ctx.Err() == nil {
		return err
	}
	return nil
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
	return runNode(ctx, role, f.Node, func(n *node.Node) error {
		client, err := metastore.Connect(f.Metastore, n)
		if err != nil {
			return err
		}
		defer client.Close()
		// The saved view lets a restarted node find its peers while the metastore has no quorum.
		views := client.WatchView(filepath.Join(n.DataDirectory, "view"))
		queueClient := queueclient.New(n.RPC, queuetopology.New(views))
		defer queueClient.Close()
		return run(member{Node: n, metastore: client, views: views, peers: views.ServePeers(n), queue: queueClient})
	})
}

// register announces the node until runMember returns. The node is ready while it is registered and checks pass.
func (m member) register(checks ...func() error) {
	checks = append(checks, m.metastore.Register(m.Name, m.Role, m.URL).CheckReady)
	m.SetReadinessCheck(func() error {
		for _, check := range checks {
			if err := check(); err != nil {
				return err
			}
		}
		return nil
	})
}
