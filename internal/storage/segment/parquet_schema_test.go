package segment_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

// Trino reads a repeated group without the LIST annotation as NULL.
func TestOverflowColumnIsAnAnnotatedList(t *testing.T) {
	t.Parallel()
	file := writeEvents(t, generateVariedEvents(1100))
	rows := queryDuckDB(t, file, `SELECT list(concat_ws(' ', name, repetition_type, converted_type))[-6:] AS nodes FROM parquet_schema(FILE)`)
	nodes, err := json.Marshal(rows[0]["nodes"])
	require.NoError(t, err)
	require.JSONEq(t, `["_overflow REQUIRED LIST", "list REPEATED", "element REQUIRED", "name REQUIRED UTF8", "kind REQUIRED UTF8", "value REQUIRED UTF8"]`, string(nodes))
}

// The row reader of parquet-java refuses DELTA_BYTE_ARRAY pages unless created_by has the form that parquet.thrift describes.
func TestCreatedByHasAVersionAndABuild(t *testing.T) {
	t.Parallel()
	rows := queryDuckDB(t, writeEvents(t, generateVariedEvents(1)), "SELECT created_by FROM parquet_file_metadata(FILE)")
	require.Regexp(t, `^zorvane version \d+\.\d+\.\d+ \(build \w+\)$`, rows[0]["created_by"])
}
