package json_test

import (
	"fmt"
	"math"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/protocol/json"
	"github.com/zorvane/zorvane/internal/ingest/protocol/protocoltest"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/tenant"
)

type fields = map[string]any

const receiptNanos = protocoltest.ReceiptNanos

func mustDecode(t *testing.T, body string) protocoltest.Decoded {
	t.Helper()
	return protocoltest.MustDecode(t, json.Decode, []byte(body))
}

func checkEvent(t *testing.T, body string, expectedTime int64, expected fields) {
	t.Helper()
	// The second copy is parsed with predicted keys.
	event := batch.Event{Time: expectedTime, Fields: expected}
	require.Equal(t, []batch.Event{event, event}, mustDecode(t, body+body+strings.Repeat(" ", 100)).Events)
}

func checkError(t *testing.T, body, expected string) {
	t.Helper()
	_, err := protocoltest.Decode(t, json.Decode, []byte(body))
	require.ErrorContains(t, err, expected)
	checkEvent(t, `{"a":"next request"}`, receiptNanos, fields{"a": "next request"})
}

func TestFraming(t *testing.T) {
	expected := []batch.Event{{Time: receiptNanos, Fields: fields{"a": int64(1)}}, {Time: receiptNanos, Fields: fields{}}}
	for _, body := range []string{
		"{\"a\":1}\n{}\n", `{"a":1}{}`, "\ufeff{\"a\":1}\r\n\r\n\ufeff{}", `[{"a":1},{}]`, `[{"a":1}][][{}]`,
		"[\n  {\n    \"a\" : 1\n  } ,\n  { }\n]\n",
	} {
		require.Equal(t, expected, mustDecode(t, body).Events, body)
	}
	for _, body := range []string{"", " \r\n", "\ufeff", "[ ]"} {
		require.Empty(t, mustDecode(t, body).Events)
	}
}

func TestValues(t *testing.T) {
	check := func(body string, expected fields) { t.Helper(); checkEvent(t, body, receiptNanos, expected) }
	check(`{"a":{"b":{"c":true},"d":false,"e":{},"f":null},"":{"":""}}`, fields{"a.b.c": true, "a.d": false, ".": ""})
	check(`{"max":9223372036854775807,"min":-9223372036854775808}`, fields{"max": int64(math.MaxInt64), "min": int64(math.MinInt64)})
	check(`{"a":9223372036854775808,"b":-9223372036854775809,"c":18446744073709551617,"d":1e999}`,
		fields{"a": "9223372036854775808", "b": "-9223372036854775809", "c": "18446744073709551617", "d": "1e999"})
	check(`{"a":1.0,"b":-0.25,"c":1E3,"d":0.30000000000000004}`, fields{"a": 1.0, "b": -0.25, "c": 1000.0, "d": 0.30000000000000004})
	check(`{"a\n\u00e9":"\"\\\/\b\ud83d\ude00\ud83d\u0041\u0000"}`, fields{"a\né": "\"\\/\b😀\ufffdA\x00"})
	check("{\"a\xff\":\"\xc3\",\"b\":[\"\xa9\",\"\\udc00\"]}", fields{"a\ufffd": "\ufffd", "b": batch.Array("[\"\ufffd\",\"\ufffd\"]")})
	check(`{"a":[ 1.50, 99999999999999999999, "x \u0041", null, { "b" : [ ] } ],"b":[]}`,
		fields{"a": batch.Array(`[1.50,99999999999999999999,"x \u0041",null,{"b":[]}]`), "b": batch.Array("[]")})
}

func TestValuesThatJSONForbidsAreKeptAsText(t *testing.T) {
	check := func(body string, expected fields) { t.Helper(); checkEvent(t, body, receiptNanos, expected) }
	check(`{"a":NaN,"b":Infinity,"c":-Infinity,"d":+Inf,"e":nan,"ts":nan}`,
		fields{"a": "NaN", "b": "Infinity", "c": "-Infinity", "d": "+Inf", "e": "nan", "ts": "nan"})
	check(`{"status":000,"zip":01234}`, fields{"status": "000", "zip": "01234"})
	check("{\"a\":\"\x1b[31m\tb\\n\"}", fields{"a": "\x1b[31m\tb\n"})
	check(`{"path":"C:\Users\tom","request":"\x16\x03"}`, fields{"path": `C:\Users\tom`, "request": `\x16\x03`})
	check("{\"a\":[NaN,null,nan,007,{\"\\q\":\"\t\"}]}", fields{"a": batch.Array(`["NaN",null,"nan","007",{"\\q":"\t"}]`)})
}

