package gateway

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/storage/batch"
)

// countDistinctEvents returns the number of a tenant's events that writers keep: one for each request ID and event key.
func (c *testCluster) countDistinctEvents(tenantID string) (eventCount int) {
	isClaimed := map[batch.RequestID]bool{}
	for _, record := range c.listRecords() {
		if record.Tenant.ID != tenantID || isClaimed[record.RequestID] {
			continue
		}
		isClaimed[record.RequestID] = true
		eventCount += record.RowCount
		for _, key := range record.AppendEventKeys(nil) {
			if isClaimed[key.Key] {
				eventCount--
			}
			isClaimed[key.Key] = true
		}
	}
	return eventCount
}

func (c *testCluster) postJSONBodies(path, key string, bodies ...string) {
	for _, body := range bodies {
		reply := c.gateways[0].send(c.t, http.MethodPost, path, key, []byte(body), "Content-Type", "application/json")
		require.Equal(c.t, 2, reply.status/100, reply.body)
	}
}

// formatLokiPush returns a request with one stream for each word of entries, which is a line of one letter and its millisecond.
func formatLokiPush(entries string) string {
	var streams []string
	for entry := range strings.FieldsSeq(entries) {
		streams = append(streams, fmt.Sprintf(`{"stream":{"%[1]s":"x"},"values":[["179938080000%[2]s000000","%[1]s"]]}`, entry[:1], entry[1:]))
	}
	return `{"streams":[` + strings.Join(streams, ",") + `]}`
}

func TestRegroupedLokiRetryIsStoredOnceAndRepeatsAreKept(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	for id, test := range map[string]struct {
		first, second string
		limits        map[string]any
		expectedCount int
	}{
		"extended":           {"a1 b2 c3", "a1 b2 c3 d4", nil, 4},
		"reordered":          {"a1 b2 c3", "d4 c3 a1 b2", nil, 4},
		"repeated-lines":     {"a1 a1 b2 c3", "a1 a1 b2 c3 c3 c3", nil, 6},
		"batch-boundary":     {"a1 a2 a3", "a3 a4 a5", nil, 6},
		"replicas":           {"a1 b2 c3 e5", "a1 b2 d3 e5", nil, 8},
		"other-early-line":   {"a1 x1 b2 c3", "a1 y1 b2 c3", nil, 8},
		"other-repeat-count": {"a1 b2 b2 c3", "a1 a1 b2 c3", nil, 8},
		"too-few-times":      {"a0 b1 c2", "a0 b1 c2 d2", nil, 7},
		"never-deduplicated": {"a1 b2 c3", "a1 b2 c3 d4", map[string]any{"deduplicate_keyless": "never"}, 7},
	} {
		c.postJSONBodies("/loki/api/v1/push", c.createTenant(id, test.limits), formatLokiPush(test.first), formatLokiPush(test.second))
		assert.Equal(t, test.expectedCount, c.countDistinctEvents(id), id)
	}
	key := c.createTenant("low-id-rate", map[string]any{"ingest_event_ids_per_second": 1})
	for range 20 { // Content keys cause no throttle.
		c.postJSONBodies("/loki/api/v1/push", key, formatLokiPush("a1 b2 c3"))
	}
}

func formatOTLPLogs(records ...string) string {
	return `{"resourceLogs":[{"scopeLogs":[{"logRecords":[` + strings.Join(records, ",") + `]}]}]}`
}

func formatFileRecord(id, line string) string {
	return fmt.Sprintf(`{"observedTimeUnixNano":"1799380805000000001","body":{"stringValue":%q},"attributes":[`+
		`{"key":"log.file.name","value":{"stringValue":"a.log"}},{"key":"log.record.uid","value":{"stringValue":%q}}]}`, line, id)
}

func TestRecordUIDsIdentifyEventsByDefault(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	record := formatFileRecord("1", "up")
	c.postJSONBodies("/v1/logs", c.createTenant("otlp", nil), formatOTLPLogs(record), formatOTLPLogs(formatFileRecord("2", "up"), record))
	assert.Equal(t, 2, c.countDistinctEvents("otlp"))

	aboutDocument := strings.Replace(record, "log.record.uid", "_id", 1)
	c.postJSONBodies("/v1/logs", c.createTenant("document", nil), formatOTLPLogs(aboutDocument), formatOTLPLogs(aboutDocument, record))
	assert.Equal(t, 3, c.countDistinctEvents("document"))
}

func TestEqualDocumentsOfTwoIndexesAreBothStored(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	const body = `{"index":{"_id":"1"}}` + "\n" + `{"@timestamp":"2027-01-08T04:00:00.5Z"}` + "\n"
	for id, limits := range map[string]map[string]any{"default": nil, "event-ids": {"event_id_field": "_id"}} {
		key := c.createTenant(id, limits)
		c.postJSONBodies("/elasticsearch/app/_bulk", key, body, body)
		c.postJSONBodies("/elasticsearch/audit/_bulk", key, body, body)
		assert.Equal(t, 2, c.countDistinctEvents(id), id)
	}
}

func TestInheritedTimeIsNoPartOfAnEventKey(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	header, frame := formatFileRecord("1", "2027-01-08T04:00:00Z ERROR failed"), formatFileRecord("2", "\tat a.B")
	cause := formatFileRecord("3", "Caused by: timeout")
	c.postJSONBodies("/v1/logs", c.createTenant("acme", map[string]any{"event_id_field": "log.record.uid"}),
		formatOTLPLogs(header, frame, cause), formatOTLPLogs(header), formatOTLPLogs(frame, cause))
	require.Equal(t, 3, c.countDistinctEvents("acme"))
}

