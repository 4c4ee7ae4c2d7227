package embedded_test

import (
	"encoding/json"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/embedded"
)

var expectedFields = map[string]string{
	`{"level":"error","http":{"status":503},"tags":[1, "a"],"no":null}` + "\n": `level="error" http.status=503 tags=[1,"a"]`,
	`{"id":18446744073709551615,"ratio":0.5,"ok":true,"text":"caf\u00e9"}`:     `id="18446744073709551615" ratio=0.5 ok=true text="café"`,
	`2027-01-08 INFO level=warn msg="disk \"a\" full" took=5ms`:                `level="warn" msg="disk \"a\" full" took="5ms"`,
	`{"a":[1,}`:  `a="[1,}"`,
	`plain text`: ``,
	strings.Repeat(`{"a":`, 1000) + "1" + strings.Repeat("}", 1000): ``,
}

func TestListFields(t *testing.T) {
	for line, expected := range expectedFields {
		var actual []string
		for name, content := range embedded.ListFields(line) {
			actual = append(actual, name+"="+string(content.AppendJSON(nil)))
			require.Equal(t, content, embedded.FindField(line, name))
		}
		require.Equal(t, expected, strings.Join(actual, " "), line)
	}
}

func FuzzFieldsRenderAsValidJSON(f *testing.F) {
	for line := range expectedFields {
		f.Add(line)
	}
	f.Fuzz(func(t *testing.T, line string) {
		for _, content := range embedded.ListFields(strings.ToValidUTF8(line, "")) {
			text := content.AppendJSON(nil)
			require.True(t, json.Valid(text) && utf8.Valid(text), "%q", text)
		}
	})
}
