package main

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/catalog"
	"github.com/zorvane/zorvane/internal/compactor"
	"github.com/zorvane/zorvane/internal/controller"
	"github.com/zorvane/zorvane/internal/controller/partitions"
	"github.com/zorvane/zorvane/internal/dedup"
	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/metastore/backup"
	"github.com/zorvane/zorvane/internal/objstore"
	"github.com/zorvane/zorvane/internal/tuning"
)

type catalogCommand struct {
	memberFlags
	Objects    objstore.Flags    `embed:""`
	Controller controller.Config `embed:""`
	Partitions partitions.Config `embed:""`
	Backups    backup.Config     `embed:""`
}

// Validate is called by the flag parser.
func (c *catalogCommand) Validate() error {
	return errors.Join(
		checkMinimum("compaction-interval", c.Controller.WriterWindow, time.Millisecond),
		checkMinimum("garbage-grace-period", c.Controller.GracePeriod, 0),
		checkMinimum("sweep-interval", c.Controller.SweepInterval, time.Millisecond),
		checkMinimum("repair-delay", c.Controller.RepairDelay, 0),
		checkMinimum("scrub-interval", c.Controller.ScrubInterval, 0),
		checkMinimum("claim-shards", c.Partitions.ClaimShards, 1),
		checkMinimum("deduplication-window", c.Partitions.DeduplicationWindow, time.Second),
		checkMinimum("backup-interval", c.Backups.BackupInterval, 0))
}

func (c *catalogCommand) Run(ctx context.Context) error {
	return c.runMember(ctx, catalog.Role, func(m member) error {
		store, err := c.Objects.Open(m.Credentials)
		if err != nil {
			return err
		}

		replica := catalog.NewReplica(metastore.NewPollingClient(m.metastore, m.views.GetView, m.RPC.DialStream), m.Logger)
		catalog.Serve(m.Node, replica, m.views.GetView)
		backups := backup.NewService(m.Node, c.Backups, backup.Dependencies{Metastore: m.metastore, Views: m.views, Store: store})
		candidate := controller.New(m.Node, c.Controller, controller.Dependencies{
			Metastore: m.metastore, Views: m.views, Entries: replica, Objects: store, Queue: m.queue, Compactors: &compactor.Client{RPC: m.RPC},
			Claimer: dedup.NewClient(m.RPC, m.views), SyncChangeLog: backups.Sync,
		})
		m.register(func() error {
			if !replica.IsLoaded() {
				return errors.New("the catalog has not loaded the file entries")
			}
			return nil
		})

		go tuning.ScaleProcessors(ctx)
		var group sync.WaitGroup
		group.Go(func() { replica.Run(ctx) })
		candidate.Run(ctx, backups.Run, func(ctx context.Context, leadership *metastore.Leadership) error {
			partitions.Run(ctx, leadership, c.Partitions, partitions.Dependencies{
				Metastore: m.metastore, Views: m.views, Queue: backup.GuardQueue(m.queue, backups.Sync), SyncChangeLog: backups.Sync, Logger: m.Logger,
			})
			return nil
		})
		group.Wait()
		return nil
	})
}
