package json_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/protocol/eventtime"
	"github.com/zorvane/zorvane/internal/ingest/protocol/json"
)

// readTimes returns the time of each event as "2006-01-02 15:04:05", with " guessed" if it is, or as untimed. A body with a header is a CSV.
func readTimes(t *testing.T, options protocol.Options, body string) (times []string, isSelfIdentifying bool) {
	t.Helper()
	decode := selectDecoder(body)
	if table, isTable := strings.CutPrefix(body, "csv:"); isTable {
		decode, body = json.DecodeCSV, table
	}
	options.ReceiptTime = time.Unix(0, receiptNanos)
	result, err := decode([]byte(body), options)
	require.NoError(t, err, body)
	defer result.Release()
	for row, unixNanos := range result.Batch.Times {
		text := time.Unix(0, unixNanos).UTC().Format(time.DateTime)
		if result.UntimedRows.Contains(row) {
			text = untimed
		}
		if result.GuessedTimeRows.Contains(row) {
			text += " guessed"
		}
		times = append(times, text)
	}
	return times, result.SelfIdentifying
}

const (
	morning, evening = "2026-12-10 09:15:20", "2026-12-10 17:15:20"
	guessed          = " guessed"
)

// reviewedTimes has bodies by the time of their last event.
var reviewedTimes = map[string][]string{
	morning: {
		// A date and a time of day in several fields
		"csv:Date,Day,Time,Host\nDec,10,09:15:20,a", "csv:Month,Date,Time,Host\nDec,10,09:15:20,a", "csv:Time,Day,Month,Year\n09:15:20,10,December,2026",
		"csv:year,month,day,hour,minute,second\n2026,12,10,9,15,20", "csv:Date,Day,Time\n2026-12-10,Thu,09:15:20", "csv:day,time\n2026-12-10,09:15:20",
		"csv:Date,Time\n2026-12-10 00:00:00,09:15:20", "csv:Time,Host,Date\n9:15:20 AM,a,12/10/2026 12:00:00 AM\n9:15:20 AM,a,10.12.2026 00:00",
		"csv:Date,Time\n2026-12-10,1899-12-30 09:15:20", "csv:Uhrzeit,Wert,Datum\n09:15:20,1,10.12.2026", "csv:Date,Time of Day\n2026-12-10,09:15:20",
		`{"date":"2026-12-10T00:00:00.000Z","time":"09:15:20"}`, `{"date":"2026-12-10T00:00:00Z","time":"1970-01-01T09:15:20Z"}`,
		`{"date":1796860800000,"time":"09:15:20"}`, `{"event_date":"2026-12-10 00:00:00","event_time":"09:15:20"}`, `{"log_date":"Dec","day":10,"log_time":"09:15:20"}`,
		`{"order_date":"2026-12-10 00:00:00","id":1,"order_time":"09:15:20"}`, `{"date":"2026-12-10 00:00:00","event_time":"2026-12-10 09:15:20"}`,
		`{"timestamp":"2026-12-10 09:15:20","date":"2026-12-10 00:00:00"}`,
		// Zones that change nothing
		`{"ts":"2026-12-10T09:15:20Z","tz":"-0800"}`, `{"ts":1796894120,"timezone":"Asia/Tokyo"}`, `{"ts":"2026-12-10 09:15:20","zone":"us-east-1a","offset":120}`,
		`{"ts":"2026-12-10 09:15:20","tz":"UTC"}`, `{"timestamp_utc":"2026-12-10 09:15:20","timezone":"Asia/Tokyo"}`,
		`{"ts":"2026-12-10 09:15:20","tz":"Asia/Tokyo","eventTime":"2026-12-10T09:15:20Z"}`, `{"ts":"2026-12-10T09:15:20Z","time_local":"2026-12-10 18:15:20"}`,
		"2026-12-10 09:15:20 INFO set timezone=Asia/Tokyo", "2026-12-10 09:15:20 [-1] GET /", "2026-12-10 09:15:20 POST /cart", "2026-12-10 09:15:20 Time is up",
		// Times of other things
		`{"ts":"2026-12-10T09:15:20Z","created_at":"2020-01-01T00:00:00Z","received_at":"2026-12-11T00:00:00Z","time":2500000000}`,
		`{"_time":"2026-12-10T09:15:20Z","timestamp":"2020-01-01T00:00:00Z"}`, `{"created_at":"2026-12-10T09:15:20Z","amount":3}`,
		`{"ts":"2026-12-10 09:15:20","response_time":12,"uptime":"10:00:00","user":{"tz":"UTC"}}`, `{"ts":"2026-12-10T09:15:20Z","time":"10:15:20"}`,
		// Lines
		"INFO a.b 20261210T070000 up\nERROR root 20261210T091520 lost", "2026-12-10 09:15:20 up\nbuilt in 2024", "2026-12-10 09:15:20|-1000|EUR",
		`{"ts":"2026-12-10 09:15:20","offset":-1000}`,
		"INFO shop.worker 2026-12-10 07:00:00,123 started\nERROR root 2026-12-10 09:15:20,123 connection lost",
		"[INFO] a.b 2026-12-10 07:00:00 started\n[ERROR] root MainThread worker pool 2026-12-10 09:15:20 lost\n\tat a.B",
		"host1 app.web 2026-12-10 07:00:00 started\nhost1 cron 2026-12-10 09:15:20 started", "2026-12-10 09:15:20 ERROR\nfailed at 2026-12-10 09:15:20",
		"2026-12-10\u00a009:15:20 up", "2020-01-01 00:00:00 up\nDec\u00a010\u00a009:15:20 host up", "2026\u201112\u201110 09:15:20 up",
		`{"time":"\u200e2026\u200e-\u200e12\u200e-\u200e10 \u200f\u200e09:15:20"}`, `{"time":"Dec 10, 2026\u00a009:15:20","eventTime":"2026-12-10T09:16:00Z"}`,
	},
	evening: {
		`{"date":"2026-12-10","time":"09:15:20","eventtime":1796922920000000000,"tz":"-0800"}`, `{"date":"2026-12-10","time":"09:15:20","eventtime":1796922920}`,
		`{"tz":"-08:00","timestamp":"2026-12-10T09:15:20"}`, `{"timestamp":"2026-12-10 09:15:20","utc_offset":"UTC-8"}`, `{"time":"2026-12-10 09:15:20","offset":"-08:00"}`,
		`{"date":"2026-12-10T00:00:00Z","time":"09:15:20","tz":"-0800"}`, `{"date":"2026-12-10 00:00:00","time":"09:15:20 PST"}`,
		`{"time":"2026-12-10 09:15:20","timezone":"America/Los_Angeles","epoch":1796922920}`, `{"time":"2026-12-10 09:15:20","timestamp_utc":"2026-12-10 17:15:20"}`,
		"csv:Date,Time,Time Zone\n2026-12-10,09:15:20,GMT-08:00", "csv:Date,Time,AM/PM\n2026-12-10,5:15:20,PM",
		"date=2026-12-10 time=09:15:20 tz=-0800 action=deny", `tz=-08:00 ts="2026-12-10 09:15:20"`, "2026-12-10 09:15:20 [-0800] up",
		"2026-12-10 5:15:20\u00a0PM up", "2026-12-10 5:15:20 p.\u00a0m. up", "2026-12-10 09:15:20\u00a0PST up", "2026-12-10 09:15:20 \u22120800 up",
		"2026-12-10 09:15:20|-0800|up", "2026-12-10 09:15:20 -8:00 up", "2026-12-10 5:15:20  Pm up",
		`{"Date":"2026-12-10","Time":"5:15:20\u00a0PM"}`,
	},
	evening + guessed: {
		`{"time":"2026-12-10 09:15:20","timezone":"America/Los_Angeles"}`, `{"time":"2026-12-10 09:15:20","tz":"US/Pacific"}`, `{"time":"2026-12-10 09:15:20","zone":"PST"}`,
		"ts=2026-12-10T09:15:20 timezone=America/Los_Angeles", "[2026-12-10 09:15:20] [PST] up", "2026-12-10\t09:15:20\tPST\tup",
	},
	morning + guessed: {
		`{"time":"2026-12-10 09:15:20","tz":"CST"}`, `{"time":"2026-12-10 09:15:20","timezone":"Mars/Olympus"}`, `{"time":"2026-12-10 09:15:20","timezoneOffset":480}`,
		`{"timestamp":"2026-12-10T09:15:20Z","event_time":"2026-12-08T01:02:03Z"}`, `{"created_at":"2026-12-10T09:15:20Z","message":"login"}`,
		`{"created_at":"2026-12-10T09:15:20Z","started_at":"2026-12-12T00:01:00Z"}`, `{"time":1796894120}`,
		"csv:Date,Start Time,End Time\n2026-12-10 00:00:00,09:15:20,10:00:00", "csv:Date,Login Time\n2026-12-10 00:00:00,09:15:20", "csv:Date,Time\n2026-12-10 09:15:20,11:00:00",
		`{"ts":"2026-12-10 09:15:20","host":{"timezone":"Asia/Tokyo"}}`, `{"ts":"2026-12-10 09:15:20","received_at":"2026-12-10T17:15:21Z"}`, "2026-12-10 09:15:20 pst up",
		"ERROR root 2026-12-10 09:15:20 lost", "2026-12-10 09:15:20 Pacific Standard Time up", "2026-12-10 09:15:20 MEZ up",
		"2026-12-10 09:15:20 started\n11:00:00 stopped", "2026-12-10 09:15:20 started\nstopped at 2026-12-10 11:00:00", "2026-12-10 09:15:20 up\nretry job 2026-12-10 11:00:00 queued",
		"INFO a.b 2026-12-10 09:15:20 up\nERROR valid until 2026-12-10 11:00:00 only", "2026-12-10 09:15:20 up\n10 grudnia 2026 11:00:00 down",
	},
	"2026-12-10 00:00:00" + guessed: {`{"date":"2026-12-10 00:00:00","time":91520}`},
	"2026-12-10 00:00:00":           {`{"timestamp":"2026-12-10T00:00:00Z","hour":9,"time":12}`, `{"ts":1796860800,"time":"09:00:00"}`},
	"2005-11-09 12:01:01": {
		"- 1131566461 2005.11.09 dn228 Nov 9 12:01:01 dn228/dn228 crond: closed", "csv:Year,Month,Day,Time\n2005,Nov,9,12:01:01",
	},
	"2026-11-09 12:01:01" + guessed: {
		"2005: Nov  9 12:01:01 host up", "[2005] Nov  9 12:01:01 host up", "2005 host1 Nov  9 12:01:01 up", "Nov  9 12:01:01 2005 host up", `{"year":2005,"time":"Nov  9 12:01:01"}`,
	},
	"2023-11-14 22:13:20" + guessed: {`{"time":1700000000}`},
	"1899-12-30 09:15:20" + guessed: {`{"time":"1899-12-30 09:15:20"}`},
	untimed: {
		"csv:Date,Time,Host\nDec,07:07:38,a", `{"date":"01/02/2026","time":"09:15:20"}`, `{"year":2026,"month":12,"day":10}`,
		`{"month":2,"day":30,"hour":1}`, `{"tz":"-0800"}`, "ERROR certificate of cart shop 2020-01-01 00:00:00 is old", "ERROR root 2030-01-01 00:00:00 is ahead",
	},
}

