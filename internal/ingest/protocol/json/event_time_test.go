package json_test

import (
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/protocol/eventtime"
	"github.com/zorvane/zorvane/internal/ingest/protocol/json"
	"github.com/zorvane/zorvane/internal/ingest/protocol/protocoltest"
)

const (
	exampleTime  = "2027-01-08T16:39:19Z"
	exampleNanos = 1_799_426_359 * int64(time.Second)
	untimed      = "untimed"
)

func selectDecoder(body string) protocol.DecodeFunc {
	if body[0] == '{' {
		return json.Decode
	}
	return json.DecodeText
}

// checkTimes compares the time of each event, in RFC 3339 or as untimed.
func checkTimes(t *testing.T, settings eventtime.Settings, body string, expected ...string) {
	t.Helper()
	result, err := selectDecoder(body)([]byte(body), protocol.Options{ReceiptTime: time.Unix(0, receiptNanos), TimeSettings: settings})
	require.NoError(t, err)
	defer result.Release()
	actual := make([]string, result.Batch.RowCount)
	for row, unixNanos := range result.Batch.Times {
		if actual[row] = time.Unix(0, unixNanos).UTC().Format(time.RFC3339Nano); result.UntimedRows.Contains(row) {
			actual[row] = untimed
		}
	}
	assert.Equal(t, expected, actual, body)
}

type defaultOutput struct {
	program, body string
	unixNanos     int64
}

func readDefaultOutputs(t testing.TB) (outputs []defaultOutput) {
	contents, err := os.ReadFile("testdata/default_outputs.tsv")
	require.NoError(t, err)
	for line := range strings.Lines(string(contents)) {
		if columns := strings.SplitN(line, "\t", 3); line[0] != '#' {
			millis, err := strconv.ParseInt(columns[1], 10, 64)
			require.NoError(t, err)
			outputs = append(outputs, defaultOutput{columns[0], strings.ReplaceAll(columns[2], `\e`, "\x1b"), exampleNanos + millis*1e6})
		}
	}
	return outputs
}

func TestDefaultOutputsAreDated(t *testing.T) {
	for _, output := range readDefaultOutputs(t) {
		t.Run(output.program, func(t *testing.T) {
			decoded := protocoltest.MustDecode(t, selectDecoder(output.body), []byte(strings.Repeat(output.body, 4)))
			require.Len(t, decoded.Events, 4)
			for _, event := range decoded.Events {
				require.Equal(t, output.unixNanos, event.Time)
				require.Equal(t, decoded.Events[0].Fields, event.Fields)
			}
			require.Equal(t, output.unixNanos != exampleNanos, decoded.SelfIdentifying)
		})
	}
}

func TestOtherTimeFieldsAndFormatsStayAsSent(t *testing.T) {
	checkEvent(t, `{"eventTime":"`+exampleTime+`"}`, exampleNanos, fields{"eventTime": exampleTime})
	checkEvent(t, `{"time":"2027/01/08 16:39:19"}`, exampleNanos, fields{"time": "2027/01/08 16:39:19"})
	checkEvent(t, `{"timestamp":"2020/01/01 00:00:00","@t":1700000000,"ts":1799426359}`, exampleNanos,
		fields{"timestamp": "2020/01/01 00:00:00", "@t": int64(1700000000)})
}

func TestDurationsAndIDsAreNotTimes(t *testing.T) {
	for _, duration := range []int64{12, 250_000_000, 700_000_000, 1_500_000_000, 2_500_000_000, 60_000_000_000, 900_000_000_000} {
		checkEvent(t, `{"ts":"`+exampleTime+`","time":`+strconv.FormatInt(duration, 10)+`}`, exampleNanos, fields{"time": duration})
	}
	checkTimes(t, eventtime.Settings{}, `{"time":1500000000,"@t":"`+exampleTime+`"}{"time":1799426359,"ts":"2027-01-07T00:00:00Z"}`, exampleTime, exampleTime)
	for _, body := range []string{
		`{"ts":12345.678}`, `{"timestamp":"631151999"}`, `{"time":5000000000}`, `{"t":2500000000}`, `{"id":1799426359,"elapsed":1799426359}`,
		`{"time":"00:00:01.5"}`, `{"date":"2027-01-08"}`, `{"date":"2027-01-08","time":12}`, `{"ts":[1799426359.250]}`, `{"user":{"time":1799426359}}`,
		`{"msg":"loaded","created_at":"2019-01-01T00:00:00Z","start_time":"2030-01-01T00:00:00Z"}`, `{"Timestamp":"0001-01-01T00:00:00Z"}`,
		`{"time":"2027/01/08 16:39:19 and later"}`, `{"timestamp":{"nanos":799426359}}`,
		"1799426359 rows", "request [1799426359]", "1234567890.12 EUR", "[12345.678901] usb 1-1", "16:39:19.250 [main] INFO up", "10.1.2.3 12:30:00",
		"certificate expires 2030-01-01T00:00:00Z", "ERROR expires: 2030-01-01 00:00:00", "expires=2030-01-01T00:00:00Z", "retry at [2030-01-01T00:00:00Z]",
		"过期 2030-01-01 00:00:00", "level=info time=1500000000", "GET /?ts=1799426359", "2027-02-30 00:00:00 up",
	} {
		checkTimes(t, eventtime.Settings{}, body, untimed)
	}
}

