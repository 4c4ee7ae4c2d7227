package otlp_test

import (
	"fmt"
	"testing"

	logspb "go.opentelemetry.io/proto/otlp/logs/v1"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/protocol/otlp"
	"github.com/zorvane/zorvane/test/knownbugs"
)

// A Collector drops a request that gets 413. The test divides the limit and the number of names by 64. See journal/limits-of-retries.md.
func TestKnownBugRequestWithTooManyDistinctNamesIsRefused(t *testing.T) {
	records := make([]*logspb.LogRecord, 1_000_000/64)
	for index := range records {
		name := fmt.Sprint("name", index)
		if knownbugs.IsControl() {
			name = "name"
		}
		records[index] = &logspb.LogRecord{Attributes: toAttributes(fields{name: "value"})}
	}
	result, err := otlp.DecodeLogsProtobuf(marshalProtobuf(t, newLogs(nil, nil, records...)), protocol.Options{MaxBatchBytes: 4 << 20, IsLastAttempt: true})
	if err == nil {
		result.Release()
	}
	knownbugs.ReportResult(t, err != nil, "the result of the decode is %v", err)
}
