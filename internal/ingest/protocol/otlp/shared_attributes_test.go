package otlp_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	logspb "go.opentelemetry.io/proto/otlp/logs/v1"

	"github.com/zorvane/zorvane/internal/ingest/protocol/otlp"
	"github.com/zorvane/zorvane/internal/ingest/protocol/protocoltest"
)

func TestSharedAttributesPastTheBatchLimitAreKeptInTheOverflowField(t *testing.T) {
	const recordCount = 16384
	wide := newWideFields(2100)
	record := &logspb.LogRecord{Body: toValue("up"), Attributes: toAttributes(fields{"status": "ok"})}
	records := slices.Repeat([]*logspb.LogRecord{record}, recordCount)
	narrow := fields{"service.name": "web", "host": "a"}
	for overflowName, request := range map[string]*logspb.LogsData{
		"resource._overflow": newLogs(wide, nil, records...),
		"scope._overflow":    newLogs(nil, wide, records...),
	} {
		request.ResourceLogs = append(request.ResourceLogs, newLogs(narrow, nil, record).ResourceLogs...)
		events := protocoltest.MustDecode(t, otlp.DecodeLogsProtobuf, marshalProtobuf(t, request)).Events
		require.Len(t, events, recordCount+1)
		overflow := fmt.Sprint(events[0].Fields[overflowName])
		require.Equal(t, fields{"message": "up", "status": "ok", overflowName: overflow}, events[recordCount-1].Fields)
		var actual fields
		require.NoError(t, json.Unmarshal([]byte(overflow), &actual))
		require.Equal(t, wide, actual)
		require.Equal(t, fields{"message": "up", "status": "ok", "service": "web", "service.name": "web", "host": "a"}, events[recordCount].Fields)
	}
}