func TestTimeIsRightOrMarkedAsGuessed(t *testing.T) {
	t.Parallel()
	for expected, bodies := range reviewedTimes {
		for _, body := range bodies {
			times, _ := readTimes(t, protocol.Options{}, body)
			assert.Equal(t, expected, times[len(times)-1], body)
		}
	}
}

func TestDefaultOutputsAreNotGuessed(t *testing.T) {
	t.Parallel()
	for _, output := range readDefaultOutputs(t) {
		times, _ := readTimes(t, protocol.Options{}, output.body)
		assert.Equal(t, []string{"2027-01-08 16:39:19"}, times, output.program)
	}
}

func TestFieldsOfOneEventDoNotDateAnother(t *testing.T) {
	t.Parallel()
	var body strings.Builder
	var expected []string
	for time, bodies := range reviewedTimes {
		for _, event := range bodies {
			if event[0] == '{' {
				body.WriteString(event + event)
				expected = append(expected, time, time)
			}
		}
	}
	times, _ := readTimes(t, protocol.Options{}, body.String())
	require.Equal(t, expected, times)
}

func TestSendersSettingsOutrankOtherFields(t *testing.T) {
	t.Parallel()
	check := func(fieldName, zoneName, body, expected string) {
		settings, err := eventtime.ParseSettings(fieldName, zoneName, "")
		require.NoError(t, err)
		times, _ := readTimes(t, protocol.Options{TimeSettings: settings}, body)
		assert.Equal(t, []string{expected}, times, body)
	}
	check("time", "", `{"time":"2026-12-10 09:15:20","tz":"Asia/Tokyo","ts":1700000000}`, morning)
	check("time", "", `{"time":1700000000}`, "2023-11-14 22:13:20")
	check("", "-08:00", `{"time":"2026-12-10 09:15:20","tz":"Asia/Tokyo"}`, evening+guessed)
	check("", "America/Los_Angeles", `{"time":"2026-12-10 09:15:20","tz":"PST"}`, evening)
	check("", "Asia/Tokyo", `{"timestamp_utc":"2026-12-10 09:15:20"}`, morning)
}