func TestBooleanIsPartOfAContentKey(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	const record = `{"timeUnixNano":"1799380805000000000","attributes":[` +
		`{"key":"log.record.uid","value":{"stringValue":"1"}},{"key":"cached","value":{"boolValue":%t}}]}`
	hit, miss := formatOTLPLogs(fmt.Sprintf(record, true)), formatOTLPLogs(fmt.Sprintf(record, false))
	c.postJSONBodies("/v1/logs", c.createTenant("acme", nil), hit, miss, hit)
	require.Equal(t, 2, c.countDistinctEvents("acme"))
}

func TestEachVersionOfABulkDocumentIsStoredByDefault(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	for id, member := range map[string]string{"untimed": `"a":1`, "seconds": `"@timestamp":"2027-01-08T04:00:00Z"`, "created": `"created_at":"2027-01-08T04:00:00.5Z"`} {
		const item = `{"index":{"_id":"db-1"}}` + "\n" + `{%s,"state":%q}` + "\n"
		up, down := fmt.Sprintf(item, member, "up"), fmt.Sprintf(item, member, "down")
		c.postJSONBodies("/elasticsearch/health/_bulk", c.createTenant(id, nil), up, down, up)
		assert.Equal(t, 3, c.countDistinctEvents(id), id)
	}
}

func TestOTLPRecordWithoutAUIDOrATimeHasNoContentKey(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	const records = `{"timeUnixNano":"1799380805000000001"},{"timeUnixNano":"1799380805000000002"},{"timeUnixNano":"1799380805000000003"},` +
		`{"attributes":[{"key":"log.record.uid","value":{"stringValue":"1"}}]}`
	c.postJSONBodies("/v1/logs", c.createTenant("acme", nil), formatOTLPLogs(records), formatOTLPLogs(records, "{}"))
	require.Equal(t, 9, c.countDistinctEvents("acme"))
}

func TestRecurringIDWithAnotherOTLPTimeIsStored(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	records := []string{
		formatFileRecord("1", "no timestamp"), formatFileRecord("2", " INFO 2027-01-08T04:00:00Z padded"), formatFileRecord("3", "2027-01-08T04:00:00Z ERROR failed"),
		formatFileRecord("4", "\tat a.B"), formatFileRecord("5", `  {"time":"2027-01-08T04:00:02Z"}`),
	}
	first := formatOTLPLogs(records...)
	later := strings.NewReplacer("T04:00", "T04:01", "1799380805", "1799380865").Replace(first)
	for id, limits := range map[string]map[string]any{"default": nil, "event-ids": {"event_id_field": "log.record.uid"}} {
		key := c.createTenant(id, limits)
		c.postJSONBodies("/v1/logs", key, first, later)
		for _, record := range records {
			c.postJSONBodies("/v1/logs", key, formatOTLPLogs(record))
		}
		assert.Equal(t, 2*len(records), c.countDistinctEvents(id), id)
	}
}

func TestEqualKeylessRequestsWithWholeSecondTimesAreAllStored(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	const eventCount = 60
	var body strings.Builder
	for second := range eventCount {
		fmt.Fprintf(&body, `{"timestamp":"2027-01-08T04:00:%02dZ","message":"health check failed"}`, second)
	}
	c.postJSONBodies("/v1/ingest/logs", c.createTenant("acme", nil), body.String(), body.String())
	require.Equal(t, 2*eventCount, c.countDistinctEvents("acme"))
}

func TestEventsWithoutIDsKeepTheirContentKeysBesideEventIDs(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	for id, test := range map[string]struct {
		first, second, policy string
		expectedCount         int
	}{ // Only the line "i" has an event ID.
		"gains-id":           {"a1 b2 c3", "a1 b2 c3 i4", "auto", 4},
		"loses-id":           {"a1 b2 c3 i4", "a1 b2 c3", "auto", 4},
		"id-alone":           {"a1 b2 c3 i4", "i4", "auto", 4},
		"id-in-anchor":       {"a1 i2 c3", "a1 i2 c3 d4", "auto", 4},
		"repeated-lines":     {"a1 a1 b2 c3 i4", "a1 a1 b2 c3 c3 i4 i4", "auto", 6},
		"replicas":           {"i1 a3 b4 c5", "i2 a3 b4 c5", "auto", 8},
		"never-deduplicated": {"a1 b2 c3 i4", "a1 b2 c3 i4 d5", "never", 8},
	} {
		key := c.createTenant(id, map[string]any{"event_id_field": "i", "deduplicate_keyless": test.policy})
		c.postJSONBodies("/loki/api/v1/push", key, formatLokiPush(test.first), formatLokiPush(test.second))
		assert.Equal(t, test.expectedCount, c.countDistinctEvents(id), id)
	}

	const withID = `{"timeUnixNano":"1799380805000000002","attributes":[{"key":"i","value":{"stringValue":"1"}}]}`
	const withoutKey = `{"timeUnixNano":"1799380805000000003"}`
	withUID := formatFileRecord("1", "up")
	c.postJSONBodies("/v1/logs", c.createTenant("otlp", map[string]any{"event_id_field": "i"}),
		formatOTLPLogs(withUID), formatOTLPLogs(withID), formatOTLPLogs(withUID, withID, withoutKey), formatOTLPLogs(withoutKey, withID, withUID))
	assert.Equal(t, 4, c.countDistinctEvents("otlp"))
}
