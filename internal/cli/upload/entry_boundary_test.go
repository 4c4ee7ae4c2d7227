package upload

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/cli/eventreader"
)

const javaFrame = "\n\tat a.B.c(B.java:1)"

func TestRightAlignedLevelStartsAnEntry(t *testing.T) {
	t.Parallel()
	checkEntries(t, "DEBUG [main] a", " INFO [main] b", " WARN [main] c\n"+traces["Java"], "ERROR [main] d", " INFO [main] e")
	checkEntries(t, "starting", "    INFO a", " WARNING b", "   ERROR c\n"+traces["Python"], "CRITICAL d", "    INFO e")
	checkEntries(t, "2027-01-08 16:39:19 started", " INFO a", "2027-01-08 16:39:19 started", "[ WARN] b", " 9:01:03 c")
	checkEntries(t, timedHeader+"  ERROR in row 1\n  ERROR in row 2", "ERROR:root:failed\nTraceback (most recent call last):\n    DEBUG = 1 / 0\nZeroDivisionError")
}

func TestTimeInTheMessageOfAnExceptionStartsNoEntry(t *testing.T) {
	t.Parallel()
	const reply = `{"timestamp":"2027-01-01T10:00:00Z","status":500}`
	checkEntries(t, timedHeader+"a.HttpServerErrorException$InternalServerError: 500 : "+reply+javaFrame+"\nCaused by: a.Failure: Order(timestamp=2027-01-01T10:00:00)"+javaFrame,
		timedHeader+"Traceback (most recent call last):\n    run()\nValueError: "+reply)
	checkEntries(t, "Info: 2027-01-08 16:39:19 up", "Error: 2027-01-08 16:39:20 down")
	checkEntries(t, "DiskError: time=2027-01-08T16:39:19Z", "DiskError: time=2027-01-08T16:39:20Z")
}

func TestUnrelatedLinesDoNotContinueATimedEntry(t *testing.T) {
	t.Parallel()
	const up = "2027-01-08 16:39:19 INFO up"
	checkEntries(t, up, "GET / 200 3.1 ms - 12", "POST /a 404 1.1 ms - 12", up, "error: closed")
	checkEntries(t, "db-1   | "+up, "web-1  | Listening", "web-1  | ready", "web-1  | "+timedHeader+"web-1  | java.lang.Error: x", "db-1   | idle")
	checkEntries(t, "[pod/db-1/main] "+up, "[pod/web-1/main] Listening")
	checkEntries(t, up, "Exception in thread Thread-1:\n"+traces["Python"], up,
		"thread 'main' panicked at src/main.rs:2:5:\nclosed\nstack backtrace:\n   0: main\nnote: Some details are omitted", "plain")
}

func TestFurtherFormsOfJavaEntriesAreOneEvent(t *testing.T) {
	t.Parallel()
	checkEntries(t, "Jan 08, 2027 4:39:19 PM a.b.Valve invoke\nSEVERE: failed\n"+traces["Java"], "Jan 08, 2027 4:39:20\u202fPM a.b.Server <init>\nINFO: up", "INFO: plain")
	checkEntries(t, "ERROR failed\nfeign.FeignException$NotFound: gone"+javaFrame)
	const body = "{\n  \"code\" : 403,\n  \"errors\" : [ {\n    \"message\" : \"denied\"\n  } ]\n}"
	checkEntries(t, timedHeader+"a.JsonResponseException: 403 Forbidden\nGET /b\n"+body+javaFrame, "INFO up")

	g := startFakeGateway(t)
	g.uploadVersions("input", timedHeader+"a.IOException: closed\n"+`{"message":"one line"}`+"\n"+timedHeader+"{\n\"message\":\"pretty\"\n}\n")
	require.Equal(t, []string{timedHeader + "a.IOException: closed", "one line", strings.TrimSpace(timedHeader), "pretty"}, g.getMessages())
}

// trickleReader returns a line without a timestamp after each delay, until isDone.
type trickleReader struct {
	delay  time.Duration
	isDone func() bool
}

func (r trickleReader) Read(output []byte) (int, error) {
	if time.Sleep(r.delay); r.isDone() {
		return 0, io.EOF
	}
	return copy(output, "processed\n"), nil
}

func TestEntryEndsOnAPipeThatIsNeverIdle(t *testing.T) {
	t.Parallel()
	for _, format := range []eventreader.Format{eventreader.FormatAuto, eventreader.FormatText} {
		g, readCount := startFakeGateway(t), 0
		g.config.Format = format
		lines := trickleReader{delay: 5 * time.Millisecond, isDone: func() bool {
			readCount++
			return g.countLines() > 0 || readCount == 5000
		}}
		require.NoError(t, g.upload(t.Context(), Input{Label: "pipe", Stream: io.MultiReader(strings.NewReader(timedHeader), lines)}, 200*time.Millisecond))
		require.Less(t, readCount, 5000, format)
	}
}

func TestRotatedTableKeepsItsFormat(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"a.csv.1", "a.csv-20270108", "a.tsv.2027-01-08"} {
		g := startFakeGateway(t)
		g.uploadVersions(name, "host,status\nweb,200\n")
		require.JSONEq(t, `{"host":"web","status":200}`, g.getStored(), name)
	}
}

func TestIndentedTimestampWithoutAMessageIsData(t *testing.T) {
	t.Parallel()
	const up = "2027-01-08 16:39:20 INFO up"
	checkEntries(t, timedHeader+"  rows: [\n    2027-01-01T10:00:00.000Z,\n    2027-01-02T10:00:00.000Z\n  ]", up, timedHeader+"\t2027-01-01 10:00:00);", up, "  "+up)
}

func TestExtendedLogIsATableBeforeItsFieldsDirectiveIsWritten(t *testing.T) {
	t.Parallel()
	const directives = "#Software: IIS\n#Version: 1.0\n"
	g := startFakeGateway(t)
	g.uploadVersions("access.log", "#Software: IIS\n", directives, directives+"#Fields: date time message\n2027-01-08 16:39:19 up\n")
	require.Equal(t, []string{"up"}, g.getMessages())
}
