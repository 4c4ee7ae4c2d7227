package upload

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/charmap"

	"github.com/zorvane/zorvane/internal/ingest/protocol/eventtime"
)

// checkEvents uploads input as a file and as a slow pipe, and compares the lines that the gateway receives.
func checkEvents(t *testing.T, input, expectedWarning string, expected ...string) {
	t.Helper()
	g := startFakeGateway(t)
	require.NoError(t, g.uploadFile("input", input))
	if expectedWarning == "" {
		assert.Empty(t, g.warnings, input)
	} else {
		assert.Contains(t, strings.Join(g.warnings, "\n"), expectedWarning, input)
	}
	require.NoError(t, g.uploadPipe(iotest.OneByteReader(strings.NewReader(input))))
	assert.ElementsMatch(t, append(expected, expected...), strings.Split(strings.TrimSpace(g.getStored()), "\n"), input)
}

func formatMessage(text string) string { return fmt.Sprintf(`{"message":%q}`, text) }

func TestInvalidLinesBecomeMessages(t *testing.T) {
	const first, second = `{"a":1}`, `{"b":NaN}`
	for _, line := range []string{
		"plain", "\tat a.B", "[INFO] up", "{'a': 1}", "{main} thrown", "// comment", `{"a" 1}`, `{"a":1,}`, `{"` + strings.Repeat("n", 1025) + `":1}`,
	} {
		checkEvents(t, first+"\n"+line+"\r\n"+second+"\n", "1 line is not a valid JSON event, and is stored as a raw message (line 2: ", first, formatMessage(line), second)
	}
	checkEvents(t, "> app start\n\n> node\n"+first+"\n"+second, "2 lines are not", formatMessage("> app start"), formatMessage("> node"), first, second)
	checkEvents(t, "["+first+",null,"+second+",]", "1 line", first, formatMessage("null"), second)
	checkEvents(t, "["+first+",\n {\n  \"cut\": [", "(line 2: ", first, formatMessage("{\n  \"cut\": ["))
	checkEvents(t, `{"resourceLogs":[]}`+"\n"+`{"resourceLogs":1}`+"\n"+`{"resou`, "2 lines",
		`{"resourceLogs":[]}`, formatMessage(`{"resourceLogs":1}`), formatMessage(`{"resou`))
	checkEvents(t, first+",\n"+second+",\n", "", first, second)
}

func TestLineCutAnywhereCostsNoOtherLine(t *testing.T) {
	const whole = `{"a":{"b":[{"c":"x\"y"},2]},"d":true}`
	for length := 1; length < len(whole); length++ {
		lines, expected := []string{whole, whole[:length]}, []string{whole, formatMessage(whole[:length])}
		for range 3 {
			checkEvents(t, strings.Join(lines, "\n"), "(line 2: ", expected...)
			lines, expected = append(lines, whole), append(expected, whole)
		}
	}
}

func TestEnvelopesAreUnwrapped(t *testing.T) {
	const first, second = `{"timestamp":1799426359250}`, `{"b":[{}]}`
	const records = "[" + first + ", " + second + "]"
	checkEvents(t, `{"Records":`+records+`}{"Records":[`+first+`]}`, "", first, second, first)
	checkEvents(t, "{\n \"@odata.context\": \"x\",\n \"value\": "+records+",\n \"nextLink\": \"]\"\n}\n", "", first, second)
	checkEvents(t, `{"logGroup":"g","logEvents":[`+first+`,{}],"owner":1}`, "", `{"logGroup":"g","owner":1,`+first[1:], `{"logGroup":"g","owner":1}`)
	checkEvents(t, `{"Records":[`+second+`,{"cut`, "1 line", formatMessage(`{"Records":[`+second+`,{"cut`))
	checkEvents(t, second+"\n"+`{"Records":[`+second+`,{"cut`, "1 line", second, formatMessage(`{"Records":[`+second+`,{"cut`))
	checkEvents(t, "{\"Records\":[\n"+first+",\n"+second+",\n]}\n", "", first, second)
	for _, event := range []string{
		`{"errors":` + records + `}`, `{"order":7,"items":[{"sku":1}]}`, `{"items":` + records + `,"ts":1799426359}`, `{"span_id":"a","events":` + records + `}`,
	} {
		checkEvents(t, event, "", event)
	}
}

func TestEnvelopeMayBeLargerThanAnEvent(t *testing.T) {
	g, record := startFakeGateway(t), `{"a":"`+strings.Repeat("x", 1<<20)+`"}`
	require.NoError(t, g.uploadFile("input", `{"Records":[`+strings.Repeat(record+",", 33)+record+"]}"))
	require.Equal(t, 34, g.countLines())
	require.Empty(t, g.warnings)
}

