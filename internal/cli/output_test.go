package cli

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
)

func newResult(t *testing.T, rows string, columns ...string) result {
	r := result{columns: columns}
	require.NoError(t, json.Unmarshal([]byte(rows), &r.rows))
	return r
}

func TestTableAlignsWideCharactersAndEscapesControls(t *testing.T) {
	var output strings.Builder
	require.NoError(t, newResult(t, `[["日本語", 9007199254740993], ["\u001b[2J\n\u202e", null]]`, "a", "n").writeTable(&output))
	require.Equal(t, strings.Join([]string{
		`a                  n`,
		`日本語             9007199254740993`,
		`\u001b[2J\n\u202e  NULL`, ``,
	}, "\n"), output.String())
}

func TestCSVKeepsTextAsText(t *testing.T) {
	var output strings.Builder
	require.NoError(t, newResult(t, `[["=1+1"], [" @x"], ["-1"], [-1], ["a,\"b\"\nc"], [null], ["\u001b]0;x\u0007"], [[1,"a"]]]`, "-a").writeCSV(&output))
	require.Equal(t, "'-a\n'=1+1\n' @x\n'-1\n-1\n\"a,\"\"b\"\"\nc\"\n\"\"\n\\u001b]0;x\\u0007\n\"[1,\"\"a\"\"]\"\n", output.String())
}

func TestJSONKeepsValuesAndHasNoControls(t *testing.T) {
	var output strings.Builder
	require.NoError(t, newResult(t, "[[\"\u009b\u007f\", [1,\n 2]], [9007199254740993, null]]", "a", "a").writeJSON(&output, true))
	require.Equal(t, "[\n"+`{"a":"\u009b\u007f","a_1":[1,2]},`+"\n"+`{"a":9007199254740993,"a_1":null}`+"\n]\n", output.String())
}

func TestCaretCountsDisplayWidth(t *testing.T) {
	err := pointAtMistake(&client.Error{Status: 400, ErrorDetail: api.ErrorDetail{Message: "bad", Position: 14}}, "SELECT\n\t'日本' ? x\nFROM")
	require.Equal(t, "HTTP 400: bad\n   '日本' ? x\n          ^", FormatError(err))
}

func TestEventFormats(t *testing.T) {
	event := api.Event{Time: time.Unix(0, 1500), Fields: []byte(`{"z":"a b","message":"hi","level":3,"a":[1]}`)}
	require.Equal(t, `1970-01-01T00:00:00.000Z hi a=[1] level=3 z="a b"`, formatEventAsText(event))
	event.Fields = []byte(`{}`)
	require.Equal(t, `{"_time":"1970-01-01T00:00:00.0000015Z"}`, formatEventAsJSON(event))
}

func TestParseTime(t *testing.T) {
	now := time.Date(2027, 1, 8, 4, 0, 0, 0, time.UTC)
	for value, expectedAge := range map[string]time.Duration{"15m": 15 * time.Minute, "1.5d": 36 * time.Hour, "2027-01-08": 4 * time.Hour, "2027-01-08T04:00:00+01:00": time.Hour} {
		parsed, err := parseTime("--start", value, now)
		require.NoError(t, err)
		require.Equal(t, expectedAge, now.Sub(*parsed), value)
	}
	_, err := parseTime("--start", "01/02/2027", now)
	require.ErrorContains(t, err, `--start is "01/02/2027"`)
}
