package adminapi

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/metadata/usage"
	"github.com/zorvane/zorvane/internal/tenant"
)

// formatUsage lists four hours, of which two are in each of January and February.
func formatUsage(t *testing.T, query string) string {
	options, err := parseUsageParameters(httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/?"+query, nil))
	require.NoError(t, err)
	series := usage.Series{Key: usage.Key{Tenant: tenant.Ref{ID: "acme", Incarnation: 7}, Table: "logs"}}
	for index, offset := range []int64{-25, -1, 0, 1} {
		series.Rows = append(series.Rows, usage.Row{
			Hour:   usage.GetHour(time.Date(2027, 2, 1, 0, 0, 0, 0, time.UTC)) + offset,
			Counts: usage.Counts{Events: 1 << index, IngestedBytes: 10, StoredBytes: int64(100 - index), Queries: 1, ReadBytes: 2, CPUMicroseconds: 1},
		})
	}
	reply := httptest.NewRecorder()
	output := newUsageWriter(reply, options)
	require.NoError(t, output.writeSeries(series))
	require.NoError(t, output.finishReply())
	return reply.Body.String()
}

func TestUsageIsSummedByStepWithinTheRange(t *testing.T) {
	const header = "tenant,incarnation,table,hour,events,ingested_bytes,stored_bytes,stored_byte_hours,queries,read_bytes,cpu_seconds\n"
	for query, expected := range map[string]string{
		"step=month":                 "acme,7,logs,2027-01-01T00:00:00Z,3,20,100,199,2,4,0.000002\nacme,7,logs,2027-02-01T00:00:00Z,12,20,98,195,2,4,0.000002\n",
		"step=day&end=2027-02":       "acme,7,logs,2027-01-30T00:00:00Z,1,10,100,100,1,2,0.000001\nacme,7,logs,2027-01-31T00:00:00Z,2,10,99,99,1,2,0.000001\n",
		"start=2027-02-01T01:59:00Z": "acme,7,logs,2027-02-01T01:00:00Z,8,10,97,97,1,2,0.000001\n",
		"step=month&start=2027-02-01T02:00:00+02:00&end=2027-02-01T01:00:00Z": "acme,7,logs,2027-02-01T00:00:00Z,4,10,98,98,1,2,0.000001\n",
		"start=2028-01-01": "",
	} {
		require.Equal(t, header+expected, formatUsage(t, "format=csv&"+query), query)
	}
	var history api.UsageHistory
	require.NoError(t, json.Unmarshal([]byte(formatUsage(t, "")), &history))
	require.Len(t, history.Rows, 4)
	require.Equal(t, api.UsageRow{
		Tenant: "acme", Incarnation: 7, Table: "logs", Hour: time.Date(2027, 1, 31, 23, 0, 0, 0, time.UTC),
		Events: 2, IngestedBytes: 10, StoredBytes: 99, StoredByteHours: 99, Queries: 1, ReadBytes: 2, CPUSeconds: 0.000001,
	}, history.Rows[1])
	require.JSONEq(t, `{"rows": []}`, formatUsage(t, "start=2028-01"))
}

func TestInvalidUsageParameterIsNamed(t *testing.T) {
	for query, expected := range map[string]string{
		"tenant=": `"tenant"`, "tenant=a&tenant=b": "one value", "start=yesterday": `"start"`, "step=week": `"step"`, "format=xlsx": `"format"`,
		"from=2027-01": `"from"`, "start=2027-02&end=2027-01": "after start",
	} {
		_, err := parseUsageParameters(httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/?"+query, nil))
		require.ErrorContains(t, err, expected, query)
	}
}
