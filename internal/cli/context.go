package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/zorvane/zorvane/internal/api"
)

// ContextCommand is `zorvane context`.
type ContextCommand struct {
	KeyFlags
	filterFlags
	rangeFlags
	Before int      `env:"-" short:"B" default:"20" help:"Number of earlier events."`
	After  int      `env:"-" short:"A" default:"20" help:"Number of later events."`
	Source []string `env:"-" placeholder:"FIELD" help:"Fields that identify the source (default: those of its pod, container, host, file or service)."`
}

// Run prints the events of one source around the newest event that matches.
func (c *ContextCommand) Run(ctx context.Context, streams Streams) error {
	tenantClient, err := c.connect(nil)
	if err != nil {
		return err
	}
	filter := c.getFilter()
	if filter.TimeRange, err = c.parseRange(); err != nil {
		return err
	}
	matches, _, err := listNewestEvents(ctx, tenantClient, filter, 1, api.ReadOptions{})
	if err != nil || len(matches) == 0 {
		return cmp.Or(err, errors.New("no event matches"))
	}
	response, err := tenantClient.GetContext(ctx, api.ContextRequest{
		EventFilter: api.EventFilter{Table: c.Table}, Event: matches[0], Occurrence: -1, Before: c.Before, After: c.After, SourceFields: c.Source,
	})
	if err != nil {
		return err
	}
	streams.printNotice("Source fields: %s.", cmp.Or(escapeControls(strings.Join(response.SourceFields, ", "), ""), "none"))
	if isLagging(response.Stats) {
		printLagNotice(streams, response.Stats)
	}
	output := bufio.NewWriter(streams.Output)
	for index, event := range response.Events {
		// The API reads a count of 0 as its default.
		if index < response.EventIndex-c.Before || index > response.EventIndex+c.After {
			continue
		}
		marker := " "
		if index == response.EventIndex {
			marker = ">"
		}
		fmt.Fprintln(output, marker, escapeControls(formatEventAsText(event), ""))
	}
	return output.Flush()
}
