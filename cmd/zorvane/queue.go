package main

import (
	"context"
	"path/filepath"

	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/node"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/queuetopology"
	queueserver "github.com/zorvane/zorvane/internal/queue/server"
)

type queueCommand struct {
	Node      node.Flags         `embed:""`
	Metastore metastore.Config   `embed:""`
	Queue     queueserver.Config `embed:""`
}

func (c *queueCommand) Run(ctx context.Context) error {
	return runNode(ctx, queue.Role, c.Node, func(n *node.Node) error {
		client, err := metastore.Connect(c.Metastore, n)
		if err != nil {
			return err
		}
		defer client.Close()
		client.Register(n.Name, n.Role, n.URL)
		// The saved view lets a restarted node find its peers while the metastore has no quorum.
		views := client.WatchView(filepath.Join(n.DataDirectory, "view"))
		return queueserver.Run(ctx, n, c.Queue, queuetopology.New(views))
	})
}
