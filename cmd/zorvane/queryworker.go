package main

import (
	"cmp"
	"context"
	"fmt"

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

func (c *queryWorkerCommand) Run(ctx context.Context) error {
	if c.CPUSlots < 0 || c.QueryMemoryMiB < 1 || c.CacheMiB < 0 {
		return fmt.Errorf("--cpu-slots, --query-memory-mib and --cache-mib are %d, %d and %d: expected at least 0, 1 and 0", c.CPUSlots, c.QueryMemoryMiB, c.CacheMiB)
	}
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
