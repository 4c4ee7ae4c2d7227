package otlp_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/protocol/otlp"
	"github.com/zorvane/zorvane/internal/ingest/protocol/protocoltest"
)

func TestJSONOfOldSDKs(t *testing.T) {
	const groups = `[{"instrumentationLibrary":{"name":"a"},"logRecords":[{"timeUnixNano":{"low":-1,"high":400000000}}]}]`
	for _, members := range []string{`"instrumentationLibraryLogs":` + groups, `"scopeLogs":` + groups + `,"instrumentationLibraryLogs":` + groups} {
		events := protocoltest.MustDecode(t, otlp.DecodeLogsJSON, []byte(`{"resourceLogs":[{`+members+`}]}`)).Events
		require.Len(t, events, 1)
		require.EqualValues(t, 400000001<<32-1, events[0].Time)
		require.Equal(t, "a", events[0].Fields["scope.name"])
	}
}

func TestJSONInAnotherFormatIsRefused(t *testing.T) {
	_, err := protocoltest.Decode(t, otlp.DecodeLogsJSON, []byte(`{"message":"up"}`))
	require.ErrorContains(t, err, `no member "resourceLogs"`)
	require.Empty(t, protocoltest.MustDecode(t, otlp.DecodeLogsJSON, []byte(`{}{"resourceLogs":[],"future":1}`)).Events)
}
