package gateway

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
)

const testTraceID, testSpanID = "6c1d2e3f4a5b6c7d8e9f0a1b2c3d4e5f", "1111111111111111"

// formatSpan returns an element of resourceSpans. replacements alternates a part of the default span and what replaces it.
func formatSpan(replacements ...string) string {
	return strings.NewReplacer(replacements...).Replace(`{"resource":{"attributes":[{"key":"service.name","value":{"stringValue":"web"}}]},"scopeSpans":[{"spans":[` +
		`{"traceId":"` + testTraceID + `","spanId":"` + testSpanID + `","kind":2,"name":"GET","startTimeUnixNano":"1799380805000000000"}]}]}`)
}

func formatOTLPSpans(spans ...string) string {
	return `{"resourceSpans":[` + strings.Join(spans, ",") + `]}`
}

func TestSpanIsIdentifiedByItsIDsTimesKindAndService(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	unrelated := formatSpan(testSpanID, "9999999999999999")
	formatEndedSpan := func(endNanos string) string { return formatSpan(`"kind"`, `"endTimeUnixNano":"`+endNanos+`","kind"`) }
	for id, test := range map[string]struct {
		first, second string
		expectedCount int
	}{
		"equal-end":       {formatEndedSpan("1799380806000000000"), formatEndedSpan("1799380806000000000"), 1},
		"other-end":       {formatEndedSpan("1799380806000000000"), formatEndedSpan("1799380806000000001"), 2},
		"open-then-ended": {formatSpan(), formatEndedSpan("1799380806000000000"), 2},
		"equal":           {formatSpan(), formatSpan(), 1},
		"renamed":         {formatSpan(), formatSpan("GET", "GET /cart"), 1},
		"upper-case":      {formatSpan(), formatSpan(testTraceID, strings.ToUpper(testTraceID)), 1},
		"other-trace":     {formatSpan(), formatSpan("6c1d", "7c1d"), 2},
		"other-span":      {formatSpan(), formatSpan(testSpanID, "2222222222222222"), 2},
		"other-start":     {formatSpan(), formatSpan("5000000000", "5000000001"), 2},
		"other-kind":      {formatSpan(), formatSpan(`"kind":2`, `"kind":3`), 2},
		"other-service":   {formatSpan(), formatSpan("web", "cart"), 2},
		"zero-span-id":    {formatSpan(testSpanID, "0000000000000000"), formatSpan(testSpanID, "0000000000000000"), 2},
		"no-trace-id":     {formatSpan(testTraceID, ""), formatSpan(testTraceID, ""), 2},
		"no-start":        {formatSpan("1799380805000000000", "0"), formatSpan("1799380805000000000", "0"), 2},
	} {
		c.postJSONBodies("/v1/traces", c.createTenant(id, nil), formatOTLPSpans(test.first), formatOTLPSpans(unrelated, test.second))
		assert.Equal(t, test.expectedCount+1, c.countDistinctEvents(id), id)
	}
}

func TestCreatedDocumentIsIdentifiedByItsIndexAndID(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	formatItem := func(action, document string) string { return action + "\n" + document + "\n" }
	const create, timed = `{"create":{"_id":"a"}}`, `{"@timestamp":"2027-01-08T04:00:00Z"}`
	unrelated := formatItem(`{"index":{}}`, "[]") + formatItem(`{"index":{}}`, `{"a":1}`) // The first item fails.
	for id, test := range map[string]struct {
		first, second string
		limits        map[string]any
		expectedCount int
	}{
		"timed":          {formatItem(create, timed), formatItem(create, timed), nil, 1},
		"untimed":        {formatItem(create, `{"a":1}`), formatItem(create, `{"a":1}`), nil, 1},
		"changed":        {formatItem(create, `{"a":1}`), formatItem(create, timed), nil, 1},
		"beside-ids":     {formatItem(create, timed), formatItem(create, timed), map[string]any{"event_id_field": "a"}, 1},
		"other-index":    {formatItem(create, timed), formatItem(`{"create":{"_index":"audit","_id":"a"}}`, timed), nil, 2},
		"other-id":       {formatItem(create, timed), formatItem(`{"create":{"_id":"b"}}`, timed), nil, 2},
		"integer-id":     {formatItem(`{"create":{"_id":7}}`, timed), formatItem(`{"create":{"_id":7}}`, timed), nil, 1},
		"decimal-ids":    {formatItem(`{"create":{"_id":1.1}}`, timed), formatItem(`{"create":{"_id":1.10}}`, timed), nil, 2},
		"indexed":        {formatItem(create, timed), formatItem(`{"index":{"_id":"a"}}`, timed), nil, 2},
		"empty-id":       {formatItem(`{"create":{"_id":""}}`, timed), formatItem(`{"create":{"_id":""}}`, timed), nil, 2},
		"id-in-document": {formatItem(`{"create":{}}`, `{"_id":"a"}`), formatItem(`{"create":{}}`, `{"_id":"a"}`), nil, 2},
		"never":          {formatItem(create, timed), formatItem(create, timed), map[string]any{"deduplicate_keyless": "never"}, 2},
	} {
		c.postJSONBodies("/elasticsearch/app/_bulk", c.createTenant(id, test.limits), test.first, unrelated+test.second)
		assert.Equal(t, test.expectedCount+1, c.countDistinctEvents(id), id)
	}
}

