package main

import (
	"context"
	"path/filepath"

	"github.com/zorvane/zorvane/internal/catalog"
	"github.com/zorvane/zorvane/internal/gateway"
	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/node"
	"github.com/zorvane/zorvane/internal/query/coordinator"
	"github.com/zorvane/zorvane/internal/queue/queueclient"
	"github.com/zorvane/zorvane/internal/queue/queuetopology"
)

type gatewayCommand struct {
	node.Flags
	Gateway   gateway.Config   `embed:""`
	Metastore metastore.Config `embed:""`
}

// Validate is called by the flag parser.
func (c *gatewayCommand) Validate() error {
	return c.Gateway.Validate()
}

func (c *gatewayCommand) Run(ctx context.Context) error {
	return runNode(ctx, gateway.Role, c.Flags, func(n *node.Node) error {
		store, err := metastore.Connect(c.Metastore, n)
		if err != nil {
			return err
		}
		defer store.Close()
		views := store.WatchView(filepath.Join(n.DataDirectory, "view"))
		queueClient := queueclient.New(n.RPC, queuetopology.New(views))
		defer queueClient.Close()
		return gateway.Run(ctx, n, c.Gateway, gateway.Dependencies{
			Metastore: store,
			Views:     views,
			Queue:     queueClient,
			Catalog:   catalog.NewClient(n.RPC, views.GetView),
			Queries:   coordinator.NewClient(n.RPC, views.GetView),
		})
	})
}
