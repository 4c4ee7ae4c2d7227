package tenant

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"
)

func mustParseTable(t *testing.T, name string) Table {
	t.Helper()
	table, err := ParseTable(name)
	require.NoError(t, err)
	return table
}

func TestParseTable(t *testing.T) {
	for _, expected := range BuiltinTables {
		require.Equal(t, expected, mustParseTable(t, expected.String()))
	}
	audit := mustParseTable(t, "audit")
	require.Equal(t, audit, mustParseTable(t, strings.Clone("audit")))
	require.False(t, audit.IsBuiltin())
	mustParseTable(t, strings.Repeat("a", MaxTableNameLength))
	for _, name := range []string{"", "Audit", "1a", "_a", "a-b", "a.b", "a/b", "a\n", strings.Repeat("a", MaxTableNameLength+1)} {
		_, err := ParseTable(name)
		require.Error(t, err, name)
	}
}

func TestTableOrder(t *testing.T) {
	expected := []Table{Logs, Spans, Events, mustParseTable(t, "audit"), mustParseTable(t, "debug")}
	actual := slices.Clone(expected)
	slices.Reverse(actual)
	slices.SortFunc(actual, Table.Compare)
	require.Equal(t, expected, actual)
}

func TestTableEncodings(t *testing.T) {
	for table, expectedIdentity := range map[Table]string{Logs: "\x00", Spans: "\x01", Events: "\x02", mustParseTable(t, "audit"): "\x03\x05audit"} {
		require.Equal(t, expectedIdentity, string(table.AppendIdentity(nil)))
		var fromCBOR, fromJSON Table
		encoded, err := cbor.Marshal(table)
		require.NoError(t, err)
		require.NoError(t, cbor.Unmarshal(encoded, &fromCBOR))
		require.Equal(t, table, fromCBOR)
		if table.IsBuiltin() { // Release 0.2.0 decodes an integer.
			var code uint8
			require.NoError(t, cbor.Unmarshal(encoded, &code))
			require.Equal(t, table.Code(), code)
		}
		encoded, err = json.Marshal(table)
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(encoded, &fromJSON))
		require.Equal(t, table, fromJSON)
	}
	_, err := DecodeTable(NamedTableCode+1, nil)
	require.Error(t, err)
}