// A gateway of the previous release must compute the same request ID and, before the cluster version is raised, the same event keys.
func TestReviewKeepsTheIdentityOfARequest(t *testing.T) {
	t.Parallel()
	for body, unreviewedTime := range map[string]string{
		`{"date":"2026-12-10 00:00:00.25","time":"09:15:20"}`:           "2026-12-10 00:00:00",
		`{"time":"1899-12-30 09:15:20.25","date":"2026-02-30"}`:         "1899-12-30 09:15:20",
		`{"time":"2026-12-10\u00a009:15:20","Timestamp":1700000000.25}`: "2023-11-14 22:13:20",
		"2005: Nov  9 12:01:01.25 host up":                              "2026-11-09 12:01:01",
	} {
		times, wasSelfIdentifying := readTimes(t, protocol.Options{SkipsTimeReview: true}, body)
		_, isSelfIdentifying := readTimes(t, protocol.Options{}, body)
		assert.Equal(t, []string{unreviewedTime}, times, body)
		assert.True(t, wasSelfIdentifying && isSelfIdentifying, body)
	}
}

func TestTimeThatOnlyTheReviewFindsDoesNotIdentifyARequest(t *testing.T) {
	t.Parallel()
	for _, body := range []string{
		"WARN stale heartbeat 2026-12-01 10:00:00.250 from node-3",
		"ERROR invalid timestamp 2020-01-01T00:00:00.250Z in request\nINFO request rejected",
		"INFO a.b 2026-12-10 07:00:00 started\nERROR root 2026-12-10 09:15:20,123 lost",
		`{"msg":"reminder sent","day":"2026-06-01","time":"19:00:00.250"}`,
		"csv:day,time\n2026-12-10,09:15:20.250",
	} {
		_, isSelfIdentifying := readTimes(t, protocol.Options{}, body)
		assert.False(t, isSelfIdentifying, body)
	}
}