func TestCSVAndCharset(t *testing.T) {
	checkEvents(t, "Event Time;ms\r\n1799426359;1,5\r\n", "line 2: the separator is a semicolon", `{"Event Time":1799426359,"ms":1.5}`)
	checkEvents(t, "ts,a\n1,b\x00\n", "", `{"ts":1,"a":"b\u0000"}`)
	checkEvents(t, "time, it seems, has run out!\n", "", "time, it seems, has run out!")
	g := startFakeGateway(t)
	g.config.Charset = charmap.Windows1252
	for _, contents := range []string{"a\tb\ncaf\xe9\t1\nx\t2", "a\tb\ncaf\xe9\t1\nx\t23\ny\t4\n"} {
		require.NoError(t, g.uploadFile("input.TSV", contents))
		g.expireWindow()
	}
	require.Equal(t, []string{`{"a":"café","b":1}`, `{"a":"x","b":2}`, `{"a":"x","b":23}`, `{"a":"y","b":4}`}, strings.Fields(g.getStored()))
}

func TestCarriageReturnsEndLines(t *testing.T) {
	checkEvents(t, "first\rsecond\r\rthird\r", "", "first", "second", "third")
	checkEvents(t, `{"a":1}`+"\rplain\r"+`{"a":2}`, "(line 2: ", `{"a":1}`, formatMessage("plain"), `{"a":2}`)
	checkEvents(t, "ts,a\r1,b\r2,c\r", "", `{"ts":1,"a":"b"}`, `{"ts":2,"a":"c"}`)
	checkEvents(t, "10%\r20%\ndone\n", "line 1: a carriage return is kept", "10%\r20%", "done")
	g := startFakeGateway(t)
	require.NoError(t, g.uploadFile("input", strings.Repeat("a line\r", lineEndSampleBytes)))
	require.Equal(t, lineEndSampleBytes, g.countLines())
}

func TestSerialDateIsReported(t *testing.T) {
	checkEvents(t, "Date,a\n46395.69397,b\n", "line 2: a number such as 46395.5", `{"_time":"2027-01-08T16:39:19","Date":46395.69397,"a":"b"}`)
}

func TestStackTraceKeepsItsTimeAcrossRequests(t *testing.T) {
	g := startFakeGateway(t)
	require.NoError(t, g.uploadFile("input", "2027-01-08 16:39:19,250 ERROR\n"+strings.Repeat("at a.B\n", maxChunkEvents)))
	require.Equal(t, `{"message":"at a.B","_time":"2027-01-08T16:39:19.25Z"}`+"\n", g.bodies[1])
	checkEvents(t, "{\"ts\":1799426359}\npanic: x\n", "1 line", `{"ts":1799426359}`, `{"message":"panic: x","_time":"2027-01-08T16:39:19Z"}`)
}

func TestRequestsThatShareATimeArriveInOrder(t *testing.T) {
	for _, prefix := range []string{"n", `ts":1799426359,"n`} {
		g, lines := startFakeGateway(t), formatLines(prefix, 0, 4*maxChunkEvents)
		statuses := []int{http.StatusTooManyRequests}
		g.getStatus = func() (status int) {
			status, statuses = statuses[0], []int{http.StatusOK}
			return status
		}
		require.NoError(t, g.uploadFile("input", lines))
		require.True(t, lines == g.getStored(), "the lines that start with %s are out of order", prefix)
	}
}

func TestRequestsWithDifferentTimesDoNotWait(t *testing.T) {
	var order sendOrder
	order.addRequest([]int64{1, 3})
	require.Empty(t, order.addRequest([]int64{2, 4}).predecessors)
	require.Len(t, order.addRequest([]int64{3, 5}).predecessors, 1)
}

func FuzzSplitterIgnoresReadSizes(f *testing.F) {
	f.Add("{\"a\":\n{\"b\":1}\ntext\n[{},1,{\"c\":\"\\\"\"}]\ufeff{\"k\":1,\"Records\":[{\"ts\":1799426359},{}],\"next\":2}{\"logs\":[{},[{}]")
	f.Fuzz(func(t *testing.T, input string) {
		split := func(reader io.Reader) (events [][]byte) {
			objects, _ := newSplitter(bufio.NewReader(reader), syntax{format: FormatJSON}, eventtime.Settings{})
			for {
				next, err := objects.readEvent()
				if errors.Is(err, io.EOF) {
					return events
				}
				require.NoError(t, err)
				require.NotEmpty(t, next.data)
				events = append(events, bytes.Clone(next.data))
			}
		}
		require.Equal(t, split(strings.NewReader(input)), split(iotest.OneByteReader(strings.NewReader(input))))
	})
}

func TestPrettyJSONAfterText(t *testing.T) {
	checkEvents(t, "banner\n{\n \"a\": 1\n},\n[\n {\"b\":2}\n]\ndone\n", "2 lines", formatMessage("banner"), "{", ` "a": 1`, "}", `{"b":2}`, formatMessage("done"))
	checkEvents(t, "main()\n{\n  return;\n}\n", "", "main()", "{", "  return;", "}")
}

