package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"
)

// Windows PowerShell writes UTF-16 with ">", UTF-8 with a byte order mark with -Encoding utf8, and Windows-1252 with Set-Content.
func TestCommandsReadWindowsEncodings(t *testing.T) {
	t.Parallel()
	_, admin := startTablesCluster(t)
	admin.requireStatus(200, "PUT /admin/v1/tenants/acme", `{}`)
	user := admin.createKey("acme", `{"scopes": ["admin", "query"]}`)
	encodeText := func(charset encoding.Encoding, text string) string {
		encoded, err := charset.NewEncoder().String("\r\n" + text + "\r\n")
		require.NoError(t, err)
		return encoded
	}
	const rules = `{"rules": [{"action": "redact", "pattern": "Müller"}]}`
	for _, test := range []struct {
		text                      string
		writeCommand, readCommand []string
	}{
		{rules, []string{"rules", "put", "-"}, []string{"rules", "show"}},
		{`{"id": "main", "title": "Müller"}`, []string{"dashboard", "put", "-"}, []string{"dashboard", "list"}},
		{`{"title": "Müller", "sql": "SELECT count(*) FROM logs"}`, []string{"alert", "put", "main", "--file", "-"}, []string{"alert", "list"}},
		{`SELECT 'Müller'`, []string{"query", "-"}, nil},
	} {
		for _, charset := range []encoding.Encoding{unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
			output := user.requireCommand(encodeText(charset, test.text), test.writeCommand...)
			if test.readCommand != nil {
				output = user.requireCommand("", test.readCommand...)
			}
			require.Contains(t, output, "Müller", test.writeCommand)
		}
		user.requireFailure("line 2 is not valid UTF-8", encodeText(charmap.Windows1252, test.text), test.writeCommand...)
	}
	user.requireStatus(400, "PUT /v1/rules", encodeText(charmap.Windows1252, rules))
}
