package main

import (
	"context"
	"path/filepath"
	"sync"

	"github.com/zorvane/zorvane/internal/catalog"
	"github.com/zorvane/zorvane/internal/compactor"
	"github.com/zorvane/zorvane/internal/controller"
	"github.com/zorvane/zorvane/internal/controller/partitions"
	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/metastore/backup"
	"github.com/zorvane/zorvane/internal/node"
	"github.com/zorvane/zorvane/internal/objstore"
	"github.com/zorvane/zorvane/internal/queue/queueclient"
	"github.com/zorvane/zorvane/internal/queue/queuetopology"
)

type catalogCommand struct {
	Node       node.Flags        `embed:""`
	Metastore  metastore.Config  `embed:""`
	Objects    objstore.Flags    `embed:""`
	Controller controller.Config `embed:""`
	Partitions partitions.Config `embed:""`
	Backups    backup.Config     `embed:""`
}

func (c *catalogCommand) Run(ctx context.Context) error {
	return runNode(ctx, catalog.Role, c.Node, func(n *node.Node) error {
		store, err := c.Objects.Open(n.Credentials)
		if err != nil {
			return err
		}
		client, err := metastore.Connect(c.Metastore, n)
		if err != nil {
			return err
		}
		defer client.Close()
		views := client.WatchView(filepath.Join(n.DataDirectory, "view"))
		queueClient := queueclient.New(n.RPC, queuetopology.New(views))
		defer queueClient.Close()

		replica := catalog.NewReplica(client, n.Logger)
		catalog.Serve(n, replica, views.GetView)
		candidate := controller.New(n, c.Controller, controller.Dependencies{
			Metastore: client, Views: views, Entries: replica, Objects: store, Queue: queueClient, Compactors: compactor.Client{RPC: n.RPC},
		})
		defer client.Register(n.Name, n.Role, n.URL).Close()

		var group sync.WaitGroup
		group.Go(func() { replica.Run(ctx) })
		backups := &backup.Scheduler{Config: c.Backups, Metastore: client, Store: store, TemporaryDirectory: n.DataDirectory, Logger: n.Logger}
		candidate.Run(ctx, backups.Run, func(ctx context.Context, leadership *metastore.Leadership) error {
			partitions.Run(ctx, leadership, c.Partitions, partitions.Dependencies{Metastore: client, Views: views, Queue: queueClient, Logger: n.Logger})
			return nil
		})
		group.Wait()
		return nil
	})
}