func TestFramingIsNotAnEvent(t *testing.T) {
	const event, hit = `{"ts":1}`, `{"_source":{"a":[{}]}}`
	checkEvents(t, "\x1e"+event+"\n\x1e"+event+"\n", "", event, event)
	checkEvents(t, strings.Repeat("\x00", 600)+event, "", event)
	checkEvents(t, `{"took":1,"hits":{"total":2,"hits":[`+hit+","+hit+"]}}\n"+event, "", hit, hit, event)
	g := startFakeGateway(t)
	require.NoError(t, g.uploadFile("input.csv", "#TYPE System.Object\r\n\"a\",\"b\"\r\n\"1\",\"x\"\r\n"))
	require.JSONEq(t, `{"a":1,"b":"x"}`, g.getStored())
}

func TestRowsOfQueryRepliesAreEvents(t *testing.T) {
	checkEvents(t, `{"results": [[{"field":"@message","value":"a"},{"field":"n","value":"1"}], [{"field":"@message","value":"b"}]], "status":"Complete"}{"c":1}`, "",
		`{"@message":"a","n":"1"}`, `{"@message":"b"}`, `{"c":1}`)
	checkEvents(t, `{"tables":[{"columns":[{"name":"a"},{"name":"b"}],"rows":[[1,"x"],[2,null]]}]}`, "", `{"a":1,"b":"x"}`, `{"a":2,"b":null}`)
	const streams = `[{"stream":{"app":"cart"},"values":[["1799426359000000000","a"],["1799426359000000001","b",{"id":"7"}]]}]`
	for _, input := range []string{`{"status":"success","data":{"resultType":"streams","result":` + streams + `}}`, `{"streams":` + streams + `}`} {
		checkEvents(t, input, "", `{"_time":"1799426359000000000","message":"a","app":"cart"}`, `{"_time":"1799426359000000001","message":"b","app":"cart","id":"7"}`)
	}
	for _, other := range []string{`{"status":200,"tables":[{"name":"users"}]}`, `{"results":[[{"field":"age","value":-1}]],"msg":"invalid"}`} {
		checkEvents(t, other, "", other)
	}
}

func TestLogsThatNameTheirColumnsAreTables(t *testing.T) {
	checkEvents(t, "#Software: IIS\r\n#Fields: date time cs-username sc-status\r\n2027-01-08 16:39:19 - 200\r\n#Date: x\r\n#Fields: a b\r\n1 \"x y\"\r\n- -\r\n", "",
		`{"date":"2027-01-08","time":"16:39:19","sc-status":200}`, `{"a":1,"b":"x y"}`, `{}`)
	checkEvents(t, "#Version: 1.0\n#Fields: a cs(Host)\n1\tx y\n", "", `{"a":1,"cs(Host)":"x y"}`)
	checkEvents(t, "#Software: Exchange\n#Fields: a,b\n1,x y\n", "", `{"a":1,"b":"x y"}`)
	checkEvents(t, "#separator \\x09\n#fields\tts\tid.resp_p\n#types\ttime\tport\n1799426359.5\t53\n#close\tx\n", "", `{"ts":1799426359.5,"id.resp_p":53}`)
	checkEvents(t, "srcaddr start log-status\n- 1799426359 NODATA\n", "", `{"start":1799426359,"log-status":"NODATA"}`)
	checkEvents(t, "#Fields: a b\n\"><x 1\nq=\" 2\n", "", `{"a":"\"><x","b":1}`, `{"a":"q=\"","b":2}`)
	checkEvents(t, "#Version: 2\nplain\n", "", "#Version: 2", "plain")
}

// Each event repeats the labels of its stream or the names of its table, so all of them can be far larger than the reply.
func TestQueryReplyIsConvertedOneRowAtATime(t *testing.T) {
	const rowCount = 2000
	name := strings.Repeat("n", 50_000)
	for _, reply := range []string{
		`{"streams":[{"stream":{"a":"` + name + `"},"values":[` + strings.Repeat(`["1","x"],`, rowCount) + `["1","x"]]}]}`,
		`{"tables":[{"columns":[{"name":"` + name + `"}],"rows":[` + strings.Repeat(`[1],`, rowCount) + `[1]]}]}`,
	} {
		events, err := newSplitter(bufio.NewReaderSize(strings.NewReader(reply), readBufferBytes), syntax{format: FormatJSON}, eventtime.Settings{})
		require.NoError(t, err)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		first, err := events.readEvent()
		runtime.ReadMemStats(&after)
		require.NoError(t, err)
		require.Less(t, len(first.data), len(name)+50)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(rowCount*len(name)/4))
	}
}
