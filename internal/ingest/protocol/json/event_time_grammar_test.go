package json_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/protocol/eventtime"
	"github.com/zorvane/zorvane/internal/ingest/protocol/json"
	"github.com/zorvane/zorvane/internal/ingest/protocol/protocoltest"
)

func TestEachDateCombinesWithEachTimeOfDay(t *testing.T) {
	instant := time.Date(2026, time.November, 29, 16, 39, 19, 0, time.UTC)
	for _, date := range []string{
		"2006-01-02", "2006/1/2", "2006.01.02", "2006:01:02", "2006_01_02", "20060102", "2006 Jan 2", "2006年1月2日", "2006. 1. 2.", "02.01.06", "02-01-2006",
		"01-02-2006", "1/2/06", "02/01/06", "02-Jan-06", "2 January 2006", "Jan/02/2006", "Monday, January 2th, 2006", "Mon 02 Jan 2006", "Mon 01/02/2006",
	} {
		for _, separator := range []string{" ", "T", "-", "_", ":", ", ", " - ", " at ", "] ["} {
			for _, timeOfDay := range []string{"15:04:05", "15:04:05,000", "3:04:05 PM", "15.04.05", "15-04-05", "15:04:05 -0700", "15時04分05秒"} {
				timestamp := instant.Format(date) + separator + instant.Format(timeOfDay)
				checkTimes(t, eventtime.Settings{}, "["+timestamp+"] started", instant.Format(time.RFC3339))
				checkTimes(t, eventtime.Settings{}, `{"time":"`+timestamp+`"}`, instant.Format(time.RFC3339))
			}
		}
	}
}

func TestTimestampIsFoundBesideOtherHeaderColumns(t *testing.T) {
	for _, line := range []string{
		"000045: *Jan  8 16:39:19: %SYS-5-CONFIG_I", "12 Jan  8 16:39:19 host up", "4711 Jan  8 16:39:19 host up", "12: Jan  8 16:39:19 host up",
		"1,2027/01/08 16:39:19,007200001056,THREAT", "2027-01-08 16:39:19,10.0.0.7,GET", "billing 2027-01-08T16:39:19Z started",
		"logs/api.log:2027-01-08 16:39:19 started", "=CRASH REPORT==== 8-Jan-2027::16:39:19 ===", "Start-Date: 2027-01-08  16:39:19", "[1799426359] SERVICE ALERT", "1799426359000 INFO up",
		"20270108163919|up", "W270108 16:39:19.000000 7 store.go:1", "[7:9:0108/163919.000:INFO:a.cc(1)]", "2027-01-08-11.39.19.000000-300 E1",
		`date=2027-01-08 time=08:39:19 tz="-0800"`, "2027-01-08 오후 4:39:19 up", "janv. 08, 2027 4:39:19 PM a.B run",
		`{"msg":"` + strings.Repeat("long ", 99) + `","time":"2027-01-08T16:39:19Z"}`, "cart app 2027-01-08 16:39:19 WARN up", "[08/janv./2027:16:39:19 +0000] up",
		"\x1b[32mJan  8 \x1b[33m16:39:19\x1b[0m up", "@400000006b41114100000000 up", "270108 163919 35 INFO up", "Worker::INFO::2027-01-08 16:39:19::up",
		`{"t":{"$date":"2027-01-08T16:39:19.000+00:00"}}`,
		"CEF:0|a|b|1|2|blocked|5|rt=Jan 08 2027 16:39:19 src=10.0.0.1", "2 111122223333 eni-1 10.0.0.1 10.0.0.2 1 2 6 3 4 1799426359 1799426400 REJECT OK",
	} {
		require.Equal(t, exampleNanos, protocoltest.MustDecode(t, json.DecodeText, []byte(line)).Events[0].Time, line)
	}
	for _, line := range []string{
		"expires 2030-01-01T00:00:00Z for cart", "Expected: 2020-01-01 00:00:00 but was null", "since 2020-01-01 00:00:00", "last_login=2020-01-01T00:00:00Z ok",
		"[1034567890] request", "20270108163919 shipped", "aa:01:02:03:04:05 joined", "00:01:02:03:04:05 joined", "10-11-12-13-14-15 joined",
		"2027-01-08 10.20.30.40 joined", "1.2.3 10:20:30 elapsed", "12345678-101112 shipped", "21/01/22 16:39:19 up",
	} {
		checkTimes(t, eventtime.Settings{}, line, untimed)
	}
}

func TestTimeFieldIsInferredFromTheWordsOfItsName(t *testing.T) {
	const value, earlier = `"` + exampleTime + `"`, `"2026-01-01T00:00:00Z"`
	for _, name := range []string{"logDate", "event.occurred_at", "metadata.eventCreationTime", "Time [UTC]", "inserted_at", "Zeitpunkt", "received_at", "query_timestamp", "Order Date"} {
		checkEvent(t, `{"`+name+`":`+value+`}`, exampleNanos, fields{name: exampleTime})
	}
	for _, body := range []string{
		`{"received_at":` + earlier + `,"created_at":` + earlier + `,"event_date":` + value + `}`, `{"event_date":` + earlier + `,"asctime":` + value + `}`,
		`{"created_at":` + value + `,"message":"up"}`, `{"log_date":"08.01.2027","log_time":"16:39:19"}`, `{"created":1799426359}`,
		`{"order_date":` + earlier + `,"received_at":` + value + `}`,
		`{"request_time":1799426359000}`, `{"data":{"date":"2027-01-08 17:39:19 (CET)"}}`, `{"timestamp":[2027,1,8,16,39,19]}`,
	} {
		checkTimes(t, eventtime.Settings{}, body, exampleTime)
	}
	for _, body := range []string{
		`{"expires_at":` + value + `}`, `{"user":{"created_at":` + value + `}}`, `{"msg":"loaded","created_at":` + value + `}`, `{"request_time":1700000000}`,
		`{"order":{"created_at":` + value + `}}`, `{"msg":"shipped","order_date":` + value + `}`, `{"query_time":1700000000}`,
		`{"event":"shipped","order_date":` + value + `}`,
		`{"sent_at":"2030-01-01T00:00:00Z"}`, `{"date_id":1799426359}`, `{"timestamp":"01/02/2026 10:00:00","received_at":` + value + `}`,
	} {
		checkTimes(t, eventtime.Settings{}, body, untimed)
	}
}

// Two events about one record have the same creation time, so equal bodies need not be retries.
func TestInferredCreationTimeDoesNotIdentifyARequest(t *testing.T) {
	require.False(t, protocoltest.MustDecode(t, json.Decode, []byte(`{"created_at":"2027-01-08T16:39:19.25Z"}`)).SelfIdentifying)
	require.True(t, protocoltest.MustDecode(t, json.Decode, []byte(`{"emitted_at":"2027-01-08T16:39:19.25Z"}`)).SelfIdentifying)
}
