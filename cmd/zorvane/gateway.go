//go:build unix

package main

import (
	"cmp"
	"context"
	"errors"
	"runtime"

	"github.com/zorvane/zorvane/internal/backup"
	"github.com/zorvane/zorvane/internal/gateway"
	"github.com/zorvane/zorvane/internal/ingest/freshness"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/platform/fairqueue"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

type gatewayCommand struct {
	memberFlags
	Objects objstore.OptionalFlags `embed:""`
	Gateway gateway.Config         `embed:""`
}

// Validate is called by the flag parser.
func (c *gatewayCommand) Validate() error {
	if c.Gateway.Ingest.BulkPath == "on" && len(c.Objects.Endpoints) == 0 {
		return errors.New("--bulk-path is on, and --object-endpoints is empty")
	}
	return c.Gateway.Validate()
}

// openObjectStore returns nil if the bulk path is off.
func (c *gatewayCommand) openObjectStore(ctx context.Context, m member) (*objstore.Store, error) {
	if c.Gateway.Ingest.BulkPath == "off" || len(c.Objects.Endpoints) == 0 {
		return nil, nil
	}
	return m.openObjectStore(ctx, objstore.Flags(c.Objects))
}

func (c *gatewayCommand) Run(ctx context.Context) error {
	c.Gateway.Ingest.DecodeSlots = cmp.Or(c.Gateway.Ingest.DecodeSlots, runtime.GOMAXPROCS(0))
	fairqueue.ReserveProcessors() // These serve the network while every decode slot is busy.
	return c.runMember(ctx, gateway.Role, func(m member) error {
		store, err := c.openObjectStore(ctx, m)
		if err != nil {
			return err
		}
		m.peers.Follow(ctx)
		appends := freshness.NewAppendLog(m.queue, m.views)
		freshness.ListAppendedTenants.Handle(m.Mux, appends.ListTenants)
		backups := backup.Client{RPC: m.RPC, Views: m.views}
		catalogs := catalogclient.NewClient(m.RPC, m.views.GetView)
		m.metastore.UseDocumentKeys(catalogs)
		return gateway.Run(ctx, m.Node, c.Gateway, gateway.Dependencies{
			Metastore:     m.metastore,
			Views:         m.views,
			Peers:         m.peers,
			SyncChangeLog: backups.Sync,
			Queue:         appends,
			Objects:       store,
			Catalog:       catalogs,
			Queries:       queryclient.NewClient(m.RPC, m.views.GetView),
		})
	})
}