func TestLineWithoutTimestampContinuesThePreviousEntry(t *testing.T) {
	checkTimes(t, eventtime.Settings{}, "banner\n2027-01-08 16:39:19 ERROR\n\tat a.B\n\nCaused by: x\n01/02/2027 00:00:00 ambiguous\n\tat c.D",
		untimed, exampleTime, exampleTime, exampleTime, untimed, untimed)
}

func TestMessageIsNotTakenForAZone(t *testing.T) {
	for _, message := range []string{"INFO", "-12 items", "+1234 points", "- up", "ESTABLISHED", "EST1 up", "PM2 started", "Z3 solver", "UTC -0500"} {
		checkTimes(t, eventtime.Settings{}, "2027-01-08 16:39:19 "+message, exampleTime)
	}
	checkTimes(t, eventtime.Settings{}, "2027-01-08 04:00:00 PM2 started\nJan  8 04:00:00 pm cron: up", "2027-01-08T04:00:00Z", "2027-01-08T04:00:00Z")
}

func TestDateWithoutYearIsNotInTheFuture(t *testing.T) {
	checkTimes(t, eventtime.Settings{}, "Dec 31 23:59:59 host a\nJan 16 00:00:00 host b\nE0301 00:00:00.0 c",
		"2026-12-31T23:59:59Z", "2027-01-16T00:00:00Z", "2026-03-01T00:00:00Z")
}

func TestTimeSettings(t *testing.T) {
	check := func(fieldName, zoneName, dateOrder, body string, expected ...string) {
		t.Helper()
		settings, err := eventtime.ParseSettings(fieldName, zoneName, dateOrder)
		require.NoError(t, err)
		checkTimes(t, settings, body, expected...)
	}
	check("", "Europe/Berlin", "", `{"ts":"2027-01-08T17:39:19"}{"ts":"2027-01-08T16:39:19Z"}{"ts":1799426359}{"ts":"2026/07/01 02:00:00"}`,
		exampleTime, exampleTime, exampleTime, "2026-07-01T00:00:00Z")
	check("", "-05:00", "", "Jan  8 11:39:19 host up", exampleTime)
	check("", "", "", "2027-01-09 00:39:19 CST up", untimed)
	check("", "Asia/Shanghai", "", "2027-01-09 00:39:19 CST up", exampleTime)
	check("", "America/Chicago", "", "2027-01-08 10:39:19 CST up", exampleTime)

	const dates = `{"Date":"1/8/2027","Time":"4:39:19 PM"}{"ts":"13/01/2027 00:00"}{"ts":"01/13/2027 12:00:00 AM"}`
	check("", "", "", dates, untimed, "2027-01-13T00:00:00Z", "2027-01-13T00:00:00Z")
	check("", "", "mdy", dates, exampleTime, untimed, "2027-01-13T00:00:00Z")
	check("", "", "dmy", dates, "2027-08-01T16:39:19Z", "2027-01-13T00:00:00Z", untimed)

	named := strings.Repeat(`{"ts":1700000000,"a":{"seen":"`+exampleTime+`"}}`, 3) + `{"ts":1700000000}`
	check("a.seen", "", "", named, exampleTime, exampleTime, exampleTime, untimed)
	check("seen", "", "", `{"_time":1799426359}`, exampleTime)
	check("seen", "", "", "ts=1700000000 seen=1799426359", exampleTime)
	check("", "", "", `{"a":{"seen":"`+exampleTime+`"}}`, untimed)
	for _, zoneName := range []string{"Local", "../etc/localtime", "Europe//Berlin", "+25:00"} {
		_, err := eventtime.ParseSettings("", zoneName, "")
		require.ErrorContains(t, err, "the time zone is")
	}
}

func FuzzTextKeepsEveryLine(f *testing.F) {
	for _, output := range readDefaultOutputs(f) {
		f.Add(output.body)
	}
	f.Fuzz(func(t *testing.T, line string) {
		line = strings.NewReplacer("\n", "", "\ufeff", "").Replace(strings.ToValidUTF8(line, "")) + "."
		bodies := []string{line + "\n"}
		if !strings.Contains(line, "\r") { // It ends lines in a body without a line feed.
			bodies = append(bodies, line)
		}
		for _, body := range bodies {
			if decoded, err := protocoltest.Decode(t, json.DecodeText, []byte(body)); protocol.CheckText([]byte(line)) == nil {
				require.NoError(t, err)
				require.Equal(t, fields{"message": line}, decoded.Events[0].Fields)
			}
		}
	})
}

