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
	"github.com/zorvane/zorvane/internal/platform/retry"
)

const tailInterval = time.Second

// TailCommand is `zorvane tail`.
type TailCommand struct {
	KeyFlags
	filterFlags
	Lines uint16 `env:"-" short:"n" default:"10" help:"Number of events of the last hour to print first."`
	eventFormatFlag
}

// eventFormatFlag chooses how a command prints events.
type eventFormatFlag struct {
	Format string `env:"-" short:"o" default:"text" enum:"text,ndjson,json" help:"Output: text, or one JSON object per line with ndjson or json."`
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
	request := api.TailRequest{EventFilter: c.getFilter(), AllowStale: true}
	// The first call checks the filter, so that the position of a mistake refers to --where.
	response, err := tenantClient.Tail(ctx, request)
	if err != nil {
		return pointAtMistake(err, c.Where)
	}
	if request.Cursor = response.Cursor; c.Lines > 0 {
		filter := request.EventFilter
		filter.Start = new(time.Now().Add(-time.Hour))
		recent, reply, err := listNewestEvents(ctx, tenantClient, filter, int(c.Lines), api.ReadOptions{AllowStale: true, MinSnapshot: response.Stats.Snapshot})
		if err := errors.Join(err, c.writeEvents(streams.Output, recent)); err != nil {
			return err
		}
		request.Cursor, request.AfterSnapshot = "", reply.Stats.Snapshot
	}
	for wasLagging := false; response.HasMore || retry.Sleep(ctx, tailInterval); {
		response, err = tenantClient.Tail(ctx, request)
		reply, _ := errors.AsType[*client.Error](err)
		switch {
		case err == nil:
			if isLagging(response.Stats) && !wasLagging {
				printLagNotice(streams, response.Stats)
			}
			request.Cursor, wasLagging = response.Cursor, isLagging(response.Stats)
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

func (c eventFormatFlag) writeEvents(output io.Writer, events []api.Event) error {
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
