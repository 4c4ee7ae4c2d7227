package main

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/tenant"
)

type loadCommitsCommand struct {
	clusterFlags
	Writers        int           `default:"300" help:"Clients, each with its own connections and upload leases."`
	Pipelines      int           `default:"1400" help:"Pipelines of all writers, each with one partition."`
	Segments       int           `default:"30" help:"Segments in each pack."`
	ClaimShards    int           `default:"8"`
	Interval       time.Duration `default:"2s" help:"Time between the cycles of a pipeline. With 0, they follow each other at once."`
	Duration       time.Duration `default:"20s"`
	NoConfirmation bool          `help:"Leave out the confirmation of claims, which bounds what joining it with the commit could gain."`
}

// commitPipeline makes the calls of one writer's pipeline.
type commitPipeline struct {
	*loadCommitsCommand
	store   *metastore.Client
	leases  *metastore.UploadLeases
	advance metastore.Advance
	// claimPartitions has one for each shard. claimOffset is the end of all of them.
	claimPartitions []clusterview.Partition
	claimOffset     *atomic.Uint64
}

func (c *loadCommitsCommand) Run(ctx context.Context) error {
	pipelines, closeClients, err := c.createPipelines(ctx)
	defer closeClients()
	if err != nil {
		return err
	}
	var mutex sync.Mutex
	var durations []time.Duration
	group, ctx := errgroup.WithContext(ctx)
	start := time.Now()
	for index, pipeline := range pipelines {
		group.Go(func() error {
			for due := start.Add(c.Interval * time.Duration(index) / time.Duration(len(pipelines))); time.Since(start) < c.Duration; due = due.Add(c.Interval) {
				if retry.Sleep(ctx, time.Until(due)); c.Interval == 0 {
					due = time.Now()
				}
				if err := pipeline.runCycle(ctx); err != nil {
					return err
				}
				mutex.Lock()
				durations = append(durations, time.Since(due))
				mutex.Unlock()
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	slices.Sort(durations)
	fmt.Printf("%.0f commits/s; a cycle's calls take %v, and %v at p99\n", float64(len(durations))/time.Since(start).Seconds(),
		durations[len(durations)/2].Round(100*time.Microsecond), durations[len(durations)*99/100].Round(100*time.Microsecond))
	return nil
}

func (c *loadCommitsCommand) createPipelines(ctx context.Context) (pipelines []*commitPipeline, closeClients func(), err error) {
	var clients []*metastore.Client
	var leases []*metastore.UploadLeases
	closeClients = func() {
		for _, client := range clients {
			client.Close()
		}
	}
	for range c.Writers {
		_, client, err := c.connect()
		if err != nil {
			return nil, closeClients, err
		}
		clients, leases = append(clients, client), append(leases, client.NewUploadLeases(ctx))
		lease, err := leases[len(leases)-1].Acquire(ctx)
		if err != nil {
			return nil, closeClients, err
		}
		lease.Release()
	}
	leadership, err := clients[0].Campaign(ctx, "load-commits")
	if err != nil {
		return nil, closeClients, err
	}
	defer leadership.Resign()
	var partitions []clusterview.Partition
	for chunk := range slices.Chunk(make([]clusterview.Partition, c.ClaimShards+c.Pipelines), 500) {
		created, err := leadership.CreatePartitions(ctx, chunk...)
		if err != nil {
			return nil, closeClients, err
		}
		partitions = append(partitions, created...)
	}
	claimOffset := new(atomic.Uint64)
	for index, partition := range partitions[c.ClaimShards:] {
		pipelines = append(pipelines, &commitPipeline{
			loadCommitsCommand: c, store: clients[index%c.Writers], leases: leases[index%c.Writers], claimPartitions: partitions[:c.ClaimShards], claimOffset: claimOffset,
			advance: metastore.Advance{Partition: partition.ID, OwnerEpoch: partition.OwnerEpoch},
		})
	}
	return pipelines, closeClients, nil
}

// runCycle makes the three writes and the four reads of a cycle whose records have no event keys.
func (p *commitPipeline) runCycle(ctx context.Context) error {
	p.advance.Previous = p.advance.Next
	p.advance.Next.Offset++
	lease, err := p.leases.Acquire(ctx)
	if err != nil {
		return err
	}
	defer lease.Release()
	commit := metastore.Commit{Lease: lease, Advances: []metastore.Advance{p.advance}, ClaimRevision: lease.ID, Pack: &packmeta.Pack{Object: lease.NewObjectName()}}
	for index := range p.Segments {
		commit.Pack.Segments = append(commit.Pack.Segments, packmeta.Segment{
			Tenant: tenant.Ref{ID: fmt.Sprintf("tenant-%05d", index), Incarnation: 1}, Offset: commit.Pack.Size, Size: 20_000, FooterSize: 900, RowCount: 500,
		})
		commit.Pack.Size += 20_000
	}
	var prefixes []metastore.ClaimLogPrefix
	for shard, partition := range p.claimPartitions {
		prefixes = append(prefixes, metastore.ClaimLogPrefix{Shard: shard, Ends: map[uint32]clusterview.Position{partition.ID: {Offset: p.claimOffset.Add(1)}}})
	}
	if _, err = p.store.ListClaimedRanges(ctx, p.advance.Partition); err == nil {
		err = p.store.RaiseClaimedPositions(ctx, commit.Advances)
	}
	if err == nil && !p.NoConfirmation {
		err = p.store.ConfirmClaims(ctx, prefixes)
	}
	if err == nil {
		_, err = p.store.ReadClaimHorizon(ctx)
	}
	if err == nil {
		_, err = p.store.CommitPack(ctx, commit)
	}
	for index := 0; err == nil && index < 2; index++ { // A trim reads the position before and after its sync of the change log.
		_, err = p.store.GetPositions(ctx, p.advance.Partition)
	}
	return err
}
