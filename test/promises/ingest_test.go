package promises

import (
	"bytes"
	"compress/gzip"
	"compress/zlib"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const maxBodyBytes = 32 << 20

func compressWith[W io.WriteCloser](newWriter func(io.Writer) W, text string) string {
	var buffer bytes.Buffer
	writer := newWriter(&buffer)
	_, _ = io.WriteString(writer, text)
	_ = writer.Close()
	return buffer.String()
}

func compressGzip(text string) string { return compressWith(gzip.NewWriter, text) }

// encodeZstd returns an RFC 8878 frame without a content size: paddingBlocks RLE blocks of 128 KiB of spaces, then text as a raw block.
func encodeZstd(text string, paddingBlocks int) string {
	frame := []byte{0x28, 0xb5, 0x2f, 0xfd, 0, 7 << 3}
	appendHeader := func(header int) { frame = append(frame, binary.LittleEndian.AppendUint32(nil, uint32(header))[:3]...) }
	for range paddingBlocks {
		appendHeader(128<<10<<3 | 1<<1)
		frame = append(frame, ' ')
	}
	appendHeader(len(text)<<3 | 1)
	return string(frame) + text
}

func TestIngestAcceptsBodyForms(t *testing.T) {
	n := getSharedCluster(t).createTenant(t, "forms", nil)
	const lines = "{\"message\":\"one\"}\n{\"message\":\"two\"}\n"
	tests := [][]string{ // A body, then headers.
		{lines}, {lines, "Content-Type", "application/json"}, {lines, "Content-Type", "application/x-ndjson; charset=UTF-8"},
		{lines, "Content-Type", ""}, {lines, "Content-Type", "application/octet-stream"}, {lines, "Content-Encoding", "identity"},
		{lines, "Expect", "100-continue"}, {strings.TrimSpace(lines)}, {strings.ReplaceAll(lines, "\n", "")},
		{"\ufeff" + strings.ReplaceAll(lines, "\n", "\r\n\r\n")}, {"\ufeff{\"message\":\"one\"}\n\ufeff{\"message\":\"two\"}"},
		{"\ufeff[\r\n  {\r\n\t\"message\" : \"one\"\r\n  },\r\n  {\"message\": \"two\"}\r\n]\r\n"},
		{compressGzip(lines), "Content-Encoding", "gzip"}, {compressGzip("\ufeff" + lines), "Content-Encoding", "GZIP"},
		{compressGzip(lines[:10]) + compressGzip(lines[10:]), "Content-Encoding", "gzip"},
		{encodeZstd(lines, 1), "Content-Encoding", "zstd"}, {encodeZstd(lines[:10], 0) + encodeZstd(lines[10:], 0), "Content-Encoding", "zstd"},
		{compressWith(zlib.NewWriter, lines), "Content-Encoding", "deflate"},
		{compressWith(zlib.NewWriter, lines[:10]) + compressWith(zlib.NewWriter, lines[10:]), "Content-Encoding", "deflate"},
		{"message;level\r\none;\r\ntwo;", "Content-Type", "text/csv; charset=windows-1252"},
		{"one\ntwo", "Content-Type", "text/plain"}, {"\ufeffone\r\n\r\ntwo\r\n", "Content-Type", "Text/Plain; charset=utf-8"},
		{compressGzip("one\ntwo\n"), "Content-Type", "text/plain", "Content-Encoding", "gzip"},
	}
	for _, test := range tests {
		assert.Equal(t, "200 {\"accepted\":2,\"untimed\":2}\n", n.sendLogs(test[0], test[1:]...).String(), "%q", test)
	}
	n.cluster.forceCompaction(t)
	require.Equal(t, fmt.Sprintf(`[["one",%d],["two",%[1]d]]`, len(tests)), n.queryRows(t, "SELECT message, count(*) FROM logs GROUP BY 1 ORDER BY 1"))
}

func TestIngestRejectsInvalidBodiesWhole(t *testing.T) {
	n := getSharedCluster(t).createTenant(t, "invalid", nil)
	const valid = "{\"a\":1}\n{\"a\":2}\n"
	for _, line := range []string{
		`{"a" 1}`, `{"a":1,}`, `{"a":None}`, `{"a":1.}`, `{"a":-}`, `{'a':1}`, `{"a":[1,]}`, `{"a":[1}`,
		`{"a":tru}`, `{"a":1`, `{"a":"`, `42`, `"text"`, `null`, `[1]`, `[{"a":1}`, `// comment`, `plain text`, `{"a":1}}`, `{"a":[{"b":}]}`, "\x00",
	} {
		reply := n.sendLogs(valid + line)
		_, message := reply.getError()
		assert.Equal(t, http.StatusBadRequest, reply.status, line)
		assert.Contains(t, message, "line 3", line)
	}
	compressed := compressGzip(valid)
	for _, test := range []struct {
		status         int
		body, encoding string
	}{
		{400, valid, "gzip"}, {400, valid, "zstd"}, {400, compressed[:len(compressed)-4], "gzip"}, {400, compressed, ""},
		{400, compressed[:len(compressed)-8] + "\x00\x00\x00\x00" + compressed[len(compressed)-4:], "gzip"},
		{400, encodeZstd(valid, 0)[:17], "zstd"}, {400, "\xff\xfe{\x00}\x00", ""}, {415, valid, "br"},
		{413, compressGzip(valid) + strings.Repeat(compressGzip(strings.Repeat(" ", 16<<20)), 256), "gzip"},
		{413, encodeZstd(valid, 1<<19), "zstd"},
	} {
		reply := n.sendLogs(test.body, "Content-Encoding", test.encoding)
		assert.Equal(t, test.status, reply.status, "%.40q as %q: %s", test.body, test.encoding, reply)
		assert.NoError(t, reply.checkErrorForm())
	}
	requireStatus(t, http.StatusNotFound, n.postJSON("/v1/ingest/metrics", object{"a": 1}))
	for _, empty := range []string{"", "\n", "[]"} {
		assert.Contains(t, n.sendLogs(empty).String(), `200 {"accepted":0`)
	}
	n.cluster.forceCompaction(t)
	require.Zero(t, n.countRows(t, "logs"))
}

// TestInterruptedBodyStoresNothing ends the connection after whole events, but before the end of the body.
func TestInterruptedBodyStoresNothing(t *testing.T) {
	skipIfExternal(t)
	c := getSharedCluster(t)
	n := c.createTenant(t, "interrupted", nil)
	for _, framing := range []string{"Content-Length: 100\r\n\r\n{}\n", "Transfer-Encoding: chunked\r\n\r\n3\r\n{}\n\r\n"} {
		connection, err := net.Dial("tcp", strings.TrimPrefix(c.selectGateway(), "http://"))
		require.NoError(t, err)
		_, err = fmt.Fprintf(connection, "POST /v1/ingest/logs HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n%s", n.key, framing)
		require.NoError(t, err)
		require.NoError(t, connection.(*net.TCPConn).CloseWrite())
		reply, err := io.ReadAll(connection)
		require.NoError(t, err)
		require.NotRegexp(t, `^HTTP/1.1 (200|500)`, string(reply))
		require.NoError(t, connection.Close())
	}
	c.forceCompaction(t)
	require.Zero(t, n.countRows(t, "logs"))
}

func TestIngestLimits(t *testing.T) {
	n := getSharedCluster(t).createTenant(t, "bounds", nil)
	tests := []struct {
		limit, status int
		description   string
		generate      func(size int) string
	}{
		{100, 400, "100", func(size int) string { return strings.Repeat(`{"a":`, size) + "1" + strings.Repeat("}", size) }},
		{100, 400, "100", func(size int) string {
			return `{"b":` + strings.Repeat("[", size-1) + strings.Repeat("]", size-1) + "}"
		}},
		{100, 400, "100", func(size int) string {
			return "[" + strings.Repeat(`{"c":`, size) + "1" + strings.Repeat("}", size) + "]"
		}},
		{1024, 400, "1024", func(size int) string { return `{"` + strings.Repeat("n", size) + `":1}` }},
		{1024, 400, "1024", func(size int) string { return `{"a":{"` + strings.Repeat("n", size-2) + `":1}}` }},
		{10000, 400, "10000", func(size int) string {
			fields := object{}
			for index := range size {
				fields[fmt.Sprint("field_", index)] = index
			}
			return encodeJSON(fields)
		}},
		{maxBodyBytes, 413, "32", func(size int) string { return `{"large":"` + strings.Repeat("x", size-12) + `"}` }},
	}
	for _, test := range tests {
		n.ingestLogs(t, test.generate(test.limit))
		n.ingestLogs(t, compressGzip(test.generate(test.limit)), "Content-Encoding", "gzip")
		for _, reply := range []response{
			n.sendLogs(test.generate(test.limit + 1)), n.sendLogs(compressGzip(test.generate(test.limit+1)), "Content-Encoding", "gzip"),
		} {
			_, message := requireStatus(t, test.status, reply).getError()
			assert.Contains(t, strings.ReplaceAll(message, ",", ""), test.description)
		}
	}
	requireStatus(t, http.StatusBadRequest, n.sendLogs(`{"a":`+strings.Repeat("[", 10<<20)))
	var names strings.Builder
	for index := range 50000 {
		fmt.Fprintf(&names, `{"name_%d":%[1]d}`, index)
	}
	n.ingestLogs(t, names.String())
	n.waitForRows(t, "logs", 2*len(tests)+50000)
	for range 2 {
		require.Equal(t, fmt.Sprintf("[[%d,19998,49999,2]]", maxBodyBytes-12),
			n.queryRows(t, "SELECT max(length(large)), sum(field_9999), sum(name_49999), count("+strings.Repeat("n", 1024)+") FROM logs"))
		n.cluster.forceCompaction(t)
	}
}

// requireStoredEvents ingests each test's members as one event, and compares it with the test's fields before and after compaction.
// A test is the members sent, the members expected, and the expected _time, where "" means the time of receipt.
func requireStoredEvents(t *testing.T, n *tenant, tests [][3]string) {
	var body strings.Builder
	for index, test := range tests {
		fmt.Fprintf(&body, "{\"test\":%d,%s}\n", index, test[0])
	}
	start := time.Now()
	n.ingestLogs(t, body.String())
	n.waitForRows(t, "logs", len(tests))
	for range 2 {
		result := n.runQueryRequest(t, object{"sql": "SELECT * FROM logs ORDER BY test"})
		require.Equal(t, []string{"_time", "event"}, result.Columns)
		for index, test := range tests {
			delete(result.Rows[index][1].(object), "test")
			assert.Equal(t, decodeJSON[object](t, []byte("{"+test[1]+"}")), result.Rows[index][1], test[0])
			actual, err := time.Parse(time.RFC3339Nano, result.Rows[index][0].(string))
			require.NoError(t, err)
			if test[2] == "" {
				assert.WithinRange(t, actual, start.Add(-time.Minute), time.Now().Add(time.Minute), test[0])
			} else {
				assert.Equal(t, test[2], actual.Format(time.RFC3339Nano), test[0])
			}
		}
		n.cluster.forceCompaction(t)
	}
}

func TestIngestTimeForms(t *testing.T) {
	const second = "2026-01-08T04:00:00"
	tests := [][3]string{
		{`"date":"2020-01-01T00:00:00Z","ts":1767844800`, `"date":"2020-01-01T00:00:00Z"`, second + "Z"},
		{`"@timestamp":1600000000,"timestamp":1767844800`, `"@timestamp":1600000000`, second + "Z"},
		{`"timestamp":"yesterday","time":1767844800`, `"timestamp":"yesterday"`, second + "Z"},
		{`"_time":"yesterday","ts":1767844800`, `"_time_raw":"yesterday"`, second + "Z"},
		{`"_time":null,"ts":1767844800`, ``, second + "Z"},
		{`"_time":"1969-12-31T23:59:59.5Z"`, ``, "1969-12-31T23:59:59.5Z"},
		{`"_time":"2200-01-01T00:00:00Z"`, ``, "2200-01-01T00:00:00Z"},
		{`"_time":"yesterday"`, `"_time_raw":"yesterday"`}, {`"_time":true`, `"_time_raw":true`}, {`"_time":[1]`, `"_time_raw":[1]`},
		{`"_time":"0001-01-01T00:00:00Z"`, `"_time_raw":"0001-01-01T00:00:00Z"`},
		{`"_time":"x","_time_raw":"x"`, `"_time_raw":["x","x"]`},
		{`"nested":{"time":1767844800}`, `"nested.time":1767844800`},
	}
	for _, unchanged := range []string{
		`"time":0.25`, `"date":20270108`, `"date":"2027-01-08"`, `"ts":""`, `"ts":"2026-02-30T00:00:00Z"`, `"ts":"2026-01-08T25:00:00Z"`,
		`"ts":"9999-12-31T23:59:59Z"`, `"ts":"2026-01-08T04:00:00Z and text"`, `"expires":1767844800`,
	} {
		tests = append(tests, [3]string{unchanged, unchanged})
	}
	for fraction, values := range map[string][]string{
		"": {`"2026-01-08T04:00:00Z"`, `"2026-01-08t04:00:00z"`, `"2026-01-08T04:00:00"`, `"2026-01-08 04:00:00"`, `"2026-01-08T05:30:00+01:30"`,
			`"2026-01-07T20:00:00-0800"`, `"2026-01-08 05:00:00+01"`, `"2026-01-08 04:00:00 UTC"`, `"08/Jan/2026:04:00:00 +0000"`, `"08\/Jan\/2026:06:00:00 +0200"`,
			`"2026-01-08T05:00:00\u002B01:00"`, `1767844800`, `"1767844800"`, `1767844800000`, `1.7678448e9`, `1.7678448E+18`},
		".123":       {`"2026-01-08 05:00:00,123 +0100"`, `"2026-01-08 04:00:00,123"`, `1767844800.123`, `1767844800123`, `"1767844800123"`, `"1767844800.123"`},
		".123456":    {`1767844800123456`, `"1767844800123456"`, `1767844800123.456`},
		".123456789": {`"2026-01-08T04:00:00.123456789Z"`, `"2026-01-08T04:00:00.123456789012Z"`, `1767844800123456789`, `"1767844800123456789"`, `1767844800.123456789`},
	} {
		for _, value := range values {
			for _, name := range []string{"_time", "timestamp", "@timestamp", "time", "ts", "date"} {
				tests = append(tests, [3]string{`"` + name + `":` + value, ``, second + fraction + "Z"})
			}
		}
	}
	requireStoredEvents(t, getSharedCluster(t).createTenant(t, "times", nil), tests)
}

func TestIngestFieldValues(t *testing.T) {
	tests := [][3]string{
		{`"http":{"status":200,"request":{"path":"/"}}`, `"http.status":200,"http.request.path":"/"`},
		{`"a":null,"b":{},"c":{"d":null}`}, {`"a":null,"a":1`, `"a":1`},
		{`"a":1,"a":"x"`, `"a":[1,"x"]`}, {`"a":1,"b":2,"a":1,"a":true`, `"a":[1,1,true],"b":2`}, {`"a":[1],"a":[2]`, `"a":[[1],[2]]`},
		{`"a.b":1,"a":{"b":2}`, `"a.b":[1,2]`}, {`"a":1,"\u0061":2`, `"a":[1,2]`}, {`"a":1,"a":{"b":2}`, `"a":1,"a.b":2`},
		{`"a":9223372036854775808`, `"a":"9223372036854775808"`}, {`"a":-9223372036854775809`, `"a":"-9223372036854775809"`},
		{`"a":123456789012345678901234567890`, `"a":"123456789012345678901234567890"`}, {`"a":1e999`, `"a":"1e999"`},
		{"\"a\":\"x\xffy\"", `"a":"x\ufffdy"`}, {"\"n\xff\":[\"\xc3\"]", `"n\ufffd":["\ufffd"]`}, {`"a":"\ud800x"`, `"a":"\ufffdx"`},
		{"\"n\xff\":1,\"n\xfe\":2", `"n\ufffd":[1,2]`},
	}
	for _, unchanged := range []string{
		`"a":9223372036854775807`, `"a":-9223372036854775808`, `"a":9007199254740993`, `"a":0`, `"a":1.0`, `"a":0.1`, `"a":-0.0`, `"a":0.30000000000000004`,
		`"a":true`, `"a":false`, `"a":""`, `"a":"123"`, `"a":"true"`, `"a":"[1]"`, `"a":[]`, `"a":[1.50,{"b":null},[],"x",18446744073709551616]`,
		`"a":"\u0000\n\t\"\\\/ \ud83d\ude00 日本語 <&>\u2028"`, `"":1`, `"A":1,"a":2`, `"a b":1,"a\"b":2,"a.":3,".a":4`, `"_overflow":1,"a~string":2,"_TIME":3,"event":4`,
	} {
		tests = append(tests, [3]string{unchanged, unchanged})
	}
	requireStoredEvents(t, getSharedCluster(t).createTenant(t, "fields", nil), tests)
}

func TestIngestOTLPAndLoki(t *testing.T) {
	n := getSharedCluster(t).createTenant(t, "protocols", nil)
	const resource = `"resource":{"attributes":[{"key":"service.name","value":{"stringValue":"cart"}}]}`
	const traceID = "4bf92f3577b34da6a3ce929d0e0e4736"
	for path, body := range map[string]string{
		"/v1/logs": `{"resourceLogs":[{` + resource + `,"scopeLogs":[{"logRecords":[{"timeUnixNano":"1767844800000000001","severityNumber":17,` +
			`"traceId":"` + traceID + `","body":{"stringValue":"otlp"}}]}]}]}`,
		"/v1/traces": `{"resourceSpans":[{` + resource + `,"scopeSpans":[{"spans":[{"traceId":"` + traceID + `","spanId":"00F067AA0BA902B7","name":"get","kind":2,` +
			`"startTimeUnixNano":"1767844800000000000","endTimeUnixNano":"1767844800001500000","attributes":[{"key":"name","value":{"intValue":"7"}}]}]}]}]}`,
		"/loki/api/v1/push": `{"streams":[{"stream":{"service":"web"},"values":[["1767844800000000002","loki"]]}]}`,
	} {
		for range 2 { // Each body identifies itself, so the copy is suppressed.
			require.Equal(t, 2, n.cluster.sendWithRetries(http.MethodPost, path, n.key, body, "Content-Type", "application/json").status/100, path)
		}
		require.Equal(t, 400, n.cluster.sendWithRetries(http.MethodPost, path, n.key, body[:len(body)-1], "Content-Type", "application/json").status, path)
		require.Equal(t, 400, n.cluster.sendWithRetries(http.MethodPost, path, n.key, "\x0a\x7f", "Content-Type", "application/x-protobuf").status, path)
	}
	n.cluster.forceCompaction(t)
	require.Equal(t, `[["cart","error","otlp"],["web",null,"loki"]]`, n.queryRows(t, "SELECT service, level, message FROM logs ORDER BY _time"))
	require.Equal(t, `[["get",7,"server",1.5,"00f067aa0ba902b7"]]`, n.queryRows(t, "SELECT name, attributes.name, kind, duration_ms, span_id FROM spans"))
	reply := requireStatus(t, http.StatusOK, n.cluster.sendWithRetries(http.MethodGet, "/v1/traces/"+traceID, n.key, ""))
	trace := decodeJSON[struct{ Spans, Logs []any }](t, reply.body)
	require.Equal(t, []int{1, 1}, []int{len(trace.Spans), len(trace.Logs)})
}
