package gateway

import (
	"maps"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/storage/batch"
)

func TestIngestAppliesCharsetAndTimeParameters(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	key := c.createTenant("acme", nil)
	post := func(path, contentType, body string) reply {
		return c.gateways[0].send(t, http.MethodPost, path, key, []byte(body), "Content-Type", contentType)
	}
	var expected, actual []batch.Event
	check := func(path, contentType, body string, fields map[string]any) {
		t.Helper()
		response := post(path, contentType, body)
		require.Less(t, response.status, 300, response.body)
		require.NotContains(t, response.body, "untimed")
		expected = append(expected, batch.Event{Time: time.Date(2020, 2, 1, 4, 0, 0, 0, time.UTC).UnixNano(), Fields: fields})
	}
	const path = "/v1/ingest/logs"
	check(path, "application/json; charset=windows-1252", "{\"ts\":1580529600,\"a\":\"caf\xe9 \x80\"}", map[string]any{"a": "café €"})
	check(path, `text/csv; Charset="Shift_JIS"`, "ts;a\r\n1580529600;\x95\x5c\r\n", map[string]any{"a": "表"})
	check("/loki/api/v1/push", "application/json;charset=ISO-8859-1", "{\"streams\":[{\"values\":[[\"1580529600000000000\",\"\xe9\"]]}]}", map[string]any{"message": "é"})
	check(path+"?time_zone=Asia/Tokyo", "text/plain", "2020/02/01 13:00:00 up", map[string]any{"message": "2020/02/01 13:00:00 up"})
	check(path+"?time_field=a.b&time_zone=+01:00&date_order=dmy", "", `{"ts":1700000000,"a":{"b":"01/02/2020 05:00"}}`,
		map[string]any{"ts": int64(1700000000), "a.b": "01/02/2020 05:00"})
	for _, record := range c.listRecords() {
		actual = append(actual, record.Batch.Events()...)
	}
	require.ElementsMatch(t, expected, actual)

	require.Contains(t, post(path+"?time_field=misspelled", "", `{"ts":1700000000}`).body, `"untimed":1`)
	post(path+"?time_zone=Mars/Olympus", "", "{}").requireError(t, 400, "the time zone is")
	post(path+"?date_order=ydm", "", "{}").requireError(t, 400, "the date order is")
	for _, charset := range []string{"klingon", "iso-2022-kr"} {
		post(path, "text/plain; charset="+charset, "a").requireError(t, 415, "the charset is")
	}
}

func TestResendWithOtherTimeParametersIsANewRequest(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	key := c.createTenant("acme", nil)
	requestIDs := map[batch.RequestID]bool{}
	const event = `{"ts":"2020-02-01 13:00:00.123"}` + "\n"
	for path, body := range map[string]string{"/v1/ingest/logs": event, "/elasticsearch/app/_bulk": `{"create":{}}` + "\n" + event} {
		for _, equivalentQueries := range [][]string{
			{"", "?other=1", "?time_zone=UTC&time_field="},
			{"?time_zone=Asia/Tokyo", "?date_order=&time_zone=Asia%2FTokyo"},
			{"?time_field=ts", "?time_field=ts&time_zone=UTC"},
			{"?date_order=dmy"},
		} {
			expectedCount := len(requestIDs) + 1
			for _, query := range equivalentQueries {
				require.Equal(t, http.StatusOK, c.gateways[0].send(t, http.MethodPost, path+query, key, []byte(body)).status)
			}
			for _, record := range c.listRecords() {
				requestIDs[record.RequestID] = true
			}
			require.Len(t, requestIDs, expectedCount, "%s %q", path, equivalentQueries)
		}
	}
}

// Earlier releases compute the ID without the Content-Type, and a client may retry across an upgrade.
func TestIDOfAKeyedRequestIgnoresTheContentType(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	key := c.createTenant("acme", nil)
	requestIDs := map[batch.RequestID]bool{}
	for body, contentTypes := range map[string][]string{
		"{\"a\":\"\xa4\"}": {"application/json", "text/plain", "application/json; charset=latin1"},
		"a,b\n1,2\n":       {"text/plain", "text/csv"},
	} {
		for _, contentType := range contentTypes {
			response := c.gateways[0].send(t, http.MethodPost, "/v1/ingest/logs", key, []byte(body), "Content-Type", contentType, "Idempotency-Key", "key")
			require.Equal(t, http.StatusOK, response.status, response.body)
		}
	}
	for _, record := range c.listRecords() {
		requestIDs[record.RequestID] = true
	}
	require.Len(t, requestIDs, 2)
}

func TestKeylessResendWithAnotherContentTypeIsANewRequestIfItsEventsDiffer(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	key := c.createTenant("acme", map[string]any{"deduplicate_keyless": "always"})
	const event = "{\"price\":\"\xa4 5\"}\n"
	charsets := [][]string{
		{"application/json", "application/json; charset=utf-8"},
		{"application/json; charset=iso-8859-1", "application/json; charset=latin1", "application/json; charset=windows-1252"},
		{"application/json; charset=iso-8859-15"},
	}
	requestIDs := map[batch.RequestID]bool{}
	for _, test := range []struct {
		path, body      string
		equivalentTypes [][]string
	}{
		{"/v1/ingest/logs", event, charsets},
		{"/elasticsearch/app/_bulk", `{"create":{}}` + "\n" + event, charsets},
		{"/loki/api/v1/push", "{\"streams\":[{\"values\":[[\"1\",\"\xa4\"]]}]}", charsets},
		{"/v1/logs", "{\"resourceLogs\":[{\"scopeLogs\":[{\"logRecords\":[{\"severityText\":\"\xa4\"}]}]}]}", charsets},
		{"/v1/ingest/logs", `{"a":1}`, [][]string{{"", "application/x-ndjson", "application/json; charset=latin1"}, {"text/plain", "Text/Plain; charset=latin1"}}},
		{"/v1/ingest/logs", `[ {"a":1}]`, [][]string{{"application/json"}, {"text/plain"}}},
		{"/v1/ingest/logs", "a,b\n1,2\n", [][]string{{"text/plain"}, {"text/csv", "application/csv"}}},
	} {
		for _, contentTypes := range test.equivalentTypes {
			expectedCount := len(requestIDs) + 1
			for _, contentType := range contentTypes {
				response := c.gateways[0].send(t, http.MethodPost, test.path, key, []byte(test.body), "Content-Type", contentType)
				require.Less(t, response.status, 300, response.body)
			}
			for _, record := range c.listRecords() {
				requestIDs[record.RequestID] = true
			}
			require.Len(t, requestIDs, expectedCount, "%s %q", test.path, contentTypes)
		}
	}
}

func TestDecimalSeparatorParameter(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	key := c.createTenant("acme", nil)
	postTable := func(query string) reply {
		return c.gateways[0].send(t, http.MethodPost, "/v1/ingest/logs"+query, key, []byte("ts;took\n1580529600;1.250\n"), "Content-Type", "text/csv", "Idempotency-Key", "k")
	}
	postTable("").requireError(t, 400, "decimal_separator")
	postTable("?decimal_separator=dot").requireError(t, 400, "expected a point or a comma")
	require.Equal(t, http.StatusOK, postTable("?decimal_separator=.").status)
	require.Equal(t, http.StatusOK, postTable("?decimal_separator=,").status)
	valuesByRequest := map[batch.RequestID]any{}
	for _, record := range c.listRecords() {
		valuesByRequest[record.RequestID] = record.Batch.Events()[0].Fields["took"]
	}
	require.ElementsMatch(t, []any{1.25, int64(1250)}, slices.Collect(maps.Values(valuesByRequest)))
}
