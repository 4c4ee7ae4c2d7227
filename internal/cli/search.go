package cli

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
)

// SearchCommand is `zorvane search`.
type SearchCommand struct {
	KeyFlags
	filterFlags
	rangeFlags
	eventFormatFlag
	Saved         string `env:"-" placeholder:"ID" help:"Run a saved search in its table, and by default over its range. Search terms narrow it."`
	Limit         uint16 `env:"-" short:"n" default:"100" help:"Number of the newest matches to print."`
	WaitForIngest bool   `env:"-" help:"Wait until every event that was acknowledged so far is visible."`
}

// Run prints the newest matching events in time order.
func (c *SearchCommand) Run(ctx context.Context, streams Streams) error {
	tenantClient, err := c.connect(nil)
	if err != nil {
		return err
	}
	filter := c.getFilter()
	if c.Saved != "" {
		if err := c.applySavedSearch(ctx, tenantClient, &filter); err != nil {
			return err
		}
	}
	if filter.TimeRange, err = c.parseRange(); err != nil {
		return err
	}
	events, response, err := listNewestEvents(ctx, tenantClient, filter, int(c.Limit)+1, api.ReadOptions{WaitForIngest: c.WaitForIngest})
	if err != nil {
		return err
	}
	omittedCount := max(len(events)-int(c.Limit), 0)
	err = c.writeEvents(streams.Output, events[omittedCount:])
	printCaveats(streams, response.Warnings, response.Stats)
	if omittedCount > 0 {
		streams.printNotice("Older events match too: raise --limit, or use `zorvane export`.")
	} else if len(events) == 0 {
		streams.printNotice("No event matches.")
	}
	return err
}

func (c *SearchCommand) applySavedSearch(ctx context.Context, tenantClient *client.Client, filter *api.EventFilter) error {
	var saved api.SavedSearch
	if err := tenantClient.CallJSON(ctx, http.MethodGet, "/v1/searches/"+url.PathEscape(c.Saved), nil, &saved); err != nil {
		return err
	} else if saved.SQL != "" {
		return fmt.Errorf("saved search %s is a statement, so run it with `zorvane query`:\n%s", c.Saved, saved.SQL)
	}
	filter.Table, filter.Where = saved.Table, formatPredicate(*filter)
	if filter.Search = saved.Search; c.End == "" {
		c.Start = cmp.Or(c.Start, saved.Range)
	}
	return nil
}
