package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/retry"
)

const tailInterval = time.Second

// TailCommand is `zorvane tail`.
type TailCommand struct {
	KeyFlags
	Search []string `arg:"" optional:"" help:"Search terms, such as level:error timeout. Put -- before a negated term."`
	Table  string   `env:"-" short:"t" default:"logs" enum:"logs,spans,events" help:"Table: logs, spans or events."`
	Where  string   `env:"-" help:"SQL predicate that the events must also satisfy."`
	Lines  uint16   `env:"-" short:"n" default:"10" help:"Number of events of the last hour to print first."`
	Format string   `env:"-" short:"o" default:"text" enum:"text,ndjson,json" help:"Output: text, or one JSON object per line with ndjson or json."`
}

// Run prints events as they become visible, until ctx ends.
func (c *TailCommand) Run(ctx context.Context, streams Streams) error {
	tenantClient, err := c.connect(nil)
	if err == nil {
		err = c.followEvents(ctx, tenantClient, streams)
	}
	if ctx.Err() == nil { // A signal is the normal end.
		return err
	}
	return nil
}

func (c *TailCommand) followEvents(ctx context.Context, tenantClient *client.Client, streams Streams) error {
	request := api.TailRequest{EventFilter: api.EventFilter{Table: c.Table, Where: c.Where, Search: strings.Join(c.Search, " ")}, AllowStale: true}
	// The first call checks the filter, so that the position of a mistake refers to --where.
	response, err := tenantClient.Tail(ctx, request)
	if err != nil {
		return pointAtMistake(err, c.Where)
	}
	if request.Cursor = response.Cursor; c.Lines > 0 {
		recent, snapshot, err := c.listRecentEvents(ctx, tenantClient, request.EventFilter, response.Stats.Snapshot)
		if err := errors.Join(err, c.writeEvents(streams.Output, recent)); err != nil {
			return err
		}
		request.Cursor, request.AfterSnapshot = "", snapshot
	}
	for response.HasMore || retry.Sleep(ctx, tailInterval) {
		response, err = tenantClient.Tail(ctx, request)
		reply, _ := errors.AsType[*client.Error](err)
		switch {
		case err == nil:
			request.Cursor = response.Cursor
			if err := c.writeEvents(streams.Output, response.Events); err != nil {
				return err
			}
		case reply != nil && reply.Code == "tail_position_expired":
			streams.printNotice("Some events were skipped: %v", err)
			request.Cursor, request.AfterSnapshot = "", 0
		case client.IsRetryable(err) && ctx.Err() == nil:
			streams.printNotice("Retrying: %v", err)
		default:
			return err
		}
	}
	return nil
}

// listRecentEvents returns the newest events in time order, and the snapshot after which the tail continues.
func (c *TailCommand) listRecentEvents(ctx context.Context, tenantClient *client.Client, filter api.EventFilter, minSnapshot int64) ([]api.Event, int64, error) {
	predicate := "true"
	if strings.TrimSpace(filter.Where) != "" {
		predicate = "(" + filter.Where + "\n)"
	}
	if strings.TrimSpace(filter.Search) != "" {
		predicate += " AND search('" + strings.ReplaceAll(filter.Search, "'", "''") + "')"
	}
	response, err := tenantClient.Query(ctx, api.QueryRequest{
		SQL:         fmt.Sprintf("SELECT * FROM %s WHERE %s ORDER BY _time DESC LIMIT %d", filter.Table, predicate, c.Lines),
		TimeRange:   api.TimeRange{Start: new(time.Now().Add(-time.Hour))},
		ReadOptions: api.ReadOptions{AllowStale: true, MinSnapshot: minSnapshot},
	})
	var events []api.Event
	for _, row := range slices.Backward(response.Rows) {
		event := api.Event{Fields: row[1]}
		err = errors.Join(err, json.Unmarshal(row[0], &event.Time))
		events = append(events, event)
	}
	return events, response.Stats.Snapshot, err
}

func (c *TailCommand) writeEvents(output io.Writer, events []api.Event) error {
	buffered := bufio.NewWriter(output)
	for _, event := range events {
		formatEvent := formatEventAsJSON
		if c.Format == "text" {
			formatEvent = formatEventAsText
		}
		fmt.Fprint(buffered, escapeControls(formatEvent(event), "")+"\n")
	}
	return buffered.Flush()
}

// formatEventAsJSON returns the form that the ingest API accepts.
func formatEventAsJSON(event api.Event) string {
	members := strings.TrimPrefix(formatJSON(event.Fields), "{")
	if members != "}" {
		members = "," + members
	}
	return `{"_time":"` + event.Time.UTC().Format(time.RFC3339Nano) + `"` + members
}

// formatEventAsText returns the time, the values of the well-known fields, and then the others as NAME=VALUE.
func formatEventAsText(event api.Event) string {
	var fields map[string]json.RawMessage
	_ = json.Unmarshal(event.Fields, &fields) // The reply was decoded, and the API defines this value as an object.
	parts := []string{event.Time.UTC().Format("2006-01-02T15:04:05.000Z")}
	for _, name := range []string{"level", "service", "message"} {
		if text, isString := formatValue(fields[name], ""); isString {
			parts = append(parts, text)
			delete(fields, name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		text, _ := formatValue(fields[name], "null")
		if text == "" || strings.ContainsAny(text, ` "=`) {
			text = formatJSON(fields[name])
		}
		parts = append(parts, name+"="+text)
	}
	return strings.Join(parts, " ")
}
