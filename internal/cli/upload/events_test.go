package upload

import (
	"bufio"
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

	"github.com/zorvane/zorvane/internal/cli/eventreader"
)

// checkEvents uploads input as a file and as a slow pipe, and compares the lines that the gateway receives.
func checkEvents(t *testing.T, input, expectedWarning string, expected ...string) {
	t.Helper()
	g := startFakeGateway(t)
	g.config.AssumeComplete = true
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
	checkEvents(t, "["+first+",\n {\n  \"cut\": [", "(first at line 2: ", first, formatMessage("{\n  \"cut\": ["))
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

func TestCSVAndCharset(t *testing.T) {
	checkEvents(t, "Event Time;ms\r\n1799426359;1,5\r\n", "line 2: the table is read with decimal commas", `{"Event Time":1799426359,"ms":1.5}`)
	checkEvents(t, "ts,a\n1,b\x00\n", "", `{"ts":1,"a":"b\u0000"}`)
	checkEvents(t, "time, it seems, has run out!\n", "", "time, it seems, has run out!")
	g := startFakeGateway(t)
	g.config.Charset = charmap.Windows1252
	require.NoError(t, g.uploadFile("input.TSV", "a\tb\ncaf\xe9\t1\nx\t2"))
	require.Equal(t, []string{`{"a":"café","b":1}`, `{"a":"x","b":2}`}, strings.Fields(g.getStored()))
}

func TestDecimalSeparatorDecidesAnAmbiguousNumber(t *testing.T) {
	const table = "id;bytes;total\n1;15.320;1,234\n"
	require.ErrorContains(t, startFakeGateway(t).uploadFile("input.csv", table), "line 2: 15.320 may have a decimal point or a thousands separator")
	for separator, expected := range map[string]string{",": `{"id":1,"bytes":15320,"total":1.234}`, ".": `{"id":1,"bytes":15.320,"total":1234}`} {
		g := startFakeGateway(t)
		g.config.Reading.DecimalSeparator = separator
		g.uploadVersions("input.csv", table)
		g.uploadVersions("input.tsv", strings.ReplaceAll(table, ";", "\t"))
		require.Equal(t, []string{expected, expected}, strings.Fields(g.getStored()))
	}
}

func TestCarriageReturnsEndLines(t *testing.T) {
	checkEvents(t, "first\rsecond\r\rthird\r", "", "first", "second", "third")
	checkEvents(t, `{"a":1}`+"\rplain\r"+`{"a":2}`, "(line 2: ", `{"a":1}`, formatMessage("plain"), `{"a":2}`)
	checkEvents(t, "ts,a\r1,b\r2,c\r", "", `{"ts":1,"a":"b"}`, `{"ts":2,"a":"c"}`)
	checkEvents(t, "10%\r20%\ndone\n", "line 1: a carriage return is kept", "10%\r20%", "done")
	g := startFakeGateway(t)
	require.NoError(t, g.uploadFile("input", strings.Repeat("a line\r", 64<<10)))
	require.Equal(t, 64<<10, g.countLines())
}

func TestSerialDateIsReported(t *testing.T) {
	checkEvents(t, "Date,a\n46395.69397,b\n", "line 2: a number such as 46395.5", `{"_time":"2027-01-08T16:39:19","Date":46395.69397,"a":"b"}`)
}

func TestTextAfterAnObjectHasItsTime(t *testing.T) {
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
		split := func(reader io.Reader) (events []string) {
			objects, _ := eventreader.NewSplitter(bufio.NewReader(reader), eventreader.FormatJSON, eventreader.Options{})
			for {
				next, err := objects.ReadEvent()
				if err != nil {
					if !errors.Is(err, io.EOF) { // Only an ambiguous or damaged envelope is refused.
						require.ErrorContains(t, err, "--records")
					}
					return append(events, err.Error())
				}
				require.NotEmpty(t, next.Data)
				events = append(events, fmt.Sprint(next.Start, next.End, string(next.Data)))
			}
		}
		require.Equal(t, split(strings.NewReader(input)), split(iotest.OneByteReader(strings.NewReader(input))))
	})
}

func TestPrettyJSONAfterText(t *testing.T) {
	checkEvents(t, "banner\n{\n \"a\": 1\n},\n[\n {\"b\":2}\n]\ndone\n", "2 lines", formatMessage("banner"), "{", ` "a": 1`, "}", `{"b":2}`, formatMessage("done"))
	checkEvents(t, "main()\n{\n  return;\n}\n", "", formatMessage("main()"), formatMessage("{\n  return;\n}"))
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
		events, err := eventreader.NewSplitter(bufio.NewReaderSize(strings.NewReader(reply), eventreader.ReadBufferBytes), eventreader.FormatJSON, eventreader.Options{})
		require.NoError(t, err)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		first, err := events.ReadEvent()
		runtime.ReadMemStats(&after)
		require.NoError(t, err)
		require.Less(t, len(first.Data), len(name)+50)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(rowCount*len(name)/4))
	}
}
