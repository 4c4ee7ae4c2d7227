package main

import (
	"cmp"
	"context"
	"errors"

	"github.com/zorvane/zorvane/internal/catalog"
	"github.com/zorvane/zorvane/internal/fairqueue"
	"github.com/zorvane/zorvane/internal/objstore"
	"github.com/zorvane/zorvane/internal/query/coordinator"
	"github.com/zorvane/zorvane/internal/query/routing"
	"github.com/zorvane/zorvane/internal/query/worker"
	"github.com/zorvane/zorvane/internal/tuning"
)

type queryWorkerCommand struct {
	memberFlags
	Objects        objstore.Flags `embed:""`
	CPUSlots       int            `name:"cpu-slots" help:"Goroutines that compute at once (default: GOMAXPROCS - 1, which leaves a processor for the network)."`
	QueryMemoryMiB int64          `name:"query-memory-mib" default:"4096" help:"Memory of all running queries."`
	CacheMiB       int64          `name:"cache-mib" default:"1024" help:"Size of the footer, byte range and result caches together. 0 turns them off."`
}

// Validate is called by the flag parser.
func (c *queryWorkerCommand) Validate() error {
	return errors.Join(checkMinimum("cpu-slots", c.CPUSlots, 0), checkMinimum("query-memory-mib", c.QueryMemoryMiB, 1), checkMinimum("cache-mib", c.CacheMiB, 0))
}

func (c *queryWorkerCommand) Run(ctx context.Context) error {
	fairqueue.ReserveProcessors()
	config := worker.Config{
		CPUSlots:    cmp.Or(c.CPUSlots, fairqueue.CountCPUSlots()),
		MemoryBytes: c.QueryMemoryMiB << 20,
		CacheBytes:  c.CacheMiB << 20,
	}
	tuning.LimitHeap(config.MemoryBytes + config.CacheBytes)
	return c.runMember(ctx, routing.Role, func(m member) error {
		store, err := c.Objects.Open(m.Credentials)
		if err != nil {
			return err
		}
		m.peers.Follow(ctx)
		coordinator.Run(ctx, m.Node, worker.New(config, store, m.Logger, m.Metrics), catalog.NewClient(m.RPC, m.views.GetView), m.metastore, m.views)
		return nil
	})
}
