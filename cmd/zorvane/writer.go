package main

import (
	"context"

	"github.com/zorvane/zorvane/internal/dedup"
	"github.com/zorvane/zorvane/internal/metastore/backup"
	"github.com/zorvane/zorvane/internal/objstore"
	"github.com/zorvane/zorvane/internal/writer"
)

type writerCommand struct {
	memberFlags
	Objects objstore.Flags `embed:""`
	Writer  writer.Config  `embed:""`
}

// Validate is called by the flag parser.
func (c *writerCommand) Validate() error {
	return c.Writer.Validate()
}

func (c *writerCommand) Run(ctx context.Context) error {
	return c.runMember(ctx, writer.Role, func(m member) error {
		store, err := c.Objects.Open(m.Credentials)
		if err != nil {
			return err
		}
		m.register()
		return writer.Run(ctx, m.Node, c.Writer, writer.Dependencies{
			Metastore: m.metastore, Views: m.views, Claimer: dedup.NewClient(m.RPC, m.views), Objects: store,
			Queue: m.queue, SyncChangeLog: backup.Client{RPC: m.RPC, Views: m.views}.Sync,
		})
	})
}
