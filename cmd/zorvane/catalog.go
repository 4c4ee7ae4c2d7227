//go:build unix

package main

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/backup"
	"github.com/zorvane/zorvane/internal/compactor/compactorclient"
	"github.com/zorvane/zorvane/internal/controller"
	"github.com/zorvane/zorvane/internal/controller/partitions"
	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/ingest/freshness"
	"github.com/zorvane/zorvane/internal/metadata/catalog"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

type catalogCommand struct {
	memberFlags
	Objects    objstore.Flags    `embed:""`
	Controller controller.Config `embed:""`
	// ScrubInterval is nil by default, because the default depends on Objects.
	ScrubInterval    *time.Duration    `name:"scrub-interval" help:"Time in which every copy of the compacted objects is read. A corrupt one is replaced or reported. 0 disables it (default: 168h, or 0 with one external bucket)."`
	ManifestCacheMiB int64             `name:"manifest-cache-mib" default:"512" help:"Memory for the file lists of sealed history, at about 80 bytes a file. Tenants share it by weight."`
	Partitions       partitions.Config `embed:""`
	Backups          backup.Config     `embed:""`
}

// Validate is called by the flag parser.
func (c *catalogCommand) Validate() error {
	return errors.Join(
		checkMinimum("compaction-interval", c.Controller.WriterWindow, time.Millisecond),
		checkMinimum("minute-tier-interval", c.Controller.MinuteTierWindow, time.Second),
		checkMinimum("hour-tier-interval", c.Controller.HourTierWindow, c.Controller.MinuteTierWindow),
		checkMinimum("garbage-grace-period", c.Controller.GracePeriod, 0),
		checkMinimum("retention-grace-period", c.Controller.RetentionGracePeriod, 0),
		checkMinimum("sweep-interval", c.Controller.SweepInterval, time.Millisecond),
		checkMinimum("repair-delay", c.Controller.RepairDelay, 0),
		checkMinimum("repair-mib-per-second", c.Controller.RepairMiBPerSecond, 4),
		checkMinimum("scrub-interval", c.getScrubInterval(), 0),
		checkMinimum("seal-delay", c.Controller.SealDelay, 0),
		checkMinimum("manifest-cache-mib", c.ManifestCacheMiB, 0),
		checkMinimum("claim-shards", c.Partitions.ClaimShards, 1),
		checkMinimum("deduplication-window", c.Partitions.DeduplicationWindow, time.Second),
		checkMinimum("backup-interval", c.Backups.BackupInterval, time.Second))
}

// getScrubInterval is 0 by default with one external bucket. A scrub there could only report corruption, since no second copy exists,
// and its reads may be billed. Set --scrub-interval if that service does not verify its own disks (journal/external-bucket.md).
func (c *catalogCommand) getScrubInterval() time.Duration {
	switch {
	case c.ScrubInterval != nil:
		return *c.ScrubInterval
	case len(c.Objects.Endpoints) == 1 && c.Objects.IsExternal():
		return 0
	}
	return 7 * 24 * time.Hour
}

func (c *catalogCommand) Run(ctx context.Context) error {
	c.Controller.ScrubInterval = c.getScrubInterval()
	return c.runStoreClient(ctx, catalogclient.Role, c.Objects, func(ctx context.Context, m member, store *objstore.Store) error {
		newPollingClient := func() *metastore.PollingClient {
			return metastore.NewPollingClient(m.metastore, m.views.GetView, m.RPC.DialStream)
		}
		replica := catalog.NewReplica(newPollingClient(), m.Logger)
		replica.Manifests = catalog.NewManifestCache(store, c.ManifestCacheMiB<<20)
		replica.CheckStore = backup.RollbackDetector{Metastore: m.metastore, Store: store, Logger: m.Logger}.CheckStore
		m.peers.ReportBucketCheck(replica.IsLoaded)
		backlogs := freshness.NewBacklogReader(m.queue, m.metastore.PartitionStore, m.views, m.RPC)
		tracker := freshness.NewTracker(freshness.Sources{Metastore: m.metastore.PartitionStore, Views: m.views, Queue: backlogs}, newPollingClient().ReadSnapshot)
		catalog.Serve(m.Node, replica, tracker, m.views.GetView)
		placements := catalog.ServeLocations(m.Node, store)
		backups := backup.NewService(m.Node, c.Backups, backup.Dependencies{Metastore: m.metastore, Views: m.views, Store: store})
		winnerFinder := dedupclient.Resolver{
			Claimer: dedupclient.NewLookupClient(m.RPC, m.views, m.metastore.PartitionStore), Views: m.views, Store: m.metastore.PartitionStore, Queue: m.queue,
		}
		candidate := controller.New(m.Node, c.Controller, controller.Dependencies{
			Metastore: m.metastore, Views: m.views, Entries: replica, Objects: store, Queue: m.queue, Compactors: &compactorclient.Client{RPC: m.RPC},
			SyncChangeLog: backups.Sync, SyncAvailableLog: backups.SyncAvailable, ListUploadProblems: placements.ListProblems, WinnerFinder: winnerFinder,
		})
		m.register(func() error {
			if !replica.IsLoaded() {
				return errors.New("the catalog has not loaded the file entries")
			}
			return nil
		})

		var group sync.WaitGroup
		group.Go(func() { replica.Run(ctx) })
		group.Go(func() { replica.KeepDocumentKeys(ctx) })
		group.Go(func() { tracker.Run(ctx) })
		runPartitions := func(ctx context.Context, leadership *metastore.Leadership) error {
			partitions.Run(ctx, leadership, c.Partitions, partitions.Dependencies{
				Partitions: m.metastore.PartitionStore, Records: m.metastore.RecordStore, RPC: m.RPC,
				Views: m.views, Queue: backup.GuardQueue(m.queue, backups.Sync), SyncChangeLog: backups.Sync, Logger: m.Logger,
				ListDeferredClaims:    replica.ListDeferredClaims,
				DropDuplicatePointers: func(ctx context.Context) error { return candidate.DropDuplicatePointers(ctx, winnerFinder) },
			})
			return nil
		}
		m.RunWhileUnimpaired(ctx, func(ctx context.Context) { candidate.Run(ctx, backups.Run, runPartitions) })
		group.Wait()
		return nil
	})
}
