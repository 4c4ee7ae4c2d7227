package workload_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/workload"
)

// Published measurements depend on the exact bytes of the reference corpus.
func TestReferenceCorpusIsStable(t *testing.T) {
	for table, expected := range map[tenant.Table]string{
		tenant.Logs:   "d84ceee3807a1dd3",
		tenant.Spans:  "136d2fd142b31327",
		tenant.Events: "f332b2b3ec448f00",
	} {
		checksum := sha256.Sum256(workload.NewGenerator(workload.Config{Seed: 7}).AppendEvents(nil, table, 20_000))
		require.Equal(t, expected, hex.EncodeToString(checksum[:8]), "table %v", table)
	}
}

func parseEvents(t *testing.T, body []byte) (events []map[string]any) {
	t.Helper()
	for line := range bytes.Lines(body) {
		var event map[string]any
		require.NoError(t, json.Unmarshal(line, &event), "%s", line)
		events = append(events, event)
	}
	return events
}

func TestShapesContainReferenceEvents(t *testing.T) {
	for _, table := range tenant.BuiltinTables {
		referenceBody := workload.NewGenerator(workload.Config{Seed: 3}).AppendEvents(nil, table, 300)
		reference := parseEvents(t, referenceBody)
		for _, shape := range workload.Shapes[1:] {
			var parsed workload.Shape
			require.NoError(t, parsed.UnmarshalText([]byte(shape.String())))
			body := workload.NewGenerator(workload.Config{Seed: 3, Shape: parsed}).AppendEvents(nil, table, 300)
			require.NotEqual(t, referenceBody, body, "shape %v", shape)
			events := parseEvents(t, body)
			require.Len(t, events, len(reference))
			for i, event := range events {
				require.Subset(t, event, reference[i], "shape %v", shape)
			}
		}
	}
}

func TestKubernetesStreamsSharePods(t *testing.T) {
	metadataByPod, sharedCount := map[any]any{}, 0
	for stream := range uint64(2) {
		const eventCount = 40 * workload.RequestEventCount
		body := workload.NewGenerator(workload.Config{Seed: 5, Stream: stream, Shape: workload.Kubernetes}).AppendEvents(nil, tenant.Logs, eventCount)
		require.InDelta(t, 1200, len(body)/eventCount, 120)
		for _, event := range parseEvents(t, body) {
			metadata, _ := event["kubernetes"].(map[string]any)
			if line, _ := event["log"].(string); line[0] == '{' {
				require.True(t, json.Valid([]byte(line)), line)
			}
			if expected, exists := metadataByPod[metadata["pod_name"]]; stream == 0 {
				metadataByPod[metadata["pod_name"]] = metadata
			} else if exists {
				require.Equal(t, expected, metadata)
				sharedCount++
			}
		}
	}
	require.Greater(t, sharedCount, 1000)
}

func TestLogBlocksContinueEachOther(t *testing.T) {
	for _, shape := range []workload.Shape{workload.Kubernetes, workload.Journald, workload.Loki} {
		events := parseEvents(t, workload.NewLogBlockGenerator(shape, 5, 6).AppendEvents(nil, tenant.Logs, 2000))
		require.Contains(t, events[0]["timestamp"], "2027-01-01T00:01:00.000")
		require.Contains(t, events[1999]["timestamp"], "2027-01-01T00:01:00.999")
	}
}

func TestSetTimeAndAppendFields(t *testing.T) {
	generator := workload.NewGenerator(workload.Config{AppendFields: func(dst []byte) []byte { return append(dst, `,"extra":1`...) }})
	generator.AppendEvents(nil, tenant.Logs, 1000)
	generator.SetTime(time.Date(2030, time.March, 4, 5, 6, 7, 0, time.UTC))
	event := parseEvents(t, generator.AppendEvents(nil, tenant.Logs, 1))[0]
	require.Contains(t, event["timestamp"], "2030-03-04T05:06:07.000")
	require.EqualValues(t, 1, event["extra"])
}

func BenchmarkAppendEvents(b *testing.B) {
	generator := workload.NewGenerator(workload.Config{})
	var body []byte
	for i := 0; b.Loop(); i++ {
		body = generator.AppendEvents(body[:0], workload.GetMixTable(i), workload.RequestEventCount)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*workload.RequestEventCount), "ns/event")
}
