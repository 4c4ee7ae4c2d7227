package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
)

// maxTraceIndent is the depth from which spans are not indented further.
const maxTraceIndent = 40

// TraceCommand is `zorvane trace`.
type TraceCommand struct {
	KeyFlags
	JSONFlag
	rangeFlags
	ID         string `arg:"" name:"trace-id" help:"Trace ID, in hexadecimal, as a UUID or as a traceparent header."`
	SpansTable string `env:"-" placeholder:"TABLE" help:"Table of the spans (default: spans)."`
	LogsTable  string `env:"-" placeholder:"TABLE" help:"Table of the logs (default: logs)."`
}

// Run prints the spans of a trace as a tree, and then its logs.
func (c *TraceCommand) Run(ctx context.Context, streams Streams) error {
	tenantClient, err := c.connect(nil)
	if err != nil {
		return err
	}
	request := client.TraceRequest{ID: c.ID, SpansTable: c.SpansTable, LogsTable: c.LogsTable}
	if request.TimeRange, err = c.parseRange(); err != nil {
		return err
	}
	trace, err := tenantClient.FindTrace(ctx, request)
	if err != nil {
		return err
	}
	defer printCaveats(streams, trace.Warnings, trace.Stats)
	switch {
	case len(trace.Spans)+len(trace.Logs) == 0:
		return fmt.Errorf("no span or log has the trace ID %q", c.ID)
	case c.JSON:
		return writeIndentedJSON(streams.Output, trace)
	case len(trace.Spans) > 0:
		if err := writeTable(streams.Output, formatSpanTree(trace.Spans)); err != nil || len(trace.Logs) == 0 {
			return err
		}
		fmt.Fprintln(streams.Output)
	}
	return eventFormatFlag{Format: "text"}.writeEvents(streams.Output, trace.Logs)
}

// formatSpanTree returns a row for each of spans, which are in time order. A span whose parent is missing is at the top level, and so is the
// first of a cycle.
func formatSpanTree(spans []api.Event) [][]string {
	// Both sides of a remote call can have one ID. The later span is then the callee, and the parent of the children.
	indexesByID, parents := map[string]int{}, make([]int, len(spans))
	for index, span := range spans {
		caller, isShared := indexesByID[span.Annotation.SpanID]
		if parents[index] = -1; isShared {
			parents[index] = caller
		}
		if span.Annotation.SpanID != "" {
			indexesByID[span.Annotation.SpanID] = index
		}
	}
	children := map[int][]int{}
	for index, span := range spans {
		if parent, exists := indexesByID[span.Annotation.ParentSpanID]; exists && parents[index] < 0 {
			parents[index] = parent
		}
		children[parents[index]] = append(children[parents[index]], index)
	}
	rows, isListed := [][]string{{"START", "DURATION", "SERVICE", "SPAN"}}, make([]bool, len(spans))
	var addRows func(index, depth int)
	addRows = func(index, depth int) {
		if isListed[index] {
			return
		}
		isListed[index], rows = true, append(rows, formatSpanRow(spans[index], spans[0].Time, depth))
		for _, child := range children[index] {
			addRows(child, depth+1)
		}
	}
	for _, root := range children[-1] {
		addRows(root, 0)
	}
	for index := slices.Index(isListed, false); index >= 0 && index < len(spans); index++ {
		addRows(index, 0)
	}
	return rows
}

func formatSpanRow(span api.Event, origin time.Time, depth int) []string {
	var fields map[string]json.RawMessage
	_ = json.Unmarshal(span.Fields, &fields) // The reply was decoded, and the API defines this value as an object.
	getText := func(name string) string {
		if fields[name] == nil {
			return ""
		}
		text, _ := formatValue(fields[name], "")
		return text
	}
	duration, name := "", strings.Repeat("  ", min(depth, maxTraceIndent))+cmp.Or(getText("name"), span.Annotation.SpanID)
	if parsed, err := time.ParseDuration(getText("duration_ms") + "ms"); err == nil {
		duration = parsed.Round(time.Microsecond).String()
	}
	if span.Annotation.HasFailed {
		name += " [error]"
	}
	return formatRow("+"+span.Time.Sub(origin).Round(time.Microsecond).String(), duration, getText("service"), name)
}
