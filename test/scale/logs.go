package main

import (
	"context"
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/storage/segment"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/directload"
	"github.com/zorvane/zorvane/internal/tools/workload"
)

const (
	// millionsPerFile gives files of about the size that compaction makes.
	millionsPerFile  = 14
	blocksPerMillion = 1_000_000 / workload.LogBlockEventCount
)

type loadLogsCommand struct {
	fileFlags
	Shape    workload.Shape `default:"kubernetes" help:"Corpus of logs."`
	Seed     uint64         `required:"" help:"Seed of the corpus, as in zorvane bench."`
	Millions int            `default:"1000" help:"Millions of events."`
}

func (c *loadLogsCommand) Run(ctx context.Context) error {
	if !c.Shape.HasOnlyLogs() {
		return fmt.Errorf("--shape is %s: expected a corpus of the incident queries", c.Shape)
	}
	fileCount := (c.Millions + millionsPerFile - 1) / millionsPerFile
	return c.addFiles(ctx, fileCount, 2+runtime.GOMAXPROCS(0)/millionsPerFile, func(fileIndex int) ([]byte, segment.Info, error) {
		parts := make([]segment.Input, min(millionsPerFile, c.Millions-fileIndex*millionsPerFile))
		var group errgroup.Group
		for index := range parts {
			group.Go(func() (err error) {
				parts[index], err = c.generateMillion(ctx, fileIndex*millionsPerFile+index)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return nil, segment.Info{}, err
		}
		return directload.MergeInputs(ctx, parts)
	})
}

func (c *loadLogsCommand) generateMillion(ctx context.Context, millionIndex int) (_ segment.Input, err error) {
	var writer segment.Writer
	var body []byte
	inputs := make([]segment.Input, blocksPerMillion)
	for index := range inputs {
		body = workload.NewLogBlockGenerator(c.Shape, c.Seed, millionIndex*blocksPerMillion+index).AppendEvents(body[:0], tenant.Logs, workload.LogBlockEventCount)
		if inputs[index], err = directload.EncodeBody(&writer, body); err != nil {
			return segment.Input{}, err
		}
	}
	data, info, err := directload.MergeInputs(ctx, inputs)
	return directload.NewInput(data, info), err
}
