package demo

import (
	"bytes"
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/tenant"
)

func TestShopLinksLogsAndSpans(t *testing.T) {
	type event struct {
		TraceID  string `json:"trace_id"`
		SpanID   string `json:"span_id"`
		ParentID string `json:"parent_span_id"`
		Level    string `json:"level"`
	}
	start := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	bodies, err := newShop(1, start).generateUntil(start.Add(incidentPeriod))
	require.NoError(t, err)
	decodeEvents := func(table tenant.Table) (events []event) {
		for line := range bytes.Lines(bodies[table]) {
			events = append(events, event{})
			require.NoError(t, json.Unmarshal(line, &events[len(events)-1]))
		}
		require.NotEmpty(t, events, "table %s", table)
		return events
	}

	spans, traceOfSpan := decodeEvents(tenant.Spans), map[string]string{}
	for _, span := range spans {
		traceOfSpan[span.SpanID] = span.TraceID
	}
	hasLogs, levels := map[string]bool{}, map[string]bool{}
	for _, log := range decodeEvents(tenant.Logs) {
		require.Equal(t, log.TraceID, traceOfSpan[log.SpanID])
		hasLogs[log.TraceID], levels[log.Level] = true, true
	}
	for _, span := range spans {
		require.True(t, hasLogs[span.TraceID], "trace %s has no logs", span.TraceID)
		if span.ParentID != "" {
			require.Equal(t, span.TraceID, traceOfSpan[span.ParentID])
		}
	}
	require.Equal(t, map[string]bool{"debug": true, "info": true, "warn": true, "error": true}, levels)
	decodeEvents(tenant.Events)
}
