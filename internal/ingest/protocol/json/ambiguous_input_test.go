package json_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/protocol/eventtime"
	"github.com/zorvane/zorvane/internal/ingest/protocol/json"
	"github.com/zorvane/zorvane/internal/ingest/protocol/protocoltest"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

func TestZonesOfTextLines(t *testing.T) {
	for _, line := range []string{
		"2027-01-09 02:39:19.000 +10 [71] LOG: up", "2027-01-09 03:39:19 +11 INFO up", "2027-01-09 00:39:19 GMT+8 INFO up", "2027-01-08 11:39:19 UTC-5: up",
		"2027-01-08 22:09:19 UTC+5:30 up", "2027-01-09 00:39:19 GMT +08:00 up", "2027-01-09 00:39:19 GMT+0800 up", "2027-01-09 00:39:19 WITA up",
		"2027-01-08 18:39:19 CAT up", "2027-01-08 13:09:19 NST up", "2027-01-08 23:39:19 ICT up",
		"2027-01-08 16:39:19 +10 points", "2027-01-08 16:39:19 UTC -5 degrees",
	} {
		checkTimes(t, eventtime.Settings{}, line, exampleTime)
	}
}

func TestDurationInNanosecondsStaysAField(t *testing.T) {
	checkEvent(t, `{"time":1200000000}`, receiptNanos, fields{"time": int64(1200000000)})
	checkTimes(t, eventtime.Settings{FieldName: "time"}, `{"time":1200000000}`, "2008-01-10T21:20:00Z")
	checkTimes(t, eventtime.Settings{}, `{"timestamp":1200000000}{"time":1700000000}`, "2008-01-10T21:20:00Z", "2023-11-14T22:13:20Z")
}

func TestOldCreationTimeBesideAMessageDatesNothing(t *testing.T) {
	const member = `"created_at":"2019-01-01T00:00:00Z"`
	checkTimes(t, eventtime.Settings{}, `{`+member+`,"message":"login"}{"message":"login",`+member+`}{`+member+`}`, untimed, untimed, "2019-01-01T00:00:00Z")
}

func TestRepeatedTimeFieldDatesItsEventIfTheValuesAgree(t *testing.T) {
	checkEvent(t, `{"time":1799426359000,"time":"`+exampleTime+`"}`, exampleNanos, fields{"time": batch.Array(`[1799426359000,"` + exampleTime + `"]`)})
	checkTimes(t, eventtime.Settings{}, `{"time":1799426000,"time":"`+exampleTime+`"}`, untimed)
}

func TestEachRowOfATableIsOneEvent(t *testing.T) {
	for body, expected := range map[string][]any{
		"level\tnote\nwarn\t\"GET /cut\nerror\tdisk full\ninfo\tdrive 3.5\"\n": {`"GET /cut`, "disk full", `drive 3.5"`},
		"level\tnote\nwarn\t\"two\nlines\"\ninfo\tup\n":                        {"two\nlines", "up"},
		"level\tnote\thost\nwarn\t\"two\nlines\"\ta\n":                         {"two\nlines"},
		"note\ntimeout; retrying\nrefused; retrying\nreset; giving up\n":       {"timeout; retrying", "refused; retrying", "reset; giving up"},
		"sep=,\nnote\na;b\nc;d\n":                                              {"a;b", "c;d"},
		"Report\nnote;count\nweb;1\n":                                          {nil, "web"},
		"note,2026,2027\nweb,up,down\ndb,up,up\n":                              {"web", "db"},
		"time,note,200,404\n" + exampleTime + ",web,5,1\n":                     {"web"},
	} {
		var actual []any
		for _, event := range decodeTable(t, body) {
			actual = append(actual, event.Fields["note"])
		}
		assert.Equal(t, expected, actual, body)
	}
}

func TestAmbiguousHeaderIsRefused(t *testing.T) {
	for body, expected := range map[string]string{
		"tags\na;b\nc;d\n":         "line 1 may be a title or the name of the only column",
		"route,200,404\nweb,5,1\n": `line 1 has "200", which is a number`,
	} {
		_, err := protocoltest.Decode(t, json.DecodeCSV, []byte(body))
		require.ErrorContains(t, err, expected, body)
	}
}
