package upload

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/cli/eventreader"
)

const timedHeader = "2027-01-08 16:39:19,250 ERROR failed\n"

// traces can follow the header of their entry, and crashes are entries themselves.
var (
	traces = map[string]string{
		"Java": "java.lang.IllegalStateException: closed\n\tat shop.Ledger.post(Ledger.java:88)\n\tSuppressed: java.io.IOException\n\t\tat a.B.c(B.java:1)\n" +
			"Caused by: java.net.SocketTimeoutException: timed out\n\tat shop.Database.read(Database.java:12)\n\t... 2 more",
		"Java with a long message": "org.postgresql.util.PSQLException: ERROR: duplicate key\nDetail: id 7 exists\n\tat a.B.c(B.java:1)",
		"Python": "Traceback (most recent call last):\n  File \"a.py\", line 1, in <module>\n    run()\n    ^^^^^\nKeyError: 'id'\n\n" +
			"During handling of the above exception, another exception occurred:\n\nTraceback (most recent call last):\n  File \"a.py\", line 3, in <module>\nshop.Abort",
		"Go":      "goroutine 7 [running]:\nruntime/debug.Stack()\n\t/go/stack.go:24 +0x5e\nnet/http.(*conn).serve(0xc0001, {0x7, 0x1})\n\t/go/server.go:1 +0x1\ncreated by main.run in goroutine 1\n\t/a.go:2",
		".NET":    "System.InvalidOperationException: closed\n ---> System.IO.IOException (0x80004005): gone\n   at A.B() in /a.cs:line 1\n   --- End of inner exception stack trace ---\n   at A.C()\n--- End of stack trace from previous location ---\n   at A.D()",
		"Node.js": "TypeError [ERR_INVALID_ARG_TYPE]: bad\n    at run (/app/a.js:1:2)\n    at node:internal/main:3:4 {\n  code: 'ERR_INVALID_ARG_TYPE'\n}",
	}
	crashes = map[string]string{
		"Go": "panic: runtime error: invalid memory address\n[signal SIGSEGV: segmentation violation code=0x1]\n\ngoroutine 1 [running]:\nmain.main()\n\t/a.go:8 +0x1d\n\n" +
			"goroutine 5 [chan receive, 2 minutes]:\ngithub.com/a/b%2ev2.(*T[...]).Run(...)\n\t/b.go:1\nexit status 2",
		"Java":         "Exception in thread \"main\" java.lang.Error: x\n\tat A.main(A.java:1)\nCaused by: java.io.IOException\n\t... 1 more",
		".NET":         "Unhandled exception. System.Exception: x\n   at A.Main()",
		".NET console": "fail: Shop.Orders[0]\n      order failed\n      System.Exception: x\n         at A.Main()",
		"Node.js":      "/app/a.js:1\nthrow new Error('x');\n^\n\nError: x\n    at Object.<anonymous> (/app/a.js:1:7)\n\nNode.js v20.1.0",
	}
)

func checkEntries(t *testing.T, entries ...string) {
	t.Helper()
	g, input := startFakeGateway(t), strings.Join(entries, "\n")
	g.uploadVersions("input", input)
	g.uploadVersions("windows", strings.ReplaceAll(input+"\n", "\n", "\r\n"))
	g.uploadVersions("padded", strings.NewReplacer("):\n", "): \n", "]:\n", "]: \n").Replace(input))
	assert.Equal(t, slices.Repeat(entries, 3), strings.Split(strings.ReplaceAll(strings.Join(g.getMessages(), "\x00"), ": \n", ":\n"), "\x00"))
}

func TestStackTraceIsOneEvent(t *testing.T) {
	t.Parallel()
	for name, trace := range traces {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkEntries(t, timedHeader+trace, timedHeader+trace, "INFO: up")
			checkEntries(t, "ERROR:root:failed\n"+trace, "16:39:19.250 [main] ERROR failed\n"+trace, "plain", trace, "plain")
		})
	}
	for name, crash := range crashes {
		t.Run("crash of "+name, func(t *testing.T) {
			t.Parallel()
			checkEntries(t, "2027-01-08 16:39:19 INFO up", crash, crash, "plain")
			g := startFakeGateway(t)
			g.uploadVersions("input", `{"message":"up"}`+"\n"+crash+"\n"+`{"message":"up"}`)
			assert.Equal(t, []string{"up", crash, "up"}, g.getMessages())
		})
	}
}

