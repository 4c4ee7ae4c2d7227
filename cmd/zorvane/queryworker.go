package main

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"runtime"

	"github.com/zorvane/zorvane/internal/catalog"
	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/node"
	"github.com/zorvane/zorvane/internal/objstore"
	"github.com/zorvane/zorvane/internal/query/coordinator"
	"github.com/zorvane/zorvane/internal/query/routing"
	"github.com/zorvane/zorvane/internal/query/worker"
)

type queryWorkerCommand struct {
	Node           node.Flags       `embed:""`
	Metastore      metastore.Config `embed:""`
	Objects        objstore.Flags   `embed:""`
	CPUSlots       int              `name:"cpu-slots" help:"Goroutines that compute at once (default: GOMAXPROCS - 1, which leaves a processor for the network)."`
	QueryMemoryMiB int64            `name:"query-memory-mib" default:"4096" help:"Memory of all running queries."`
	CacheMiB       int64            `name:"cache-mib" default:"1024" help:"Size of the footer, byte range and result caches together. 0 turns them off."`
}

func (c *queryWorkerCommand) Run(ctx context.Context) error {
	if c.CPUSlots < 0 || c.QueryMemoryMiB < 1 || c.CacheMiB < 0 {
		return fmt.Errorf("--cpu-slots, --query-memory-mib and --cache-mib are %d, %d and %d: expected at least 0, 1 and 0", c.CPUSlots, c.QueryMemoryMiB, c.CacheMiB)
	}
	config := worker.Config{
		CPUSlots:    cmp.Or(c.CPUSlots, max(runtime.GOMAXPROCS(0)-1, 1)),
		MemoryBytes: c.QueryMemoryMiB << 20,
		CacheBytes:  c.CacheMiB << 20,
	}
	return runNode(ctx, routing.Role, c.Node, func(n *node.Node) error {
		store, err := c.Objects.Open(n.Credentials)
		if err != nil {
			return err
		}
		client, err := metastore.Connect(c.Metastore, n)
		if err != nil {
			return err
		}
		defer client.Close()
		// The saved view lets a restarted worker find the catalogs while the metastore has no quorum.
		views := client.WatchView(filepath.Join(n.DataDirectory, "view"))
		coordinator.Run(ctx, n, worker.New(config, store, n.Logger, n.Metrics), catalog.NewClient(n.RPC, views.GetView), client, views)
		return nil
	})
}
