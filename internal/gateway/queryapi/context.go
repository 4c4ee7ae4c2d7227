package queryapi

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sort"
	"time"

	"github.com/tidwall/gjson"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/auth"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/convention"
	"github.com/zorvane/zorvane/internal/query/embedded"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/query/value"
)

const (
	defaultNeighborCount = 50
	maxNeighborCount     = 5000
	// defaultContextWindow keeps a source with few lines from causing a scan of the whole table.
	defaultContextWindow = time.Hour
	// tiePageRows is the number of events with the anchor's time that one query returns.
	tiePageRows = 50_000
)

// handleContext returns the events of one source around an event.
func (q *API) handleContext(w http.ResponseWriter, r *http.Request, caller auth.Caller) error {
	start := time.Now()
	var body api.ContextRequest
	if err := httpapi.ReadJSON(r, &body); err != nil {
		return err
	}
	anchor := gjson.ParseBytes(body.Event.Fields).Map()
	if err := completeContextRequest(&body); err != nil {
		return err
	}
	anchorValues := map[string]value.Value{}
	for name, content := range anchor {
		anchorValues[name] = embedded.ConvertJSON(content)
	}
	sourceCandidates, defaultSourceFields := convention.ListSourceFields(anchorValues)
	if body.SourceFields == nil {
		body.SourceFields = defaultSourceFields
	}
	memory := q.replyBudget.newMemory(caller.Tenant, reencodedFactor)
	defer memory.release()
	sourceFilter := formatSourceFilter(body.SourceFields, anchorValues)
	query, err := newContextQuery(caller, body, sourceFilter)
	if err != nil {
		return err
	}
	events, response, err := q.listEvents(r.Context(), query, memory)
	if err != nil {
		return err
	}
	tiesStart := sort.Search(len(events), func(index int) bool { return !events[index].Time.Before(body.Event.Time) })
	tiesEnd := sort.Search(len(events), func(index int) bool { return events[index].Time.After(body.Event.Time) })
	slices.Reverse(events[:tiesStart])
	if body.Occurrence < 0 {
		// The window takes all events newest first, which is already the order of the ties.
		slices.Reverse(events[tiesStart:tiesEnd])
		slices.Reverse(events)
		tiesStart, tiesEnd = len(events)-tiesEnd, len(events)-tiesStart
		body.Before, body.After = body.After, body.Before
	}
	window := contextWindow{responses: []*queryclient.Response{response}}
	for _, allowsOtherFields := range []bool{false, true} {
		window = contextWindow{request: body, anchor: anchor, allowsOtherFields: allowsOtherFields, anchorIndex: -1, responses: window.responses}
		window.addEvents(events[:tiesStart])
		if tiesEnd-tiesStart < tiePageRows {
			window.addEvents(events[tiesStart:tiesEnd])
		} else if err := q.addTiedEvents(r.Context(), caller, sourceFilter, &window); err != nil {
			return err
		}
		if window.addEvents(events[tiesEnd:]); window.anchorIndex >= 0 {
			break
		}
	}
	if window.anchorIndex < 0 {
		return apierror.New(apierror.NotFound, "event_not_found", "no event at %s has the given fields", body.Event.Time.Format(time.RFC3339Nano))
	}
	if body.Occurrence < 0 {
		slices.Reverse(window.events)
		window.anchorIndex = len(window.events) - 1 - window.anchorIndex
	}
	return q.writeEventReply(r.Context(), w, caller.Tenant, func() any {
		return api.ContextResponse{
			Events: annotateEvents(window.events), EventIndex: window.anchorIndex, SourceFields: body.SourceFields, SourceCandidates: sourceCandidates,
			Stats: summarizeQueries(start, window.responses...),
		}
	})
}

// contextWindow keeps the anchor and its requested neighbors, out of any number of events.
type contextWindow struct {
	request api.ContextRequest
	anchor  map[string]gjson.Result
	// allowsOtherFields is set if no event equals anchor, which then has only some of the fields.
	allowsOtherFields bool
	events            []api.Event
	// anchorIndex is -1 until matchCount, the number of events equal to the anchor, includes the one at request.Occurrence.
	anchorIndex, matchCount int
	responses               []*queryclient.Response
}

func (c *contextWindow) isFull() bool {
	return c.anchorIndex >= 0 && len(c.events) > c.anchorIndex+c.request.After
}

// addEvents takes the next events in the order sent, or in reverse if request.Occurrence is negative.
func (c *contextWindow) addEvents(events []api.Event) {
	for _, event := range events {
		if c.isFull() {
			return
		}
		if c.anchorIndex < 0 {
			c.events = c.events[max(len(c.events)-c.request.Before, 0):]
			if event.Time.Equal(c.request.Event.Time) && hasFields(event, c.anchor, c.allowsOtherFields) {
				c.matchCount++
			}
			if c.matchCount > max(c.request.Occurrence, -1-c.request.Occurrence) {
				c.anchorIndex = len(c.events)
			}
		}
		c.events = append(c.events, event)
	}
}

