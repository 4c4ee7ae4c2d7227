package cli

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/zorvane/zorvane/internal/api"
)

// DifferencesCommand is `zorvane differences`.
type DifferencesCommand struct {
	KeyFlags
	filterFlags
	rangeFlags
	JSONFlag
	Among   string `env:"-" placeholder:"SEARCH" help:"Compare only with the events that match this search (default: all others, or with --compare the same search)."`
	Compare string `env:"-" placeholder:"AGE" help:"Compare with the range that is this much earlier, such as 1h or 7d. --start then defaults to the same age."`
}

// Run prints the values that are more frequent in the selected events than in the others.
func (c *DifferencesCommand) Run(ctx context.Context, streams Streams) error {
	tenantClient, err := c.connect(nil)
	if err != nil {
		return err
	}
	shift, err := parseAge(cmp.Or(c.Compare, "0s"))
	if err != nil {
		return fmt.Errorf("--compare is %q: expected an age such as 1h or 7d", c.Compare)
	}
	request := api.DifferencesRequest{EventFilter: c.getFilter()}
	c.Start = cmp.Or(c.Start, c.Compare)
	if request.TimeRange, err = c.parseRange(); err != nil {
		return err
	}
	if request.Baseline.Search = c.Among; c.Compare != "" {
		request.Baseline.TimeRange = api.TimeRange{Start: new(request.Start.Add(-shift)), End: new(cmp.Or(request.End, new(time.Now())).Add(-shift))}
		if c.Among == "" {
			request.Baseline.Search, request.Baseline.Where = request.Search, request.Where
		}
	}
	response, err := tenantClient.ListDifferences(ctx, request)
	if err != nil {
		return pointAtMistake(err, c.Where)
	}
	if isLagging(response.Stats) {
		printLagNotice(streams, response.Stats)
	}
	if printWarnings(streams, response.Warnings); c.JSON {
		return writeIndentedJSON(streams.Output, response)
	}
	streams.printNotice("Compared %s with %s.", formatCount(response.Count, "event"), formatCount(response.BaselineCount, "other"))
	formatShare := func(count, total int64) string { return fmt.Sprintf("%.1f%%", 100*float64(count)/float64(total)) }
	rows := [][]string{{"SELECTED", "OTHERS", "CONDITION"}}
	for _, d := range response.Differences {
		rows = append(rows, []string{formatShare(d.Count, response.Count), formatShare(d.BaselineCount, response.BaselineCount), d.Where})
	}
	return writeTable(streams.Output, rows)
}