func TestEntryOfASlowQueryLogIsOneEvent(t *testing.T) {
	t.Parallel()
	const details = "# User@Host: app[app] @ localhost []\n# Query_time: 4.25  Lock_time: 0.0001\nuse shop;\nSET timestamp=1799426359;\n"
	checkEntries(t, "/usr/sbin/mysqld, Version: 8.0.36 (MySQL Community Server - GPL). started with:",
		"# Time: 2027-01-08T16:39:19.100000Z\n"+details+"INSERT INTO a VALUES\n('2027-01-01 10:00:00', 1),\n('2027-01-01 11:00:00', 2);",
		details+"SELECT 1;", "# Time: 270108 16:39:20\n"+details+"SELECT *\nFROM a;")
	checkEntries(t, "2027-01-08 16:39:19 UTC [7] LOG:  duration: 4250.1 ms  statement: SELECT *\n\tFROM a\n\tWHERE at > '2027-01-01 10:00:00'", "2027-01-08 16:39:20 UTC [7] LOG:  up")
}

func TestIndependentLinesAreNotJoined(t *testing.T) {
	t.Parallel()
	checkEntries(t, "starting", "Error: no such file", "Error: no such file", "at least once", "run(7)", "INFO up", "plain", "ValueError: x", "}")
	checkEntries(t, "   7 GET", "  12 PUT", "      1 HEAD", " 100 POST")
	checkEntries(t, "2027-01-08 16:39:19 started", "INFO:     10.0.0.1 GET /", "10.0.0.1 GET /", "[warn] slow", "level=info msg=up", "16:39:20 done")
}

func TestLinesWithoutATimestampContinueAnEntryWithANotice(t *testing.T) {
	t.Parallel()
	g := startFakeGateway(t)
	g.uploadVersions("trace", timedHeader+traces["Java"])
	require.Empty(t, g.warnings)
	g.uploadVersions("statement", timedHeader+"SELECT *\nFROM a\n")
	require.Equal(t, timedHeader+"SELECT *\nFROM a", g.getMessages()[1])
	require.Contains(t, g.getWarnings(), "--format text")
}

func TestFormatTextKeepsOneEventPerLineInOneRequest(t *testing.T) {
	t.Parallel()
	for format, expectedCount := range map[eventreader.Format]int{eventreader.FormatAuto: 1, eventreader.FormatText: 8} {
		g := startFakeGateway(t)
		g.config.Format = format
		g.uploadVersions("input", strings.Repeat("INFO up\n", maxChunkEvents-1)+timedHeader+traces["Java"])
		require.Len(t, g.bodies, 1)
		events := g.decodeEvents()[maxChunkEvents-1:]
		require.Len(t, events, expectedCount)
		require.Equal(t, time.Date(2027, 1, 8, 16, 39, 19, 250e6, time.UTC).UnixNano(), events[expectedCount-1].Time)
	}
}

func TestLinesAppendedToASentEntryAreOneEventWithItsTime(t *testing.T) {
	t.Parallel()
	g := startFakeGateway(t)
	g.uploadVersions("input", timedHeader, timedHeader+traces["Java"]+"\n", timedHeader+traces["Java"]+"\npanic: x\n")
	require.Equal(t, []string{strings.TrimSpace(timedHeader), traces["Java"], "panic: x"}, g.getMessages())
	for _, stored := range g.decodeEvents() {
		require.Equal(t, time.Date(2027, 1, 8, 16, 39, 19, 250e6, time.UTC).UnixNano(), stored.Time)
	}
	require.Contains(t, g.getWarnings(), "line 1: text was appended")
}

func TestEntryWithAHalfWrittenLineIsWithheldWhole(t *testing.T) {
	t.Parallel()
	g, contents := startFakeGateway(t), "up\n"+timedHeader+traces["Java"]+"\n"
	g.uploadVersions("input", "up\n")
	require.ErrorContains(t, g.uploadFile("input", contents[:len(contents)-3]), "line 2: the input ends")
	g.uploadVersions("input", contents)
	require.Equal(t, []string{"up", timedHeader + traces["Java"]}, g.getMessages())
}

func TestLongEntryIsCutWithANotice(t *testing.T) {
	t.Parallel()
	g := startFakeGateway(t)
	g.uploadVersions("input", timedHeader+strings.Repeat("\tat a.B\n", 10_000+9))
	messages := g.getMessages()
	require.Len(t, messages, 2)
	require.Equal(t, []int{10_000 - 1, 9}, []int{strings.Count(messages[0], "\n"), strings.Count(messages[1], "\n")})
	require.Contains(t, g.getWarnings(), "this entry exceeds 10,000 lines")
}

func TestEntryOnALivePipeEndsWhenThePipeIsIdle(t *testing.T) {
	t.Parallel()
	g := startFakeGateway(t)
	writer, interrupt := g.startLivePipe("", timedHeader+traces["Java"]+"\n")
	g.waitForLines(1)
	_, _ = io.WriteString(writer, "much later\n")
	g.waitForLines(2)
	interrupt()
	require.Equal(t, []string{timedHeader + traces["Java"], "much later"}, g.getMessages())
	require.Equal(t, "much later\n", g.bodies[1])
}