func TestEmptyValueIsNoEventID(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	expectedCounts := map[string]int{`0`: 1, `"a"`: 1, `[0]`: 1, `[null,"a"]`: 1, `[{"a":1}]`: 1}
	for _, value := range []string{`null`, `""`, `" "`, `false`, `{}`, `[]`, `[ ]`, `[null]`, `[""]`, `[[]]`, `[{}]`, `[{"a":null},true]`} {
		expectedCounts[value] = 2
	}
	for value, expectedCount := range expectedCounts {
		id := fmt.Sprintf("tenant-%x", value)
		c.postJSONBodies("/v1/ingest/logs", c.createTenant(id, map[string]any{"event_id_field": "id"}), `{"id":`+value+`,"n":1}`, `{"id":`+value+`,"n":2}`)
		assert.Equal(t, expectedCount, c.countDistinctEvents(id), value)
	}
}

func TestReplyAndUsageSayWhichRetriesAreStoredOnce(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	key := c.createTenant("acme", map[string]any{"event_id_field": "id"})
	const wholeSecond, fraction = `{"@timestamp":"2027-01-08T04:00:00Z"}`, `{"@timestamp":"2027-01-08T04:00:00.5Z"}`
	var expectedCounts api.DeduplicationCounts
	for _, test := range []struct {
		path, body string
		expected   api.Deduplication
	}{
		{"/v1/ingest/logs", wholeSecond, api.DeduplicationNone},
		{"/v1/ingest/logs", fraction, api.DeduplicationRequest},
		{"/v1/ingest/logs", `{"id":1}`, api.DeduplicationEvents},
		{"/v1/ingest/logs", `{"id":2}` + wholeSecond, api.DeduplicationNone},
		{"/loki/api/v1/push", formatLokiPush("a0 b0 c0"), api.DeduplicationNone},
		{"/loki/api/v1/push", formatLokiPush("a1 b2"), api.DeduplicationRequest},
		{"/loki/api/v1/push", formatLokiPush("a1 b2 c3"), api.DeduplicationRequest}, // Its content keys include the three earliest lines.
		{"/loki/api/v1/push", `{"streams":[{"stream":{"a":"x"},"values":[["1799380800000000000","a",{"log.record.uid":"1"}]]}]}`, api.DeduplicationEvents},
		{"/v1/logs", formatOTLPLogs(`{"timeUnixNano":"1799380805000000000"}`), api.DeduplicationNone},
		{"/v1/logs", formatOTLPLogs(`{"timeUnixNano":"1799380805000000001"}`), api.DeduplicationRequest},
		{"/v1/traces", formatOTLPSpans(formatSpan()), api.DeduplicationEvents},
		{"/elasticsearch/_bulk", `{"index":{}}` + "\n" + wholeSecond, api.DeduplicationNone},
		{"/elasticsearch/_bulk", `{"create":{"_id":"a"}}` + "\n" + wholeSecond, api.DeduplicationEvents},
	} {
		reply := c.gateways[0].send(t, http.MethodPost, test.path, key, []byte(test.body), "Content-Type", jsonMediaType)
		require.Equal(t, 2, reply.status/100, reply.body)
		assert.EqualValues(t, test.expected, reply.header.Get(api.DeduplicationHeader), "%s %s", test.path, test.body)
		assert.Empty(t, reply.header.Get(api.OmittedEventKeysHeader))
		expectedCounts.CountRequest(test.expected)
	}
	require.Equal(t, api.DeduplicationCounts{None: 5, Request: 4, Events: 4}, expectedCounts)
	require.Equal(t, expectedCounts, c.getCompleteUsage(0, key).Usage.Deduplication)
}

func TestSpansAboveTheRateOfEventKeysAreAcceptedAndReported(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	key := c.createTenant("acme", map[string]any{"ingest_event_ids_per_second": 1})
	spans := make([]string, 1000)
	for index := range spans {
		spans[index] = formatSpan(testSpanID, fmt.Sprintf("%016x", index+1))
	}
	var last reply
	for range 2 {
		last = c.gateways[0].send(t, http.MethodPost, "/v1/traces", key, []byte(formatOTLPSpans(spans...)), "Content-Type", jsonMediaType)
		require.Equal(t, http.StatusOK, last.status, last.body)
	}
	require.EqualValues(t, api.DeduplicationRequest, last.header.Get(api.DeduplicationHeader))
	require.Equal(t, "1000", last.header.Get(api.OmittedEventKeysHeader))
	require.EqualValues(t, 1000, c.getCompleteUsage(0, key).Usage.OmittedEventKeys)
}
