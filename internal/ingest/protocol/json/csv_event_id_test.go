package json_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/protocol/json"
)

func TestEventIDOfATableDependsOnlyOnItsCell(t *testing.T) {
	t.Parallel()
	for cell, expected := range map[string]any{
		"7": int64(7), "1042.1": 1042.1, "1042.10": "1042.10", "7.0": 7.0, "7.00": "7.00", "9007199254740993.0": "9007199254740993.0", "-0": "-0", "1e+2": "1e+2", `"12,345"`: "12,345",
		"1799575200.000000001": "1799575200.000000001",
	} {
		for _, otherRow := range []string{"", "103505.5,b\n", "\"1,5\",b\n"} {
			result, err := json.DecodeCSV([]byte("id,note\n"+cell+",a\n"+otherRow), protocol.Options{EventIDField: "id"})
			require.NoError(t, err)
			require.Equal(t, expected, result.Batch.Events()[0].Fields["id"], "%s before %q", cell, otherRow)
			result.Release()
		}
	}
}
