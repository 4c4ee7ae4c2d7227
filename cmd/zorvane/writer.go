//go:build unix

package main

import (
	"context"

	"github.com/zorvane/zorvane/internal/backup"
	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/ingest/writer"
	"github.com/zorvane/zorvane/internal/ingest/writer/writerclient"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/storage/objstore"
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
	return c.runStoreClient(ctx, writerclient.Role, c.Objects, func(ctx context.Context, m member, store *objstore.Store) error {
		m.register()
		writer.ServeLinkChecks(m.Mux, m.queue, dedupclient.NewLookupClient(m.RPC, m.views, m.metastore.PartitionStore), m.views)
		return writer.Run(ctx, m.Node, c.Writer, writer.Dependencies{
			Partitions: m.metastore.PartitionStore, Entries: m.metastore.EntryStore, Tenants: m.metastore.TenantStore,
			Views: m.views, Claimer: dedupclient.NewClient(m.RPC, m.views, m.metastore.PartitionStore), Objects: store,
			Catalog: catalogclient.NewClient(m.RPC, m.views.GetView),
			Queue:   m.queue, SyncChangeLog: backup.Client{RPC: m.RPC, Views: m.views, SyncInterval: c.Writer.GetSyncInterval()}.Sync,
		})
	})
}
