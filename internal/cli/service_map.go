package cli

import (
	"cmp"
	"context"
	"fmt"

	"github.com/zorvane/zorvane/internal/api"
)

// ServicesCommand is `zorvane services`.
type ServicesCommand struct {
	KeyFlags
	rangeFlags
	JSONFlag
	Table  string `env:"-" default:"spans" help:"Table that holds the spans."`
	Where  string `env:"-" help:"SQL condition that selects the spans."`
	Search string `env:"-" help:"Search terms that select the spans."`
}

// Run prints each service, and below it its callers.
func (c *ServicesCommand) Run(ctx context.Context, streams Streams) error {
	tenantClient, err := c.connect(nil)
	if err != nil {
		return err
	}
	request := api.ServiceMapRequest{EventFilter: api.EventFilter{Table: c.Table, Where: c.Where, Search: c.Search}}
	if request.TimeRange, err = c.parseRange(); err != nil {
		return err
	}
	response, err := tenantClient.GetServiceMap(ctx, request)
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
	rows := [][]string{{"CALLER", "SERVICE", "REQUESTS", "PER SECOND", "ERRORS", "P50 MS", "P99 MS", "EXAMPLE TRACE"}}
	for _, service := range response.Services {
		rows = append(rows, formatRequestSummary(api.ServiceCall{Caller: "(all)", Callee: service.Name, RequestSummary: service.RequestSummary}))
		for _, call := range response.Calls {
			if call.Callee == service.Name {
				rows = append(rows, formatRequestSummary(call))
			}
		}
	}
	return writeTable(streams.Output, rows)
}

func formatRequestSummary(call api.ServiceCall) []string {
	formatDuration := func(milliseconds *float64) string {
		if milliseconds == nil {
			return ""
		}
		return fmt.Sprintf("%.1f", *milliseconds)
	}
	requests := fmt.Sprint(call.Requests)
	if call.IsEstimated {
		requests = "~" + requests
	}
	return formatRow(call.Caller, call.Callee, requests, fmt.Sprintf("%.2f", call.Rate), call.Errors, formatDuration(call.P50MS), formatDuration(call.P99MS),
		cmp.Or(call.FailedTraceID, call.SlowTraceID))
}
