package cli

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/zorvane/zorvane/internal/api"
)

// PatternsCommand is `zorvane patterns`.
type PatternsCommand struct {
	KeyFlags
	filterFlags
	rangeFlags
	JSONFlag
	Compare string `env:"-" placeholder:"AGE" help:"Compare with the range that is this much earlier, such as 1h or 7d. --start then defaults to the same age."`
	Field   string `env:"-" help:"Field to group (default: the message)."`
	Exact   bool   `env:"-" help:"Count the field's values instead of their patterns."`
	Limit   int    `env:"-" short:"n" default:"30" help:"Number of patterns."`
}

// Run prints the most frequent patterns, or those that grew most.
func (c *PatternsCommand) Run(ctx context.Context, streams Streams) error {
	tenantClient, err := c.connect(nil)
	if err != nil {
		return err
	}
	shift, err := parseAge(cmp.Or(c.Compare, "0s"))
	if err != nil {
		return fmt.Errorf("--compare is %q: expected an age such as 1h or 7d", c.Compare)
	}
	request := api.PatternsRequest{EventFilter: c.getFilter(), Field: c.Field, Exact: c.Exact, Limit: c.Limit}
	c.Start = cmp.Or(c.Start, c.Compare)
	if request.TimeRange, err = c.parseRange(); err != nil {
		return err
	}
	firstColumn := 1
	if c.Compare != "" {
		request.Baseline, firstColumn = &api.TimeRange{Start: new(request.Start.Add(-shift)), End: new(cmp.Or(request.End, new(time.Now())).Add(-shift))}, 0
	}
	response, err := tenantClient.ListPatterns(ctx, request)
	if err != nil {
		return pointAtMistake(err, c.Where)
	}
	if isLagging(response.Stats) {
		printLagNotice(streams, response.Stats)
	}
	for _, warning := range response.Warnings {
		streams.printNotice("Warning: %s.", warning)
	}
	if c.JSON {
		return writeIndentedJSON(streams.Output, response)
	}
	rows := [][]string{[]string{"BEFORE", "COUNT", "PATTERN"}[firstColumn:]}
	for _, p := range response.Patterns {
		rows = append(rows, formatRow(p.BaselineCount, p.Count, p.Pattern)[firstColumn:])
	}
	return writeTable(streams.Output, rows)
}
