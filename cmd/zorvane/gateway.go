package main

import (
	"context"

	"github.com/zorvane/zorvane/internal/catalog"
	"github.com/zorvane/zorvane/internal/fairqueue"
	"github.com/zorvane/zorvane/internal/gateway"
	"github.com/zorvane/zorvane/internal/metastore/backup"
	"github.com/zorvane/zorvane/internal/query/coordinator"
)

type gatewayCommand struct {
	memberFlags
	Gateway gateway.Config `embed:""`
}

// Validate is called by the flag parser.
func (c *gatewayCommand) Validate() error {
	return c.Gateway.Validate()
}

func (c *gatewayCommand) Run(ctx context.Context) error {
	fairqueue.ReserveProcessors()
	return c.runMember(ctx, gateway.Role, func(m member) error {
		m.peers.Follow(ctx)
		return gateway.Run(ctx, m.Node, c.Gateway, gateway.Dependencies{
			Metastore:     m.metastore,
			Views:         m.views,
			Peers:         m.peers,
			SyncChangeLog: backup.Client{RPC: m.RPC, Views: m.views}.Sync,
			Queue:         m.queue,
			Catalog:       catalog.NewClient(m.RPC, m.views.GetView),
			Queries:       coordinator.NewClient(m.RPC, m.views.GetView),
		})
	})
}
