//go:build unix

package main

import (
	"cmp"
	"context"
	"errors"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/platform/fairqueue"
	"github.com/zorvane/zorvane/internal/platform/tuning"
	"github.com/zorvane/zorvane/internal/query/coordinator"
	"github.com/zorvane/zorvane/internal/query/routing"
	"github.com/zorvane/zorvane/internal/query/worker"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

type queryWorkerCommand struct {
	memberFlags
	Objects        objstore.Flags `embed:""`
	CPUSlots       int            `name:"cpu-slots" help:"Goroutines that compute at once (default: GOMAXPROCS - 1, which leaves a processor for the network)."`
	QueryMemoryMiB int64          `name:"query-memory-mib" default:"4096" help:"Memory of all running queries."`
	CacheMiB       int64          `name:"cache-mib" default:"1024" help:"Size of the caches of file contents, and of the slices of repeated queries, which get a quarter. 0 turns them off."`
	BlockCacheMiB  int64          `name:"block-cache-mib" default:"1024" help:"Size of the cache of decompressed blocks, which serves further searches of the same events. 0 turns it off."`
	SpillMiB       int64          `name:"spill-mib" default:"4096" help:"Space in --data-dir for the rows that the starts of repeated queries will pass. With less, their refreshes scan more."`
}

// Validate is called by the flag parser.
func (c *queryWorkerCommand) Validate() error {
	return errors.Join(checkMinimum("cpu-slots", c.CPUSlots, 0), checkMinimum("query-memory-mib", c.QueryMemoryMiB, 1), checkMinimum("cache-mib", c.CacheMiB, 0),
		checkMinimum("block-cache-mib", c.BlockCacheMiB, 0), checkMinimum("spill-mib", c.SpillMiB, 0))
}

func (c *queryWorkerCommand) Run(ctx context.Context) error {
	fairqueue.ReserveProcessors()
	config := worker.Config{
		CPUSlots:        cmp.Or(c.CPUSlots, fairqueue.CountCPUSlots()),
		MemoryBytes:     c.QueryMemoryMiB << 20,
		CacheBytes:      c.CacheMiB << 20,
		BlockCacheBytes: c.BlockCacheMiB << 20,
		SpillDirectory:  c.Node.DataDir,
		SpillBytes:      c.SpillMiB << 20,
	}
	tuning.LimitHeap(config.MemoryBytes + config.CacheBytes + config.BlockCacheBytes)
	c.Objects.IsReadOnly = true
	return c.runStoreClient(ctx, routing.Role, c.Objects, func(ctx context.Context, m member, store *objstore.Store) error {
		m.peers.Follow(ctx)
		w := worker.New(config, store, m.Logger, m.Metrics)
		go tuning.ExcludeFromHeapGrowth(ctx, w.GetBufferCacheSize)
		coordinator.Run(ctx, m.Node, w, catalogclient.NewClient(m.RPC, m.views.GetView), m.metastore.NodeStore, m.views)
		return nil
	})
}
