package main

import (
	"bytes"
	"context"
	"encoding/json"
	"math/rand/v2"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/segment"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/directload"
	"github.com/zorvane/zorvane/internal/tools/workload"
)

const (
	eventsPerInput    = 16_384
	uploadConcurrency = 2
)

// fileFlags says where generated files go.
type fileFlags struct {
	clusterFlags
	Objects objstore.Flags `embed:""`
	Tenant  string         `required:"" help:"ID of an existing tenant."`
	Table   string         `default:"logs" enum:"logs,spans,events" help:"Table of the files."`
	Links   uint8          `help:"Further files for each uploaded one. Their objects are hard links, which link-objects must create."`
}

type loadFilesCommand struct {
	fileFlags
	Events   int           `default:"20000000" help:"Events in the file."`
	Copies   int           `default:"1" help:"Number of objects that hold the file. Each is a file of its own to queries."`
	Distinct bool          `help:"Generate each copy with a seed of its own, so that no two share a trace or span ID."`
	Age      time.Duration `default:"24h" help:"Age of the first event."`
	Period   time.Duration `default:"24h" help:"Time that the events span."`
}

// loadedTotals is what a query over all loaded files must count.
type loadedTotals struct {
	Files, Bytes, Events, EventsWithDuration int64
}

func (c *loadFilesCommand) Run(ctx context.Context) error {
	var totals loadedTotals
	generate := func() (*generatedFile, error) { return c.generateFile(ctx) }
	if !c.Distinct {
		generate = sync.OnceValues(generate)
	}
	var mutex sync.Mutex // guards totals
	err := c.addFiles(ctx, c.Copies, uploadConcurrency, func(int) ([]byte, segment.Info, error) {
		file, err := generate()
		if err != nil {
			return nil, segment.Info{}, err
		}
		mutex.Lock()
		defer mutex.Unlock()
		count := 1 + int64(c.Links)
		totals = loadedTotals{totals.Files + count, totals.Bytes + count*file.info.Size, totals.Events + count*file.info.RowCount, totals.EventsWithDuration + count*file.durationCount}
		return file.data, file.info, nil
	})
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(totals)
}

type generatedFile struct {
	data          []byte
	info          segment.Info
	durationCount int64
}

// addFiles uploads fileCount files, and commits them together.
func (c *fileFlags) addFiles(ctx context.Context, fileCount, concurrency int, getFile func(index int) ([]byte, segment.Info, error)) error {
	credentials, store, err := c.connect()
	if err != nil {
		return err
	}
	defer store.Close()
	objects, err := c.Objects.Open(credentials)
	if err != nil {
		return err
	}
	table, err := tenant.ParseTable(c.Table)
	if err != nil {
		return err
	}
	owner, err := store.GetTenant(ctx, c.Tenant)
	if err != nil {
		return err
	}
	loader, err := directload.NewLoader(ctx, store)
	if err != nil {
		return err
	}
	defer loader.Resign()
	packs := make([]*packmeta.Pack, fileCount)
	var uploads errgroup.Group
	uploads.SetLimit(concurrency)
	for index := range fileCount {
		uploads.Go(func() error {
			data, info, err := getFile(index)
			if err != nil {
				return err
			}
			packs[index] = loader.NewPack(packmeta.Stream{Tenant: owner.Ref(), Table: table}, info)
			packs[index].Locations, err = objects.Put(ctx, packs[index].Object, data)
			return err
		})
	}
	if err := uploads.Wait(); err != nil {
		return err
	}
	return loader.AddEntries(ctx, appendLinks(packs, c.Links))
}

// newGenerator returns a generator of eventCount events per period, the first of which has age.
func newGenerator(eventCount int, age, period time.Duration) *workload.Generator {
	return workload.NewGenerator(workload.Config{Seed: rand.Uint64(), EventsPerSecond: float64(eventCount) / period.Seconds(), Start: time.Now().Add(-age)})
}

// generateFile takes reference events through the parser, the writer's encoder and two tiers of merges.
func (c *loadFilesCommand) generateFile(ctx context.Context) (*generatedFile, error) {
	table, err := tenant.ParseTable(c.Table)
	if err != nil {
		return nil, err
	}
	parts := make([]segment.Input, runtime.GOMAXPROCS(0))
	var count atomic.Int64
	var group errgroup.Group
	for index := range parts {
		group.Go(func() error {
			generator := newGenerator(c.Events, c.Age-c.Period/time.Duration(len(parts))*time.Duration(index), c.Period)
			var writer segment.Writer
			var body []byte
			inputs := make([]segment.Input, c.Events/len(parts)/eventsPerInput+1)
			for inputIndex := range inputs {
				body = generator.AppendEvents(body[:0], table, eventsPerInput)
				count.Add(int64(bytes.Count(body, []byte(`"duration_ms":`))))
				var err error
				if inputs[inputIndex], err = directload.EncodeBody(&writer, body); err != nil {
					return err
				}
			}
			data, info, err := directload.MergeInputs(ctx, inputs)
			parts[index] = directload.NewInput(data, info)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	data, info, err := directload.MergeInputs(ctx, parts)
	return &generatedFile{data, info, count.Load()}, err
}
