package loki_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/protocol/loki"
	"github.com/zorvane/zorvane/internal/ingest/protocol/protocoltest"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

type failureRecorder struct{ hasFailed bool }

func (r *failureRecorder) Errorf(string, ...any) { r.hasFailed = true }

func (r *failureRecorder) FailNow() {}

func TestCompareEventsChecksOverflowFields(t *testing.T) {
	longName := strings.Repeat("n", batch.MaxNameBytes+1)
	for index, test := range []struct {
		labelName string
		expected  fields
		isEqual   bool
	}{
		{longName, fields{"message": "x", longName: "b"}, true},
		{longName, fields{"message": "y", longName: "b"}, false},
		{longName, fields{"message": "x", longName: "c"}, false},
		{longName, fields{"message": "x"}, false},
		{"labels._overflow", fields{"message": "x"}, false},
	} {
		var recorder failureRecorder
		body := `{"streams":[{"stream":{"` + test.labelName + `":"b"},"values":[["1799380800000000001","x"]]}]}`
		protocoltest.CompareEvents(&recorder, []batch.Event{{Time: 1799380800000000001, Fields: test.expected}}, loki.DecodeJSON, []byte(body))
		require.Equal(t, test.isEqual, !recorder.hasFailed, "case %d", index)
	}
}
