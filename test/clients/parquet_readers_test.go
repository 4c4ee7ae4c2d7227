package clients

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"
)

// summarizeEvents returns the number of events, and the sum of their sequence numbers and message lengths.
func summarizeEvents(events []object) string {
	sum := 0
	for _, event := range events {
		sum += int(event["sequence"].(int64)) + len(event["message"].(string))
	}
	return fmt.Sprintln(len(events), sum)
}

// summarizeWithParquetGo decodes every column of files, and returns the result of summarizeEvents.
func summarizeWithParquetGo(t *testing.T, files [][]byte) string {
	var events []object
	for _, data := range files {
		for reader := parquet.NewReader(bytes.NewReader(data)); ; {
			event := object{}
			err := reader.Read(&event)
			if errors.Is(err, io.EOF) {
				break
			}
			require.NoError(t, err)
			events = append(events, object{"sequence": event["sequence"], "message": event["message"]})
		}
	}
	return summarizeEvents(events)
}

// summarizeWithPolars is summarizeWithParquetGo for Polars.
func summarizeWithPolars(t *testing.T, files [][]byte) string {
	if binaries, _ := filepath.Glob("polars/node_modules/nodejs-polars-*"); len(binaries) == 0 {
		t.Skip("nodejs-polars is not installed: run `npm ci` in test/clients/polars, with Node.js 22 or later")
	}
	arguments := []string{"polars/read.js"}
	for _, data := range files {
		path := filepath.Join(t.TempDir(), "segment.parquet")
		require.NoError(t, os.WriteFile(path, data, 0o600))
		arguments = append(arguments, path)
	}
	output, err := exec.CommandContext(t.Context(), "node", arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}
