//go:build unix

package main

import (
	"context"

	"github.com/zorvane/zorvane/internal/ingest/dedup"
	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
)

type deduplicatorCommand struct {
	memberFlags
}

func (c *deduplicatorCommand) Run(ctx context.Context) error {
	return c.runMember(ctx, dedupclient.Role, func(m member) error {
		server := dedup.NewServer(m.Node, m.views, &dedup.CheckedLog{Client: m.queue, Store: m.metastore.PartitionStore})
		m.register(server.CheckLoaded)
		return server.Run(ctx)
	})
}
