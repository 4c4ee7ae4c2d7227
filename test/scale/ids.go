package main

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/storage/segment"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/directload"
)

const idUploadConcurrency = 8

// formatFileID returns the ID that only the file with the given index has.
func formatFileID(fileIndex int) string {
	return fmt.Sprintf("%.16x", sha256.Sum256(fmt.Append(nil, fileIndex)))
}

type loadIDsCommand struct {
	fileFlags
	Files  int `default:"289000" help:"Files to add, which span 30 days."`
	Events int `default:"100" help:"Reference events in each file, which have IDs of their own."`
}

// Run adds two more events to each file: one has the file's ID in its message, and one as its trace.
func (c *loadIDsCommand) Run(ctx context.Context) error {
	period := hoursPerMonth * time.Hour / time.Duration(c.Files)
	return c.addFiles(ctx, c.Files, idUploadConcurrency, func(fileIndex int) ([]byte, segment.Info, error) {
		age := time.Duration(c.Files-fileIndex) * period
		generator, writer := newGenerator(c.Events, age, period), new(segment.Writer)
		body := fmt.Appendf(nil, `{"timestamp":%d,"message":"order %s was paid"}`+"\n"+`{"timestamp":%[1]d,"trace_id":%[2]q}`+"\n",
			time.Now().Add(-age).UnixNano(), formatFileID(fileIndex))
		var inputs []segment.Input
		for remaining := c.Events; remaining > 0; remaining, body = remaining-eventsPerInput, body[:0] {
			body = generator.AppendEvents(body, tenant.Logs, min(remaining, eventsPerInput))
			input, err := directload.EncodeBody(writer, body)
			if err != nil {
				return nil, segment.Info{}, err
			}
			inputs = append(inputs, input)
		}
		return directload.MergeInputs(ctx, inputs)
	})
}

type lookUpIDsCommand struct {
	URL     string `required:"" help:"URL of a gateway."`
	Key     string `required:"" help:"Query key of the tenant of load-ids."`
	Files   int    `default:"289000" help:"The value that load-ids had."`
	Lookups int    `default:"20" help:"Lookups of each form. Every second ID is absent."`
	Warm    bool   `help:"Use the read caches."`
}

// Run checks each answer, and prints the median and the worst lookup of each form.
func (c *lookUpIDsCommand) Run(ctx context.Context) error {
	owner := client.New(client.Config{URLs: []string{c.URL}, Token: c.Key, MaxAttempts: 1})
	for _, form := range []struct {
		sql        string
		eventCount int
	}{
		{"SELECT * FROM logs WHERE search('%s')", 2},
		{"SELECT * FROM logs WHERE search('%s') ORDER BY _time DESC LIMIT 100", 2},
		{"SELECT * FROM logs WHERE trace_id = '%s'", 1},
		{"SELECT * FROM logs WHERE search('trace_id:%s')", 1},
		{"SELECT trace_id, count(*) FROM logs WHERE search('%s') GROUP BY 1", 2},
	} {
		var milliseconds, readCounts, byteCounts, fileCounts []int64
		for number := range c.Lookups {
			id, expectedCount := formatFileID(number%2*c.Files+rand.IntN(c.Files)), (1-number%2)*form.eventCount
			start := time.Now()
			response, err := owner.Query(ctx, api.QueryRequest{SQL: fmt.Sprintf(form.sql, id), ReadOptions: api.ReadOptions{NoCache: true, NoReadCache: !c.Warm}})
			if err != nil {
				return err
			} else if len(response.Rows) != expectedCount {
				return fmt.Errorf("%s returned %d rows for %s: expected %d", form.sql, len(response.Rows), id, expectedCount)
			}
			milliseconds, readCounts = append(milliseconds, time.Since(start).Milliseconds()), append(readCounts, response.Stats.ObjectReads)
			byteCounts, fileCounts = append(byteCounts, response.Stats.BytesRead>>10), append(fileCounts, response.Stats.FilesScanned)
		}
		fmt.Printf("%s: %s ms, %s reads, %s KiB, %s files\n", form.sql, formatSpread(milliseconds), formatSpread(readCounts), formatSpread(byteCounts), formatSpread(fileCounts))
	}
	return nil
}

func formatSpread(values []int64) string {
	slices.Sort(values)
	return fmt.Sprintf("%d/%d", values[len(values)/2], values[len(values)-1])
}
