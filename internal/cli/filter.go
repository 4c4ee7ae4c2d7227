package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/tenant"
)

// filterFlags select events by their content.
type filterFlags struct {
	Search []string `arg:"" optional:"" help:"Search terms, such as level:error timeout. Put -- before a negated term."`
	Table  string   `env:"-" short:"t" default:"logs" help:"Table: logs, spans, events or one that is declared for the tenant."`
	Where  string   `env:"-" help:"SQL predicate that the events must also satisfy."`
}

func (f filterFlags) getFilter() api.EventFilter {
	return api.EventFilter{Table: f.Table, Where: f.Where, Search: strings.Join(f.Search, " ")}
}

// rangeFlags select events by their time.
type rangeFlags struct {
	Start string `env:"-" aliases:"since" placeholder:"TIME" help:"Earliest _time: RFC 3339, a UTC date, or an age such as 15m or 7d."`
	End   string `env:"-" placeholder:"TIME" help:"Exclusive end of _time, in the same forms."`
}

func (f rangeFlags) parseRange() (api.TimeRange, error) {
	now := time.Now()
	start, startErr := parseTime("--start", f.Start, now)
	end, endErr := parseTime("--end", f.End, now)
	return api.TimeRange{Start: start, End: end}, errors.Join(startErr, endErr)
}

// formatPredicate returns the SQL for the Where and the Search of filter.
func formatPredicate(filter api.EventFilter) string {
	predicate := "true"
	if strings.TrimSpace(filter.Where) != "" {
		predicate = "(" + filter.Where + "\n)"
	}
	if strings.TrimSpace(filter.Search) != "" {
		predicate += " AND search('" + strings.ReplaceAll(filter.Search, "'", "''") + "')"
	}
	return predicate
}

// listNewestEvents returns the newest events in time order, and the reply that they are from.
func listNewestEvents(ctx context.Context, tenantClient *client.Client, filter api.EventFilter, count int, options api.ReadOptions) ([]api.Event, api.QueryResponse, error) {
	table, err := tenant.ParseTable(filter.Table)
	if err != nil {
		return nil, api.QueryResponse{}, err
	}
	response, err := tenantClient.Query(ctx, api.QueryRequest{
		SQL:         fmt.Sprintf("SELECT * FROM %s WHERE %s ORDER BY _time DESC LIMIT %d", table.FormatSQL(), formatPredicate(filter), count),
		TimeRange:   filter.TimeRange,
		ReadOptions: options,
	})
	var events []api.Event
	for _, row := range slices.Backward(response.Rows) {
		event := api.Event{Fields: row[1]}
		err = errors.Join(err, json.Unmarshal(row[0], &event.Time))
		events = append(events, event)
	}
	return events, response, err
}
