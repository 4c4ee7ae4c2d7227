//go:build unix

package main

import (
	"context"

	"github.com/zorvane/zorvane/internal/metadata/metastore/server"
	"github.com/zorvane/zorvane/internal/platform/node"
)

type metastoreCommand struct {
	node.Flags
	server.Config
}

func (c *metastoreCommand) Run(ctx context.Context) error {
	return runNode(ctx, server.Role, c.Flags, func(n *node.Node) error {
		return server.Run(ctx, n, c.Config)
	})
}