func TestRepeatedNames(t *testing.T) {
	check := func(body string, expected fields) { t.Helper(); checkEvent(t, body, receiptNanos, expected) }
	check(`{"a":"x\n","a":2,"a":3.0,"a":[4],"a":null,"a":true}`, fields{"a": batch.Array(`["x\n",2,3.0,[4],true]`)})
	check(`{"a.b":1,"a":{"b":2},"a":3,"\u0061.b":4}`, fields{"a.b": batch.Array("[1,2,4]"), "a": int64(3)})
	check(`{"a":null,"a":1}`, fields{"a": int64(1)})
	check("{\"\xfe\":1,\"\xff\":2}", fields{"\ufffd": batch.Array("[1,2]")})
	events := mustDecode(t, `{"a":"x","a":"y"}{"a":"z"}{"a":"x"}{"a":["x","y"]}`).Events
	for i, expected := range []any{batch.Array(`["x","y"]`), "z", "x", batch.Array(`["x","y"]`)} {
		require.Equal(t, fields{"a": expected}, events[i].Fields)
	}
}

func TestEventTime(t *testing.T) {
	const seconds = 1_799_380_800 * int64(time.Second)
	for _, name := range []string{"_time", "timestamp", "@timestamp", "time", "ts", "date"} {
		checkEvent(t, `{"`+name+`":"2027-01-08T04:00:00.000000001Z"}`, seconds+1, fields{})
		checkEvent(t, `{"`+name+`":1799380800.123456789}`, seconds+123456789, fields{})
	}
	checkEvent(t, `{"date":1799380801,"ts":"1799380800000","time":"soon"}`, seconds, fields{"date": int64(1799380801), "time": "soon"})
	checkEvent(t, `{"timestamp":1799380801,"_time":1799380800}`, seconds, fields{"timestamp": int64(1799380801)})
	checkEvent(t, `{"time":"08\/Jan\/2027:05:00:00 +0100"}`, seconds, fields{})
	checkEvent(t, `{"_time":"soon","ts":1799380800}`, seconds, fields{"_time_raw": "soon"})
	checkEvent(t, `{"_time":true,"_time_raw":1}`, receiptNanos, fields{"_time_raw": batch.Array("[1,true]")})
	checkEvent(t, `{"_time":{"ts":1799380800},"ts":null}`, receiptNanos, fields{"_time.ts": int64(1799380800)})
	checkEvent(t, `{"ts":1799380800,"ts":1799380801}`, receiptNanos, fields{"ts": batch.Array("[1799380800,1799380801]")})
	checkEvent(t, `{"time":0.25,"date":20270108}`, receiptNanos, fields{"time": 0.25, "date": int64(20270108)})
	checkEvent(t, `{"time":"1970-01-01T00:00:01Z"}`, int64(time.Second), fields{})
	checkEvent(t, `{"_time":0}`, 0, fields{})
	checkEvent(t, `{"timestamp":0}`, receiptNanos, fields{"timestamp": int64(0)})
}

func TestSelfIdentifying(t *testing.T) {
	never, inSpans, always := [2]bool{}, [2]bool{false, true}, [2]bool{true, true}
	for body, expected := range map[string][2]bool{
		`{"a":1}`:                                        never,
		`{"ts":"2027-01-08T04:00:00.000Z"}`:              never,
		`{"ts":1799380800000}`:                           never,
		`{"ts":1799380800,"date":1799380800.5}`:          never,
		`{"span_id":null}{"span_id":""}{"span_id":"00"}`: never,
		`{"a":{"span_id":"1"}}`:                          never,
		`{"_time":1}{"_time":2}{"_time":1}{}`:            never,
		`{"_time":1}{"_time":2}{"_time":1}{"_time":0}`:   never,
		`{}{"ts":1799380800001}`:                         always,
		`{"span_id":""}{"span_id":"0a"}`:                 inSpans,
		`{"span_id":7}`:                                  inSpans,
	} {
		for _, table := range []tenant.Table{tenant.Logs, tenant.Spans} {
			result, err := json.Decode([]byte(body), protocol.Options{Table: table})
			require.NoError(t, err)
			require.Equal(t, expected[table.Code()], result.SelfIdentifying, "%s in %s", body, table)
			result.Release()
		}
	}
}

func TestSyntaxErrors(t *testing.T) {
	checkError(t, "{}\n\n{\"é\" 1}", `line 3, column 6: expected ':' after the key, found '1'`)
	checkError(t, "{}\n{\"a\":1\n", "line 2, column 7: expected ',' or '}', found the end of the body")
	checkError(t, "{\"a\":\"x\n{}", "line 1, column 8: a string is not closed")
	checkError(t, `{"a":"x`, "expected a closing quote")
	checkError(t, `{"a":None}`, "expected a value, found 'N'")
	checkError(t, "PK\x03\x04", "the body is ZIP archive")
	checkError(t, `{"a":1,}`, "expected a quoted key")
	checkError(t, `[{},]`, "expected a JSON object")
	checkError(t, `[1]`, "expected a JSON object")
	checkError(t, `{"a":"x","a":"y","ts":1,`, "the end of the body")
	checkError(t, "\x1f\x8b\x08", "Content-Encoding: gzip")
	checkError(t, "\xff\xfe{\x00}\x00", "UTF-16")
}