func TestFractionInGrepContextIdentifiesARequest(t *testing.T) {
	t.Parallel()
	_, isSelfIdentifying := readTimes(t, protocol.Options{}, "app.log:2026-12-10 09:15:20.000 up\napp.log-2026-12-10 09:15:20.250 down")
	assert.True(t, isSelfIdentifying)
}

func FuzzReviewKeepsEventsAndTheIdentityOfARequest(f *testing.F) {
	for _, bodies := range reviewedTimes {
		for _, body := range bodies {
			f.Add(body)
		}
	}
	f.Fuzz(func(t *testing.T, body string) {
		for _, decode := range []protocol.DecodeFunc{json.Decode, json.DecodeText, json.DecodeCSV} {
			options := protocol.Options{ReceiptTime: time.Unix(0, receiptNanos)}
			reviewed, err := decode([]byte(strings.TrimPrefix(body, "csv:")), options)
			options.SkipsTimeReview = true
			unreviewed, unreviewedErr := decode([]byte(strings.TrimPrefix(body, "csv:")), options)
			if require.Equal(t, unreviewedErr, err); err == nil {
				require.Equal(t, unreviewed.Batch.RowCount, reviewed.Batch.RowCount)
				require.Equal(t, unreviewed.SelfIdentifying, reviewed.SelfIdentifying)
				times := unreviewed.Batch.MeasureRequestTimes(unreviewed.UntimedRows, receiptNanos, receiptNanos)
				require.Equal(t, times.IsTimed, reviewed.UnreviewedAnchor.HasTime)
				require.True(t, !times.IsTimed || times.AnchorTime == reviewed.UnreviewedAnchor.UnixNanos)
				reviewed.Release()
				unreviewed.Release()
			}
		}
	})
}
