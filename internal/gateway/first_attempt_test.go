package gateway

import (
	"cmp"
	"fmt"
	"math"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

func TestRecordShowsTheAgeOfARecognizableRequest(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	key := c.createTenant("acme", nil)
	now := time.Now().UTC()
	yesterday, lastHour, tomorrow := now.Add(-24*time.Hour), now.Add(-time.Hour), now.Add(24*time.Hour)
	formatEvents := func(times ...time.Time) (body string) {
		for _, eventTime := range times {
			body += fmt.Sprintf("{\"time\":%q}\n", eventTime.Format(time.RFC3339Nano))
		}
		return body
	}
	const untimed, receipt = "{\"message\":\"text\"}\n", 0
	sendRequest := func(body string, headers ...string) batch.Header {
		known := map[batch.RequestID]bool{}
		for _, record := range c.listRecords() {
			known[record.RequestID] = true
		}
		reply := c.gateways[0].send(t, http.MethodPost, "/v1/ingest/logs", key, []byte(body), headers...)
		require.Equal(t, http.StatusOK, reply.status, reply.body)
		for _, record := range c.listRecords() {
			if !known[record.RequestID] {
				return record.Header
			}
		}
		panic("the request has no record")
	}
	for name, test := range map[string]struct {
		body, firstAttempt   string
		sentTime, anchorTime int64
	}{
		"untimed":                 {untimed, "", receipt, receipt},
		"untimed retry":           {untimed, lastHour.Format(time.RFC3339Nano), lastHour.UnixNano(), receipt},
		"header with a space":     {untimed, "2026-03-01 13:00:00+01:00", time.Date(2026, 3, 1, 12, 0, 0, 0, time.UTC).UnixNano(), receipt},
		"header of year 1":        {untimed, "0001-01-01T00:00:00Z", math.MinInt64, receipt},
		"header from the future":  {untimed, "9999-01-01T00:00:00Z", receipt, receipt},
		"late event":              {formatEvents(yesterday, lastHour), "", lastHour.UnixNano(), yesterday.UnixNano()},
		"event from the future":   {formatEvents(tomorrow, yesterday), "", yesterday.UnixNano(), tomorrow.UnixNano()},
		"timed and untimed":       {untimed + formatEvents(yesterday), "", yesterday.UnixNano(), yesterday.UnixNano()},
		"events older than retry": {formatEvents(yesterday), lastHour.Format(time.RFC3339), yesterday.UnixNano(), yesterday.UnixNano()},
	} {
		header := sendRequest(test.body, api.IdempotencyKeyHeader, name, api.FirstAttemptHeader, test.firstAttempt)
		expected := batch.RequestTimes{
			SentTime: cmp.Or(test.sentTime, header.ReceiptTime), AnchorTime: cmp.Or(test.anchorTime, header.ReceiptTime), IsTimed: test.anchorTime != receipt,
		}
		times, isIDStored := header.GetRequestTimes()
		require.True(t, isIDStored, name)
		require.Equal(t, expected, times, name)
	}

	_, isIDStored := new(sendRequest(untimed)).GetRequestTimes()
	require.True(t, isIDStored, "a partition without a quorum can keep a hedge past the window")

	reply := c.gateways[0].send(t, http.MethodPost, "/v1/ingest/logs", key, []byte(untimed), api.FirstAttemptHeader, "2026-03-01T12:00:00")
	require.Equal(t, http.StatusBadRequest, reply.status)
	require.Contains(t, reply.body, "with a zone")
}
