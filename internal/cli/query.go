package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/dustin/go-humanize"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/query/sql"
)

// QueryCommand is `zorvane query`.
type QueryCommand struct {
	KeyFlags
	SQL string `arg:"" name:"sql" help:"One SQL statement, or - to read it from standard input."`
	rangeFlags
	Format        string `env:"-" short:"o" default:"table" enum:"table,json,ndjson,csv" help:"Output: table, json, ndjson or csv."`
	AllowStale    bool   `env:"-" help:"Accept an older snapshot while the metastore has no quorum."`
	WaitForIngest bool   `env:"-" help:"Wait until every event that was acknowledged so far is visible."`
	NoCache       bool   `env:"-" help:"Bypass the result cache."`
	Stats         bool   `env:"-" help:"Print the query's statistics to standard error (default on a terminal)."`
}

// Run prints the result of the query.
func (c *QueryCommand) Run(ctx context.Context, streams Streams) error {
	tenantClient, err := c.connect(nil)
	if err != nil {
		return err
	}
	request := api.QueryRequest{SQL: c.SQL, ReadOptions: api.ReadOptions{AllowStale: c.AllowStale, WaitForIngest: c.WaitForIngest, NoCache: c.NoCache}}
	if c.SQL == "-" {
		text, err := io.ReadAll(io.LimitReader(streams.Input, sql.MaxLength+1))
		if err != nil {
			return fmt.Errorf("read the statement: %w", err)
		}
		if len(text) > sql.MaxLength {
			return fmt.Errorf("the statement on standard input exceeds the limit of %d bytes", sql.MaxLength)
		}
		request.SQL = string(text)
	}
	if request.TimeRange, err = c.parseRange(); err != nil {
		return err
	}
	response, err := tenantClient.Query(ctx, request)
	if err != nil {
		return pointAtMistake(err, request.SQL)
	}

	switch rows := (result{columns: response.Columns, rows: response.Rows}); c.Format {
	case "csv":
		err = rows.writeCSV(streams.Output)
	case "json", "ndjson":
		err = rows.writeJSON(streams.Output, c.Format == "json")
	default:
		err = rows.writeTable(streams.Output)
	}
	for _, warning := range response.Warnings {
		streams.printNotice("Warning: %s.", warning)
	}
	stats := response.Stats
	if stats.Stale {
		streams.printNotice("The result is stale: snapshot %d may lack recent events.", stats.Snapshot)
	}
	if isLagging(stats) {
		printLagNotice(streams, stats)
	}
	if c.Stats || isTerminal(streams.Output) {
		streams.printNotice("%s in %.1f ms (snapshot %d; scanned %s and %s; %s cached)", formatCount(int64(len(response.Rows)), "row"), stats.ElapsedMS,
			stats.Snapshot, formatCount(stats.RowsScanned, "row"), humanize.IBytes(uint64(stats.BytesRead)), formatCount(stats.FilesCached, "file"))
	}
	return err
}

func isLagging(stats api.QueryStats) bool { return stats.DescribeLag() != "" }

func printLagNotice(streams Streams, stats api.QueryStats) {
	streams.printNotice("Warning: %s.", stats.DescribeLag())
}

// formatCount returns count with its noun, such as "1 row" or "1,000 rows".
func formatCount(count int64, noun string) string {
	if count != 1 {
		noun += "s"
	}
	return humanize.Comma(count) + " " + noun
}
