//go:build unix

package main

import (
	"context"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/topology"
	"github.com/zorvane/zorvane/internal/queue"
	queueserver "github.com/zorvane/zorvane/internal/queue/server"
)

type queueCommand struct {
	memberFlags
	Queue queueserver.Config `embed:""`
}

func (c *queueCommand) Run(ctx context.Context) error {
	return c.runMember(ctx, queue.Role, func(m member) error {
		m.metastore.Register(m.Node) // The server sets the readiness check.
		m.peers.OfferToEmptyQueueNodes(ctx)
		return queueserver.Run(ctx, m.Node, c.Queue, topology.New(m.views), func(ctx context.Context, partition uint32, class queue.Class, lossTime time.Time) error {
			return m.metastore.RecordPossibleLoss(ctx, partition, class == queue.ClassClaims, lossTime)
		}, func() int64 { return m.views.GetView().DeletionsRevision })
	})
}