// addTiedEvents pages through the events with the anchor's time, such as all lines of a request without timestamps, until window is full.
func (q *API) addTiedEvents(ctx context.Context, caller auth.Caller, sourceFilter string, window *contextWindow) error {
	body := window.request
	body.MinSnapshot, body.WaitForIngest = window.responses[0].Snapshot, false
	memory := q.replyBudget.newMemory(caller.Tenant, reencodedFactor)
	defer memory.release()
	suffix := fmt.Sprintf("%s AND _time = %s ORDER BY %s LIMIT %d", sourceFilter, formatTimeLiteral(body.Event.Time), formatTieOrder(body), tiePageRows)
	for cursor := ""; ; {
		query, err := newFilterQuery(caller, "SELECT * FROM", body.EventFilter, suffix, body.ReadOptions)
		if err != nil {
			return err
		}
		query.Query.Cursor = cursor
		events, response, err := q.listEvents(ctx, query, memory)
		if err != nil {
			return err
		}
		window.addEvents(events)
		response.Result.Rows = nil // Only the pages that window.events alias stay in memory.
		window.responses = append(window.responses, response)
		if cursor = response.Result.NextCursor; cursor == "" || window.isFull() {
			return nil
		}
	}
}

// completeContextRequest checks body, and sets its defaults.
func completeContextRequest(body *api.ContextRequest) (err error) {
	if body.Event.Time.IsZero() {
		return apierror.New(apierror.Invalid, codeInvalidQueryRequest, `expected an "event" with a "_time"`)
	}
	body.Start = cmp.Or(body.Start, new(body.Event.Time.Add(-defaultContextWindow)))
	body.End = cmp.Or(body.End, new(body.Event.Time.Add(defaultContextWindow)))
	if body.Before, err = resolveLimit(body.Before, defaultNeighborCount, maxNeighborCount); err == nil {
		body.After, err = resolveLimit(body.After, defaultNeighborCount, maxNeighborCount)
	}
	return err
}

// formatSourceFilter returns one condition, with a leading AND, for each of sourceFields.
func formatSourceFilter(sourceFields []string, anchor map[string]value.Value) string {
	var source []byte
	for _, name := range sourceFields {
		switch field, content := quoteSQL(name, `"`), anchor[name]; content.Kind {
		case value.Null:
			source = fmt.Appendf(source, " AND %s IS NULL", field)
		case value.String:
			source = fmt.Appendf(source, " AND %s = %s", field, quoteSQL(content.Text, `'`))
		case value.Array:
			source = fmt.Appendf(source, " AND %s::VARCHAR = %s", field, quoteSQL(content.Text, `'`))
		default:
			source = fmt.Appendf(source, " AND %s = %s", field, content)
		}
	}
	return string(source)
}

// newContextQuery returns the earlier events, newest first, then up to tiePageRows with the event's time, and then the later ones.
func newContextQuery(caller auth.Caller, body api.ContextRequest, sourceFilter string) (*filterQuery, error) {
	return newFilterQuery(caller, "WITH source AS (SELECT * FROM", body.EventFilter, fmt.Sprintf(`%s)
		(SELECT * FROM source WHERE _time < %[2]s ORDER BY _time DESC LIMIT %[3]d)
		UNION ALL (SELECT * FROM source WHERE _time = %[2]s ORDER BY %[6]s LIMIT %[5]d)
		UNION ALL (SELECT * FROM source WHERE _time > %[2]s ORDER BY _time LIMIT %[4]d)`,
		sourceFilter, formatTimeLiteral(body.Event.Time), body.Before, body.After, tiePageRows, formatTieOrder(body)), body.ReadOptions)
}

// formatTieOrder returns the sort key of the direction in which body.Occurrence counts.
func formatTieOrder(body api.ContextRequest) string {
	if body.Occurrence < 0 {
		return "_time DESC"
	}
	return "_time"
}

// hasFields reports whether event has the fields of expected, and no others unless allowsOtherFields.
func hasFields(event api.Event, expected map[string]gjson.Result, allowsOtherFields bool) bool {
	actual := gjson.ParseBytes(event.Fields).Map()
	if allowsOtherFields {
		maps.DeleteFunc(actual, func(name string, _ gjson.Result) bool { return !expected[name].Exists() })
	}
	return maps.EqualFunc(actual, expected, isEqualJSON)
}

// isEqualJSON compares by value, since a client may have re-encoded the text.
func isEqualJSON(a, b gjson.Result) bool {
	switch {
	case a.IsArray() && b.IsArray():
		return slices.EqualFunc(a.Array(), b.Array(), isEqualJSON)
	case a.IsObject() && b.IsObject():
		return maps.EqualFunc(a.Map(), b.Map(), isEqualJSON)
	}
	return value.Compare(embedded.ConvertJSON(a), embedded.ConvertJSON(b)) == 0
}
