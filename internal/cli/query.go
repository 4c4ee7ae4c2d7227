package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/query/sql"
)

// QueryCommand is `zorvane query`.
type QueryCommand struct {
	KeyFlags
	SQL string `arg:"" name:"sql" help:"One SQL statement, or - to read it from standard input."`
	rangeFlags
	Format        string            `env:"-" short:"o" default:"table" enum:"table,json,ndjson,csv" help:"Output: table, json, ndjson or csv."`
	AllowStale    bool              `env:"-" help:"Accept an older snapshot while the metastore has no quorum."`
	WaitForIngest bool              `env:"-" help:"Wait until every event that was acknowledged so far is visible."`
	NoCache       bool              `env:"-" help:"Scan the whole range, and reuse no earlier result."`
	Param         map[string]string `env:"-" mapsep:"none" placeholder:"NAME=VALUE" help:"Value of $$NAME in the statement. A JSON string, number, boolean or null is that value, and any other text is a string."`
	Progress      *bool             `env:"-" negatable:"" help:"Show progress and partial results on standard error (default on a terminal)."`
	Stats         bool              `env:"-" help:"Print the query's statistics to standard error (default on a terminal)."`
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
		if text, err = decodeText(text); err != nil {
			return fmt.Errorf("read the statement: %w", err)
		}
		request.SQL = string(text)
	}
	request.Params = encodeParameters(c.Param)
	if request.TimeRange, err = c.parseRange(); err != nil {
		return err
	}
	response, err := c.sendQuery(ctx, tenantClient, request, streams)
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
	stats := response.Stats
	printCaveats(streams, response.Warnings, stats)
	if c.Stats || isTerminal(streams.Output) {
		streams.printNotice("%s in %.1f ms (snapshot %d; scanned %s and %s; %s cached; CPU %.1f ms, queued %.1f ms, throttled %.1f ms; ID %s)",
			formatCount(int64(len(response.Rows)), "row"), stats.ElapsedMS, stats.Snapshot, formatCount(stats.RowsScanned, "row"),
			humanize.IBytes(uint64(stats.BytesRead)), formatCount(stats.FilesCached, "slice"), stats.CPUMS, stats.QueuedMS, stats.ThrottledMS, stats.ID)
	}
	return err
}

// sendQuery runs request, with a display of its progress if that is enabled.
func (c *QueryCommand) sendQuery(ctx context.Context, tenantClient *client.Client, request api.QueryRequest, streams Streams) (api.QueryResponse, error) {
	if c.Progress == nil && !isTerminal(streams.Errors) || c.Progress != nil && !*c.Progress {
		return tenantClient.Query(ctx, request)
	}
	display, streamed := queryDisplay{streams: streams}, request
	defer display.eraseLines()
	streamed.PartialResults = true
	response, err := tenantClient.QueryWithProgress(ctx, streamed, display.showUpdate)
	if refusal, isRefusal := errors.AsType[*client.Error](err); isRefusal && refusal.Code == "invalid_request" {
		return tenantClient.Query(ctx, request) // A gateway of release 0.2.0 refuses the members that ask for progress.
	}
	return response, err
}

func encodeParameters(texts map[string]string) map[string]json.RawMessage {
	values := map[string]json.RawMessage{}
	for name, text := range texts {
		if values[name] = json.RawMessage(text); !json.Valid(values[name]) || strings.ContainsAny(text[:1], "[{ ") {
			values[name], _ = json.Marshal(text) // A string always encodes.
		}
	}
	return values
}

// printCaveats prints the warnings of a reply, and says if it may lack recent events.
func printCaveats(streams Streams, warnings []string, stats api.QueryStats) {
	for _, warning := range warnings {
		streams.printNotice("Warning: %s.", warning)
	}
	if stats.Stale {
		streams.printNotice("The result is stale: snapshot %d may lack recent events.", stats.Snapshot)
	}
	if isLagging(stats) {
		printLagNotice(streams, stats)
	}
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