func TestErrorCodes(t *testing.T) {
	for body, code := range map[string]string{
		"{":                                protocol.CodeInvalidJSON,
		strings.Repeat(`{"a":`, 101) + "{": protocol.CodeEventLimit,
		strings.Repeat(" ", protocol.MaxBodyBytes+1): protocol.CodeTooLarge,
	} {
		_, err := json.Decode([]byte(body), protocol.Options{})
		require.Equal(t, code, apierror.From(err).Code)
	}
}

func joinMembers(count int, format string) string {
	members := make([]string, count)
	for i := range members {
		members[i] = fmt.Sprintf(format, i)
	}
	return strings.Join(members, ",")
}

func TestLimits(t *testing.T) {
	for _, nest := range []func(depth int) string{
		func(depth int) string { return strings.Repeat(`{"a":`, depth) + "1" + strings.Repeat("}", depth) },
		func(depth int) string {
			return `[{"a":` + strings.Repeat("[", depth-1) + strings.Repeat("]", depth-1) + "}]"
		},
		func(depth int) string {
			return `{"ts":` + strings.Repeat("[", depth-1) + strings.Repeat("]", depth-1) + "}"
		},
	} {
		mustDecode(t, nest(100))
		checkError(t, nest(101), "limit of 100 levels")
		checkError(t, nest(100_000), "limit of 100 levels")
	}
	for _, format := range []string{`"f%d":1`, `"f":%d`, `"ts":%d`} {
		mustDecode(t, "{"+joinMembers(10_000, format)+"}")
		checkError(t, "{}\n{"+joinMembers(10_001, format)+"}", "limit of 10000 fields")
	}
	mustDecode(t, `{"a":{"`+strings.Repeat("n", 1022)+`":1}}`)
	checkError(t, `{"a":{"`+strings.Repeat("n", 1023)+`":1}}`, "line 1, column 7: a field name exceeds the limit of 1024 bytes")
	checkError(t, strings.Repeat(" ", protocol.MaxBodyBytes+1), "limit of 33554432 bytes")
}

func TestNameExpansionIsBounded(t *testing.T) {
	var body strings.Builder
	for i := range 20 {
		fmt.Fprintf(&body, `{"%01000d":{%s}}`, i, joinMembers(10_000, `"%d":null`))
	}
	checkError(t, body.String(), "split the request")
}

// A parser that is quadratic in the number of names exceeds the test timeout.
func TestNewNameInEveryEvent(t *testing.T) {
	const eventCount = 200_000
	result, err := json.Decode([]byte("["+joinMembers(eventCount, `{"name_%[1]d":%[1]d}`)+"]"), protocol.Options{})
	require.NoError(t, err)
	defer result.Release()
	require.Len(t, result.Batch.Columns, eventCount)
	require.Less(t, len(batch.AppendRecord(nil, batch.Header{}, result.Batch)), 30*eventCount)
}

func TestPooledDecodersDoNotShareValues(t *testing.T) {
	var group sync.WaitGroup
	for tenantIndex := range 8 {
		group.Go(func() {
			for i := range 200 {
				value, name := fmt.Sprint("value-", tenantIndex, "-", i), fmt.Sprint("name-", tenantIndex)
				body := fmt.Sprintf(`{"a":%[1]q,%[2]q:%[1]q}`, value, name)
				_, err := json.Decode([]byte(body+`{"ts":1,"a":"x","a":`), protocol.Options{})
				assert.Error(t, err)
				result, err := json.Decode([]byte(body), protocol.Options{ReceiptTime: time.Unix(0, 0)})
				if !assert.NoError(t, err) {
					return
				}
				assert.Equal(t, []batch.Event{{Fields: fields{"a": value, name: value}}}, result.Batch.Events())
				assert.Equal(t, value, string(result.Batch.Columns[0].Dictionary.Data))
				result.Release()
			}
		})
	}
	group.Wait()
}

func TestText(t *testing.T) {
	decoded := protocoltest.MustDecode(t, json.DecodeText, []byte("\ufeffone\r\n\r\n \t\n  {\"ts\":1.5} \ncaf\xe9"))
	require.Equal(t, protocoltest.Decoded{Events: []batch.Event{
		{Time: receiptNanos, Fields: fields{"message": "one"}},
		{Time: receiptNanos, Fields: fields{"message": `  {"ts":1.5} `}},
		{Time: receiptNanos, Fields: fields{"message": "caf\ufffd"}},
	}}, decoded)
	_, err := protocoltest.Decode(t, json.DecodeText, []byte("\xff\xfea\x00"))
	require.ErrorContains(t, err, "UTF-16")
}
