package json_test

import (
	"bytes"
	stdjson "encoding/json"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/protocol/eventtime"
	"github.com/zorvane/zorvane/internal/ingest/protocol/json"
	"github.com/zorvane/zorvane/internal/ingest/protocol/protocoltest"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/workload"
)

// decodeWithStandardLibrary implements the ingest rules, without limits, on encoding/json.
func decodeWithStandardLibrary(t require.TestingT, body []byte) (events []batch.Event, isValid bool) {
	events = []batch.Event{}
	for decoder := stdjson.NewDecoder(bytes.NewReader(body)); ; {
		objects := make([]stdjson.RawMessage, 1)
		if err := decoder.Decode(&objects[0]); err != nil {
			return events, err == io.EOF //nolint:errorlint // Decode returns io.EOF unwrapped.
		}
		if array := objects[0]; array[0] == '[' {
			objects = nil
			require.NoError(t, stdjson.Unmarshal(array, &objects))
		}
		for _, object := range objects {
			if object[0] != '{' {
				return nil, false
			}
			events = append(events, buildExpectedEvent(t, object))
		}
	}
}

// flattenObject returns the name of each value, in order.
func flattenObject(t require.TestingT, object []byte, prefix string, values map[string][]stdjson.RawMessage) (names []string) {
	decoder := stdjson.NewDecoder(bytes.NewReader(object))
	_, err := decoder.Token()
	require.NoError(t, err)
	for decoder.More() {
		key, err := decoder.Token()
		require.NoError(t, err)
		var value stdjson.RawMessage
		require.NoError(t, decoder.Decode(&value))
		if name := fmt.Sprint(prefix, key); value[0] == '{' {
			names = append(names, flattenObject(t, value, name+".", values)...)
		} else if value[0] != 'n' {
			values[name], names = append(values[name], value), append(names, name)
		}
	}
	return names
}

func buildExpectedEvent(t require.TestingT, object []byte) batch.Event {
	values := map[string][]stdjson.RawMessage{}
	names := flattenObject(t, object, "", values)
	event := batch.Event{Time: receiptNanos, Fields: fields{}}
	nextIndexes := map[string]int{}
	// The rules that choose among the time fields have their own tests.
	selector := eventtime.Selector{HasField: func(name string) bool { return nextIndexes[name] > 0 }}
	selector.Reset(eventtime.Parser{ReceiptTime: time.Unix(0, receiptNanos)})
	var candidateNames []string
	for _, name := range names {
		text := []byte(values[name][nextIndexes[name]])
		nextIndexes[name]++
		if field := eventtime.LookupField([]byte(name)); field != nil {
			if text[0] == '"' {
				text = fmt.Append(nil, parseValue(t, text))
			}
			selector.AddValue(field, text)
			candidateNames = append(candidateNames, name)
		}
	}
	if selection := selector.SelectTime(); selection.HasTime {
		if event.Time = selection.UnixNanos; selection.ReplacedIndex >= 0 {
			delete(values, candidateNames[selection.ReplacedIndex])
		}
	}
	if raw := values["_time"]; raw != nil {
		values["_time_raw"] = append(values["_time_raw"], raw...)
		delete(values, "_time")
	}
	for name, occurrences := range values {
		var parsed []any
		for _, occurrence := range occurrences {
			parsed = append(parsed, parseValue(t, occurrence))
		}
		if event.Fields[name] = parsed; len(parsed) == 1 {
			event.Fields[name] = parsed[0]
		}
	}
	return event
}

func parseValue(t require.TestingT, text []byte) any {
	decoder := stdjson.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	var value any
	require.NoError(t, decoder.Decode(&value))
	return convertNumbers(value)
}

func convertNumbers(value any) any {
	switch value := value.(type) {
	case stdjson.Number:
		if integer, err := value.Int64(); err == nil {
			return integer
		}
		if float, err := value.Float64(); err == nil && strings.ContainsAny(string(value), ".eE") {
			return float
		}
		return string(value)
	case []any:
		for i := range value {
			value[i] = convertNumbers(value[i])
		}
	case map[string]any:
		for key := range value {
			value[key] = convertNumbers(value[key])
		}
	}
	return value
}

var (
	tokenPattern   = regexp.MustCompile(`"([^"\\\r\n]|\\[^\r\n])*"|[-+]?(NaN|Infinity|Inf|nan|inf)|-?0\d+|-?\d+(\.\d+)?([eE][-+]?\d+)?`)
	controlPattern = regexp.MustCompile(`[\x00-\x1f]`)
)

// quoteForbiddenValues rewrites the values that the decoder accepts beyond JSON as the strings that it stores.
func quoteForbiddenValues(body []byte) []byte {
	return tokenPattern.ReplaceAllFunc(body, func(token []byte) []byte {
		if stdjson.Valid(controlPattern.ReplaceAll(token, []byte("?"))) {
			return controlPattern.ReplaceAllFunc(token, func(control []byte) []byte { return fmt.Appendf(nil, `\u%04x`, control[0]) })
		}
		quoted, _ := stdjson.Marshal(strings.TrimSuffix(strings.TrimPrefix(string(token), `"`), `"`))
		return quoted
	})
}

