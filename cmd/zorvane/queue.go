package main

import (
	"context"

	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/queuetopology"
	queueserver "github.com/zorvane/zorvane/internal/queue/server"
	"github.com/zorvane/zorvane/internal/tuning"
)

type queueCommand struct {
	memberFlags
	Queue queueserver.Config `embed:""`
}

func (c *queueCommand) Run(ctx context.Context) error {
	return c.runMember(ctx, queue.Role, func(m member) error {
		m.metastore.Register(m.Name, m.Role, m.URL) // The server sets the readiness check.
		go tuning.ScaleProcessors(ctx)
		return queueserver.Run(ctx, m.Node, c.Queue, queuetopology.New(m.views))
	})
}
