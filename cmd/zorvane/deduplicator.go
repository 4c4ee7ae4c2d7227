package main

import (
	"context"

	"github.com/zorvane/zorvane/internal/dedup"
)

type deduplicatorCommand struct {
	memberFlags
}

func (c *deduplicatorCommand) Run(ctx context.Context) error {
	return c.runMember(ctx, dedup.Role, func(m member) error {
		m.register()
		return dedup.Run(ctx, m.Node, m.views, m.queue)
	})
}