func compareWithStandardLibrary(t require.TestingT, body []byte) {
	actual, err := protocoltest.Decode(t, json.Decode, body)
	if bytes.Contains(body, []byte(protocol.ByteOrderMark)) || err != nil && strings.Contains(err.Error(), "limit") {
		return
	}
	expected, isValid := decodeWithStandardLibrary(t, quoteForbiddenValues(body))
	require.Equal(t, isValid, err == nil, "body %q: error %v", body, err)
	if !isValid {
		return
	}
	for _, event := range actual.Events {
		for name, value := range event.Fields {
			if array, isArray := value.(batch.Array); isArray {
				event.Fields[name] = parseValue(t, []byte(array))
			}
		}
	}
	require.Equal(t, expected, actual.Events, "body %q", body)
}

func TestWorkloadMatchesStandardLibrary(t *testing.T) {
	for _, shape := range workload.Shapes {
		generator := workload.NewGenerator(workload.Config{Seed: 11, Shape: shape})
		for _, table := range tenant.BuiltinTables {
			compareWithStandardLibrary(t, generator.AppendEvents(nil, table, 300))
		}
	}
}

var (
	spaces = rapid.SampledFrom([]string{"", "", "", " ", "\r\n\t"})
	keys   = rapid.SampledFrom([]string{
		"a", "b", "a.b", "", `\u0061`, "\xff", "_time", "timestamp", "time", "ts", "@t",
		"fourteen_bytes", "a_key_longer_than_the_prefix_1", "a_key_longer_than_the_prefix_2",
	})
	stringParts = rapid.SampledFrom([]string{
		"x", "eight_by", " !#[]", "é", "\xc3", "\xa9", "\x7f", `\"`, `\\`, `\n`, `\u00e9`, `\ud83d`, `\ude00`, "\t", `\x`, "2027-01-08T04:00:00.5Z",
	})
	numbers = rapid.OneOf(
		rapid.StringMatching(`-?(0|[1-9][0-9]{0,20})(\.[0-9]{1,18})?([eE][-+]?[0-9]{1,3})?`),
		rapid.Map(rapid.Int64(), func(value int64) string { return strconv.FormatInt(value, 10) }))
)

func drawContainer(t *rapid.T, isObject bool, remainingDepth int) string {
	elements := make([]string, rapid.IntRange(0, 5).Draw(t, "length"))
	for i := range elements {
		if isObject {
			elements[i] = spaces.Draw(t, "space") + `"` + keys.Draw(t, "key") + `"` + spaces.Draw(t, "space") + ":"
		}
		elements[i] += spaces.Draw(t, "space") + drawValue(t, remainingDepth-1) + spaces.Draw(t, "space")
	}
	if isObject {
		return "{" + strings.Join(elements, ",") + "}"
	}
	return "[" + strings.Join(elements, ",") + "]"
}

func drawValue(t *rapid.T, remainingDepth int) string {
	switch choice := rapid.IntRange(0, 2+2*min(remainingDepth, 1)).Draw(t, "type"); choice {
	case 0:
		return `"` + strings.Join(rapid.SliceOfN(stringParts, 0, 6).Draw(t, "string"), "") + `"`
	case 1:
		return numbers.Draw(t, "number")
	case 2:
		return rapid.SampledFrom([]string{"true", "false", "null", "NaN", "-Infinity", "nan", "007"}).Draw(t, "literal")
	default:
		return drawContainer(t, choice == 3, remainingDepth)
	}
}

func TestGeneratedJSONMatchesStandardLibrary(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var body []byte
		for range 6 {
			body = append(body, drawContainer(t, true, 3)...)
		}
		body = bytes.Repeat(body, 2) // The second copy is parsed with predictions.
		compareWithStandardLibrary(t, body)
		for range 10 {
			index := rapid.IntRange(0, len(body)-1).Draw(t, "index")
			compareWithStandardLibrary(t, body[:index])
			mutated := bytes.Clone(body)
			mutated[index] = rapid.SampledFrom([]byte("{}[]\",:\\ \n\x00\x0c0-.en")).Draw(t, "byte")
			compareWithStandardLibrary(t, mutated)
		}
	})
}

func FuzzDecode(f *testing.F) {
	f.Add(workload.NewGenerator(workload.Config{Shape: workload.MixedTypes}).AppendEvents(nil, tenant.Events, 2))
	f.Add([]byte(`[{"a.b":"\ud83d\ude00","a":{"b":[1e5,{"c":null}]},"ts":"08/Jan/2027:04:00:00 +0000"},{"time":-1.5E-2}]`))
	f.Fuzz(func(t *testing.T, body []byte) {
		if !bytes.Contains(body, []byte("_time_raw")) { // The model does not order _time among repeated _time_raw.
			compareWithStandardLibrary(t, body)
		}
	})
}
