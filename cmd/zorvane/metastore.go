package main

import (
	"context"

	"github.com/zorvane/zorvane/internal/metastore/server"
	"github.com/zorvane/zorvane/internal/node"
	"github.com/zorvane/zorvane/internal/tuning"
)

type metastoreCommand struct {
	node.Flags
	server.Config
}

func (c *metastoreCommand) Run(ctx context.Context) error {
	return runNode(ctx, server.Role, c.Flags, func(n *node.Node) error {
		go tuning.ScaleProcessors(ctx)
		return server.Run(ctx, n, c.Config)
	})
}