func TestFormatsOfSinglePrograms(t *testing.T) {
	for _, body := range []string{
		"[PST Jan  8 08:39:19] error    : 'nginx' process is not running", "[UTC Jan  8 16:39:19] info     : started",
		"section_start:1799426359:step_script", "section_end:1799426359:step_script", `{"ts":"+1799426359"}`,
		"CEF:0|Vendor|Product|1.0|100|blocked|5|src=10.0.0.1 start=1700000000000 rt=1799426359000",
		"<134>gateway CEF:0|Vendor|Product|1.0|100|blocked|5|rt=Jan 08 2027 16:39:19 src=10.0.0.1",
		"Jan  8 16:39:19 gateway CEF:0|Vendor|Product|1.0|100|blocked|5|rt=1700000000000",
		`date=2027-01-08 time=17:39:19 devname="gateway" tz="+0100" logid="1"`,
	} {
		checkTimes(t, eventtime.Settings{}, body, exampleTime)
	}
	for _, body := range []string{"[CST Jan  8 10:39:19] info : ambiguous zone", "section_start:12:step_script", `{"ts":"+12"}`} {
		checkTimes(t, eventtime.Settings{}, body, untimed)
	}
}

func TestCarriageReturnEndsLinesOnlyWithoutLineFeeds(t *testing.T) {
	const first, second = "2027-01-08 16:39:18 started", "2027-01-08 16:39:19 stopped"
	checkTimes(t, eventtime.Settings{}, first+"\r\r"+second+"\r", "2027-01-08T16:39:18Z", exampleTime)
	checkTimes(t, eventtime.Settings{}, first+" 10%\r20%\n"+second, "2027-01-08T16:39:18Z", exampleTime)
}

func TestLoggedStatementStaysInItsEntry(t *testing.T) {
	for _, statement := range []string{"SET timestamp=1799426340;", "  WHERE ts=1700000000", "\tAND timestamp=1700000000000"} {
		checkTimes(t, eventtime.Settings{}, "# Time: "+exampleTime+"\n"+statement+"\nSELECT 1;", exampleTime, exampleTime, exampleTime)
	}
}

func TestMillisecondsInATimeKeyDateALine(t *testing.T) {
	checkTimes(t, eventtime.Settings{}, `api-1  | {"level":50,"time":1799426359000,"msg":"refused"}`, exampleTime)
	checkTimes(t, eventtime.Settings{}, "level=info time=9000000000000", untimed)
}

func TestShortYearWithoutLevel(t *testing.T) {
	checkTimes(t, eventtime.Settings{}, "270108 16:39:19 mysqld_safe up\n# Time: 190108  6:39:19\n270108 16:39:19\t    5 Query\tSELECT 1",
		exampleTime, "2019-01-08T06:39:19Z", exampleTime)
	checkTimes(t, eventtime.Settings{}, "080127 16:39:19 day first\n271308 16:39:19 process ID", untimed, untimed)
}

func TestPrintedDataStaysInItsEntry(t *testing.T) {
	const header, otherTime = "2027-01-08 16:39:19 INFO received {\n", "2020-03-01T00:00:00Z"
	for _, line := range []string{
		`  "timestamp": "` + otherTime + `",`, "\t('2020-03-01 00:00:00', 1),", "  time: '" + otherTime + "'", `    {"ts":1583020800},`,
		"Date: Sun, 01 Mar 2020 00:00:00 GMT", "< date: Sun, 01 Mar 2020 00:00:00 GMT",
	} {
		checkTimes(t, eventtime.Settings{}, header+"  id: 7\n"+line+"\n}", exampleTime, exampleTime, exampleTime, exampleTime)
	}
	for _, line := range []string{" INFO " + otherTime, " WARN: " + otherTime, "  1412:20200301:000000.000 up", " [" + otherTime + "] up"} {
		checkTimes(t, eventtime.Settings{}, header+line, exampleTime, otherTime)
	}
	checkTimes(t, eventtime.Settings{}, header+"{\n  \"timestamp\": \""+otherTime+`"`, exampleTime, exampleTime, otherTime)
}

func TestExportsOfSplunkAndWindowsAreDated(t *testing.T) {
	checkTimes(t, eventtime.Settings{}, `{"preview":false,"result":{"_time":"2027-01-08 17:39:19.000 CET"}}`, exampleTime)
	checkTimes(t, eventtime.Settings{}, "<Event xmlns='x'><System>"+strings.Repeat("<Task>1</Task>", 30)+"<TimeCreated SystemTime='"+exampleTime+"'/></System></Event>", exampleTime)
}
