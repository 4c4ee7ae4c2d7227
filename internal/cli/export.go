package cli

import (
	"context"
	"errors"
	"os"

	"github.com/zorvane/zorvane/internal/api"
)

// ExportCommand is `zorvane export`.
type ExportCommand struct {
	KeyFlags
	filterFlags
	rangeFlags
	Output        string `env:"-" type:"path" placeholder:"FILE" help:"File to write in place of standard output. It appears only once the export is complete."`
	Limit         uint32 `env:"-" short:"n" help:"Maximum number of events (default: all)."`
	NewestFirst   bool   `env:"-" help:"Start with the newest event."`
	WaitForIngest bool   `env:"-" help:"Wait until every event that was acknowledged so far is visible."`
}

// Run writes the matching events as NDJSON, which `zorvane ingest` reads.
func (c *ExportCommand) Run(ctx context.Context, streams Streams) error {
	tenantClient, err := c.connect(nil)
	if err != nil {
		return err
	}
	request := api.ExportRequest{EventFilter: c.getFilter(), ReadOptions: api.ReadOptions{WaitForIngest: c.WaitForIngest}, Limit: int64(c.Limit), NewestFirst: c.NewestFirst}
	if request.TimeRange, err = c.parseRange(); err != nil {
		return err
	}
	if c.Output == "" {
		return pointAtMistake(tenantClient.Export(ctx, request, streams.Output), c.Where)
	}
	if info, err := os.Stat(c.Output); err == nil && !info.Mode().IsRegular() {
		return errors.New("--output is not a regular file: omit it, and redirect standard output")
	}
	file, err := os.Create(c.Output + ".partial")
	if err != nil {
		return err
	}
	if err := errors.Join(pointAtMistake(tenantClient.Export(ctx, request, file), c.Where), file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return os.Rename(file.Name(), c.Output)
}
