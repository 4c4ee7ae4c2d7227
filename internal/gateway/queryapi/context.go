package queryapi

import (
	"cmp"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"time"

	"github.com/tidwall/gjson"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/auth"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/embedded"
	"github.com/zorvane/zorvane/internal/query/value"
)

const (
	defaultNeighborCount = 50
	maxNeighborCount     = 5000
	// defaultContextWindow keeps a source with few lines from causing a scan of the whole table.
	defaultContextWindow = time.Hour
)

// sourceFieldPattern matches the names that agents and loggers give to the origin of a line.
var sourceFieldPattern = regexp.MustCompile(`(?i)^((resource|labels|kubernetes|k8s)[._])*` +
	`((pod|container|namespace|cluster|node|host|service|app|application|instance|service\.instance|log_?stream)([._]?(name|id|uid))?` +
	`|filename|log\.file\.(name|path)|programname|_hostname|_systemd_unit|syslog_identifier|_index)$`)

// handleContext returns the events of one source around an event.
func (q *API) handleContext(w http.ResponseWriter, r *http.Request, caller auth.Caller) error {
	start := time.Now()
	var body api.ContextRequest
	if err := httpapi.ReadJSON(r, &body); err != nil {
		return err
	}
	anchor := gjson.ParseBytes(body.Event.Fields).Map()
	if err := completeContextRequest(&body, anchor); err != nil {
		return err
	}
	query, err := newContextQuery(caller, body, anchor)
	if err != nil {
		return err
	}
	memory := q.replyBudget.newMemory(caller.Tenant, reencodedFactor)
	defer memory.release()
	events, response, err := q.listEvents(r.Context(), query, memory)
	if err != nil {
		return err
	}
	remainingCount := body.Occurrence
	index := slices.IndexFunc(events, func(event api.Event) bool {
		if event.Time.Equal(body.Event.Time) && hasFields(event, anchor) {
			remainingCount--
		}
		return remainingCount < 0
	})
	if index < 0 {
		return apierror.New(apierror.NotFound, "event_not_found", "no event at %s has the given fields", body.Event.Time.Format(time.RFC3339Nano))
	}
	slices.Reverse(events[:slices.IndexFunc(events, func(event api.Event) bool { return event.Time.Equal(body.Event.Time) })])
	first := max(index-body.Before, 0)
	return writeChargedJSON(w, api.ContextResponse{
		Events: events[first:min(index+1+body.After, len(events))], EventIndex: index - first, SourceFields: body.SourceFields, Stats: summarizeQueries(start, response),
	})
}

// completeContextRequest checks body, and sets its defaults.
func completeContextRequest(body *api.ContextRequest, anchor map[string]gjson.Result) (err error) {
	if body.Event.Time.IsZero() || body.Occurrence < 0 {
		return apierror.New(apierror.Invalid, codeInvalidQueryRequest, `expected an "event" with a "_time", and an "occurrence" that is not negative`)
	}
	if body.SourceFields == nil {
		body.SourceFields = []string{}
		for name := range anchor {
			if sourceFieldPattern.MatchString(name) {
				body.SourceFields = append(body.SourceFields, name)
			}
		}
		slices.Sort(body.SourceFields)
	}
	body.Start = cmp.Or(body.Start, new(body.Event.Time.Add(-defaultContextWindow)))
	body.End = cmp.Or(body.End, new(body.Event.Time.Add(defaultContextWindow)))
	if body.Before, err = resolveLimit(body.Before, defaultNeighborCount, maxNeighborCount); err == nil {
		body.After, err = resolveLimit(body.After, defaultNeighborCount, maxNeighborCount)
	}
	return err
}

// newContextQuery returns the earlier events, newest first, then all with the event's time, and then the later ones.
func newContextQuery(caller auth.Caller, body api.ContextRequest, anchor map[string]gjson.Result) (*filterQuery, error) {
	var source []byte
	for _, name := range body.SourceFields {
		switch field, content := quoteSQL(name, `"`), embedded.ConvertJSON(anchor[name]); content.Kind {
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
	return newFilterQuery(caller, "WITH source AS (SELECT * FROM", body.EventFilter, fmt.Sprintf(`%s)
		(SELECT * FROM source WHERE _time < %[2]s ORDER BY _time DESC LIMIT %[3]d)
		UNION ALL (SELECT * FROM source WHERE _time = %[2]s ORDER BY _time)
		UNION ALL (SELECT * FROM source WHERE _time > %[2]s ORDER BY _time LIMIT %[4]d)`,
		source, formatTimeLiteral(body.Event.Time), body.Before, body.After), body.ReadOptions)
}

// hasFields reports whether event has all of expected. An array counts as equal to any array, since a client may have re-encoded it.
func hasFields(event api.Event, expected map[string]gjson.Result) bool {
	equalCount := 0
	for name, member := range gjson.ParseBytes(event.Fields).ForEach {
		if other := expected[name.Str]; other.IsArray() && member.IsArray() || value.Compare(embedded.ConvertJSON(other), embedded.ConvertJSON(member)) == 0 {
			equalCount++
		}
	}
	return equalCount == len(expected)
}
