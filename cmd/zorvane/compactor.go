//go:build unix

package main

import (
	"context"

	"github.com/zorvane/zorvane/internal/compactor"
	"github.com/zorvane/zorvane/internal/compactor/compactorclient"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

type compactorCommand struct {
	memberFlags
	Objects   objstore.Flags   `embed:""`
	Compactor compactor.Config `embed:""`
}

func (c *compactorCommand) Run(ctx context.Context) error {
	c.Objects.IsReadOnce = true
	return c.runStoreClient(ctx, compactorclient.Role, c.Objects, func(ctx context.Context, m member, store *objstore.Store) error {
		compactor.NewExecutor(c.Compactor, store, m.metastore.NewUploadLeases(ctx), m.Logger, m.Metrics).Serve(m.Mux)
		m.register()
		<-ctx.Done() // The controller repeats the running jobs elsewhere.
		return nil
	})
}
