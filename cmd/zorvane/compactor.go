package main

import (
	"context"

	"github.com/zorvane/zorvane/internal/compactor"
	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/node"
	"github.com/zorvane/zorvane/internal/objstore"
)

type compactorCommand struct {
	Node      node.Flags       `embed:""`
	Metastore metastore.Config `embed:""`
	Objects   objstore.Flags   `embed:""`
	Compactor compactor.Config `embed:""`
}

func (c *compactorCommand) Run(ctx context.Context) error {
	return runNode(ctx, compactor.Role, c.Node, func(n *node.Node) error {
		store, err := c.Objects.Open(n.Credentials)
		if err != nil {
			return err
		}
		client, err := metastore.Connect(c.Metastore, n)
		if err != nil {
			return err
		}
		defer client.Close()
		compactor.NewExecutor(c.Compactor, store, client.NewUploadLeases(ctx), n.Logger, n.Metrics).Serve(n.Mux)
		defer client.Register(n.Name, n.Role, n.URL).Close()
		<-ctx.Done() // The controller repeats the running jobs elsewhere.
		return nil
	})
}
