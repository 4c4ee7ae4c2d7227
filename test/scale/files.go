package main

import (
	"bytes"
	"context"
	"encoding/json"
	"math/rand/v2"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/objstore"
	"github.com/zorvane/zorvane/internal/protocol"
	jsonprotocol "github.com/zorvane/zorvane/internal/protocol/json"
	"github.com/zorvane/zorvane/internal/segment"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/workload"
)

const (
	eventsPerInput    = 16_384
	uploadConcurrency = 2
)

type loadFilesCommand struct {
	clusterFlags
	Objects objstore.Flags `embed:""`
	Tenant  string         `required:"" help:"ID of an existing tenant."`
	Events  int            `default:"20000000" help:"Events in the file."`
	Copies  int            `default:"1" help:"Number of objects that hold the file. Each is a file of its own to queries."`
	Age     time.Duration  `default:"24h" help:"Age of the first event."`
	Period  time.Duration  `default:"24h" help:"Time that the events span."`
}

// loadedTotals is what a query over all loaded files must count.
type loadedTotals struct {
	Files, Bytes, Events, EventsWithDuration int64
}

func (c *loadFilesCommand) Run(ctx context.Context) error {
	credentials, store, err := c.connect()
	if err != nil {
		return err
	}
	defer store.Close()
	objects, err := c.Objects.Open(credentials)
	if err != nil {
		return err
	}
	owner, err := store.GetTenant(ctx, c.Tenant)
	if err != nil {
		return err
	}
	data, info, durationCount, err := c.generateFile(ctx)
	if err != nil {
		return err
	}
	lease, err := store.NewUploadLeases(ctx).Acquire(ctx)
	if err != nil {
		return err
	}
	revision, err := store.ReadRevision(ctx)
	if err != nil {
		return err
	}
	swap := &metastore.Swap{}
	var uploads errgroup.Group
	uploads.SetLimit(uploadConcurrency)
	for range c.Copies {
		pack := &metastore.Pack{Object: lease.NewObjectName(), Size: info.Size, Tier: metastore.TierFinal, Segments: []metastore.Segment{{
			Tenant: owner.Ref(), Table: tenant.Logs, Size: info.Size, FooterSize: info.FooterSize, Checksum: info.Checksum, RowCount: info.RowCount,
			MinTime: info.MinTime, MaxTime: info.MaxTime, OldestRevision: revision, NewestRevision: revision,
		}}}
		swap.Add = append(swap.Add, pack)
		uploads.Go(func() (err error) {
			pack.Locations, err = objects.Put(ctx, pack.Object, data)
			return err
		})
	}
	if err := uploads.Wait(); err != nil {
		return err
	}
	if err := commitSwap(ctx, store, swap); err != nil {
		return err
	}
	copies := int64(c.Copies)
	return json.NewEncoder(os.Stdout).Encode(loadedTotals{copies, copies * info.Size, copies * info.RowCount, copies * durationCount})
}

// commitSwap acts as the controller for one transaction, since only the controller may add a file that no queue record covers.
func commitSwap(ctx context.Context, store *metastore.Client, swap *metastore.Swap) error {
	leadership, err := store.Campaign(ctx, "load-files")
	if err != nil {
		return err
	}
	defer leadership.Resign()
	entries, err := store.ScanEntries(ctx)
	if err != nil {
		return err
	}
	swap.BaseRevision = entries.SwapRevision
	_, err = leadership.SwapEntries(ctx, swap)
	return err
}

// generateFile takes reference logs through the parser, the writer's encoder and two tiers of merges.
func (c *loadFilesCommand) generateFile(ctx context.Context) (data []byte, info segment.Info, durationCount int64, err error) {
	parts := make([]segment.Input, runtime.GOMAXPROCS(0))
	var count atomic.Int64
	var group errgroup.Group
	for index := range parts {
		group.Go(func() error {
			generator := workload.NewGenerator(workload.Config{
				Seed: rand.Uint64(), EventsPerSecond: float64(c.Events) / c.Period.Seconds(),
				Start: time.Now().Add(c.Period/time.Duration(len(parts))*time.Duration(index) - c.Age),
			})
			var writer segment.Writer
			var body []byte
			inputs := make([]segment.Input, c.Events/len(parts)/eventsPerInput+1)
			for inputIndex := range inputs {
				body = generator.AppendEvents(body[:0], tenant.Logs, eventsPerInput)
				count.Add(int64(bytes.Count(body, []byte(`"duration_ms":`))))
				decoded, err := jsonprotocol.Decode(body, protocol.Options{ReceiptTime: time.Now()})
				if err != nil {
					return err
				}
				data, info, err := writer.AppendSegment(nil, decoded.Batch)
				decoded.Release()
				if err != nil {
					return err
				}
				inputs[inputIndex] = newInput(data, info)
			}
			data, info, err := mergeInputs(ctx, inputs)
			parts[index] = newInput(data, info)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, info, 0, err
	}
	data, info, err = mergeInputs(ctx, parts)
	return data, info, count.Load(), err
}

func newInput(data []byte, info segment.Info) segment.Input {
	return segment.Input{Reader: segment.Bytes(data), Size: info.Size, FooterSize: info.FooterSize}
}

func mergeInputs(ctx context.Context, inputs []segment.Input) ([]byte, segment.Info, error) {
	var output bytes.Buffer
	result, err := new(segment.Merger).Merge(ctx, &output, inputs, segment.MergeOptions{})
	return output.Bytes(), result.Output, err
}
