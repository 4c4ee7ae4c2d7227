package main

import (
	"context"

	"github.com/zorvane/zorvane/internal/compactor"
	"github.com/zorvane/zorvane/internal/objstore"
)

type compactorCommand struct {
	memberFlags
	Objects   objstore.Flags   `embed:""`
	Compactor compactor.Config `embed:""`
}

func (c *compactorCommand) Run(ctx context.Context) error {
	return c.runMember(ctx, compactor.Role, func(m member) error {
		c.Objects.IsReadOnce = true
		store, err := c.Objects.Open(m.Credentials)
		if err != nil {
			return err
		}
		compactor.NewExecutor(c.Compactor, store, m.metastore.NewUploadLeases(ctx), m.Logger, m.Metrics).Serve(m.Mux)
		m.register()
		<-ctx.Done() // The controller repeats the running jobs elsewhere.
		return nil
	})
}
