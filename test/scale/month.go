package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/segment"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/directload"
	"github.com/zorvane/zorvane/internal/tools/workload"
)

const (
	hoursPerMonth = 30 * 24
	zipfExponent  = 1.1
)

type loadMonthCommand struct {
	clusterFlags
	Objects         objstore.Flags `embed:""`
	BucketDirectory string         `required:"" type:"existingdir" help:"Directory of the bucket of the cluster's only object store."`
	Tenants         int            `default:"4000" help:"Tenants to create, named month-0 and so on. Their entries follow Zipf(1.1)."`
	Entries         int            `default:"3000000" help:"Entries to add, each with one file."`
	Events          int            `default:"1000" help:"Events in each file."`
	Days            int            `default:"30" help:"Days over which the entries are spread."`
	Seal            bool           `help:"Seal the entries each day as the controller would, so that they need not fit in the metastore. Sealed entries get no objects."`
}

// Run uploads one file per hour. The objects of that hour's entries are hard links to it, so they take no space.
func (c *loadMonthCommand) Run(ctx context.Context) error {
	credentials, store, err := c.connect()
	if err != nil {
		return err
	}
	defer store.Close()
	objects, err := c.Objects.Open(credentials)
	if err != nil {
		return err
	}
	owners := make([]tenant.Tenant, c.Tenants)
	for rank := range owners {
		if owners[rank], err = store.PutTenant(ctx, fmt.Sprint("month-", rank), tenant.DefaultLimits()); err != nil {
			return err
		}
	}
	loader, err := directload.NewLoader(ctx, store)
	if err != nil {
		return err
	}
	defer loader.Resign()
	ranks := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), zipfExponent, 1, uint64(c.Tenants-1))
	var packs []*packmeta.Pack
	largestFileCount := 0
	hourCount, history := 24*c.Days, newSealedHistory(objects, loader)
	for hour := range hourCount {
		generator := newGenerator(c.Events, time.Duration(hourCount-hour)*time.Hour, time.Hour)
		input, err := directload.EncodeBody(new(segment.Writer), generator.AppendEvents(nil, tenant.Logs, c.Events))
		if err != nil {
			return err
		}
		data, info, err := directload.MergeInputs(ctx, []segment.Input{input})
		if err != nil {
			return err
		}
		original := loader.NewObjectName()
		locations, err := objects.Put(ctx, original, data)
		if err != nil {
			return err
		}
		for index := range c.Entries / hourCount {
			rank, table := ranks.Uint64(), workload.GetMixTable(index)
			if rank == 0 && table == tenant.Logs {
				largestFileCount++
			}
			pack := loader.NewPack(packmeta.Stream{Tenant: owners[rank].Ref(), Table: table}, info)
			pack.Locations, packs = locations, append(packs, pack)
		}
		if c.Seal {
			err = history.addHour(ctx, hour, original, packs)
		} else {
			err = c.addLinkedEntries(ctx, loader, packs, func(*packmeta.Pack) string { return original })
		}
		if packs = packs[:0]; err != nil {
			return err
		}
	}
	if c.Seal {
		manifests, unsealed, err := history.finish(ctx)
		if err == nil {
			err = errors.Join(loader.AddEntries(ctx, manifests), c.addLinkedEntries(ctx, loader, unsealed, history.getOriginal))
		}
		if err != nil {
			return err
		}
		fmt.Printf("%d manifests of %d bytes and %d other entries; sealing wrote %d bytes\n", len(manifests), history.storedSize, len(unsealed), history.writtenSize)
	}
	fmt.Printf("the logs of %s have %d files of %d events\n", owners[0].ID, largestFileCount, c.Events)
	return nil
}

func (c *loadMonthCommand) addLinkedEntries(ctx context.Context, loader *directload.Loader, packs []*packmeta.Pack, getOriginal func(*packmeta.Pack) string) error {
	for _, pack := range packs {
		if err := os.Link(filepath.Join(c.BucketDirectory, getOriginal(pack)), filepath.Join(c.BucketDirectory, pack.Object)); err != nil {
			return err
		}
	}
	return loader.AddEntries(ctx, packs)
}
