package json_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/protocol/eventtime"
)

func assertUnreviewedTimes(t *testing.T, settings eventtime.Settings, body string, isGuessed bool) {
	t.Helper()
	expected, _ := readTimes(t, protocol.Options{TimeSettings: settings, SkipsTimeReview: true}, body)
	times, _ := readTimes(t, protocol.Options{TimeSettings: settings}, body)
	for index := range expected {
		if isGuessed && (index > 0 || len(expected) == 1) {
			expected[index] += guessed
		}
	}
	assert.Equal(t, expected, times, body)
}

func TestWeakEvidenceOnlyMakesATimeAGuess(t *testing.T) {
	t.Parallel()
	for _, body := range []string{
		"<189>2019: Dec 10 09:15:20.123: %SYS-5-CONFIG_I: up", "2019:Dec 10 09:15:20 web up", "Dec 10 09:15:20 2019 rows imported",
		"ERROR 2026-12-10 09:15:20 failed\njava.lang.IllegalStateException: token issued 2026-12-09 14:15:20 is stale\n\tat a.B.run(B.java:1)",
		"INFO 2026-12-10 09:15:20 open orders:\norder 17 placed 2026-12-09 14:15:20 unpaid\nend of list",
		"INFO 2026-12-10 09:15:20 open orders:\norder 17 placed 2026-12-10 14:15:20 unpaid",
		"host1 app.web 2026-12-10 09:15:20 orders:\norder placed 2026-12-09 14:15:20 unpaid",
		"2026-12-10 09:15:20 ERROR import failed\nERROR: duplicate key 2026-12-10 13:00:00 exists",
		"2026-12-10 09:15:20 ERROR import failed\nERROR: key 2026-03-09 13:00:00 exists",
		`{"timestamp":"Dec 10 09:15:20","msg":"car sold","year":2019}`, `{"year":2030,"timestamp":"Dec 10 09:15:20"}`,
		`{"received_at":"2026-12-11T00:00:01Z","month":"Dec","day":10,"time":"09:15:20"}`, `{"date":"2028-06-01 00:00:00","hour":19}`,
		`{"timestamp":"2026-12-10 09:15:20","request_timestamp":"2026-12-10T08:45:20Z"}`, `{"timestamp":"2026-12-10 09:15:20","request_timestamp":"2026-12-10T08:15:00Z"}`,
		`{"date":"01/02/2026","time":"09:15:20","received_at":"2026-12-10T00:00:01Z"}`, `{"year":2027,"timestamp":"Dec 10 09:15:20"}`,
		`{"timestamp":"2026-12-10 09:15:20","tx":4,"ty":7,"tz":-12}`, `{"timestamp":"2026-12-10 09:15:20","msg":"shifted","offset":"+01:00"}`,
		`{"timestamp":"2026-12-10 09:15:20","msg":"profile saved","timezone":"Asia/Tokyo"}`,
		`{"timestamp":"Dec 10 09:15:20","make":"Ford","year":2019}`, `{"year":2005,"time":"Nov  9 12:01:01"}`, "csv:Year,Model,Timestamp\n2019,Focus,Dec 10 09:15:20",
		`{"timestamp":"2026-12-10 09:15:20","request_timestamp":"2026-12-10T08:15:20Z"}`, `{"time":"2026-12-10 09:15:20","messageTimestamp":1796890520}`,
	} {
		assertUnreviewedTimes(t, eventtime.Settings{}, body, true)
	}
	settings, err := eventtime.ParseSettings("", "UTC", "")
	require.NoError(t, err)
	assertUnreviewedTimes(t, settings, `{"timestamp":"2026-12-10 09:15:20","message_timestamp":"2026-12-10T08:15:20Z"}`, true)
}

func TestOtherValuesDoNotChangeATime(t *testing.T) {
	t.Parallel()
	for _, body := range []string{
		"I1210 09:15:20.123456    2019 kubelet.go:12] up", "12-10 09:15:20.123  2019  2019 I Tag: up",
		"INFO restoring snapshot 2026-11-03T02:00:00Z from s3\nINFO done", "WARN stale heartbeat 2026-12-01 10:00:00 from a\nWARN stale heartbeat 2026-12-01 10:00:00 from b",
		`time="2026-12-10 09:15:20" a="" msg="cannot parse \"x\" timezone=+09:00 in query"`, `msg="GET tz=-08:00 done" time="2026-12-10 09:15:20"`,
		"2026-12-10 09:15:20 [+00:05] step done", `{"timestamp":"2026-12-10 09:15:20","offset":"+00:30"}`,
		`{"year":2027,"month":6,"day":1,"hour":19}`, `{"date":"2028-06-01","hour":19}`, `{"day":1,"hour":4,"minute":0,"month":3,"msg":"schedule saved"}`,
		`{"msg":"reminder sent","day":"2026-06-01","time":"19:00:00"}`,
		`{"order_time":"2026-12-10T18:41:36Z","year":2026,"month":12,"day":10,"hour":18}`, `{"received_at":"2026-12-10T18:41:36.123Z","dt":"2026-12-10","hour":18}`,
	} {
		assertUnreviewedTimes(t, eventtime.Settings{}, body, false)
	}
}

func TestStrongEvidenceDatesAnEvent(t *testing.T) {
	t.Parallel()
	for body, expected := range map[string][]string{
		"INFO root 2026-12-08 07:00:00,1 up\n\tat a.B\nERROR root 2026-12-10 09:15:20,1 lost": {"2026-12-08 07:00:00" + guessed, "2026-12-08 07:00:00" + guessed, morning},
		"INFO - root - MainThread - 2026-12-10 09:15:20 - up":                                 {morning + guessed},
		"2026-12-10 09:15:20 up\nERROR root 2026-12-10 17:15:20 lost":                         {morning, evening},
		"INFO a.b 2026-12-10 17:15:20 up\nERROR root 2026-12-10 09:15:20 restarted":           {evening, morning},
		"INFO restoring 2026-12-10 09:15:20 from s3\nINFO done\nERROR disk full":              {morning + guessed, untimed, untimed},
		"csv:month,day,time,message\nDec,10,09:15:20,up":                                      {morning},
		`{"day":10,"message":"up","month":12,"time":"09:15:20","year":2026}`:                  {morning},
		"csv:Year,Date,Time\n2005,Nov 9,12:01:01":                                             {"2005-11-09 12:01:01"},
		`{"timestamp":"2026-12-10 09:15:20","event_time_unix_ms":1796922920000}`:              {evening},
		`time="2026-12-10 09:15:20" a="" msg="up" tz="-08:00"`:                                {evening},
		`{"time":"2026-12-10 09:15:20","msg":"up","tz":"-08"}`:                                {evening},
	} {
		times, _ := readTimes(t, protocol.Options{}, body)
		assert.Equal(t, expected, times, body)
	}
}
