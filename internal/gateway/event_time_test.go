package gateway

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/metastore/metastoretest"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/test/knownbugs"
)

const eventWithZoneName = `{"id":1,"time":"2026-12-10 09:15:20","timezone":"America/Los_Angeles"}`

// sendAtVersions sends one of bodies at each of versions, and returns the replies and the records.
func sendAtVersions(t *testing.T, versions []int, bodies ...string) (replies []string, records []*storedRecord) {
	c := startTestCluster(t, 1)
	key := c.createTenant("acme", map[string]any{"event_id_field": "id"})
	receiptTimes := map[int64]bool{}
	for index, version := range versions {
		metastoretest.PutClusterVersion(t, c.metastore, version)
		c.waitUntil(func() bool { return c.gateways[0].Views.GetView().ClusterVersion == version })
		replies = append(replies, c.gateways[0].ingest(t, key, []byte(bodies[index])).body)
		for _, record := range c.listRecords() {
			if !receiptTimes[record.ReceiptTime] { // A hedge has that of its original.
				receiptTimes[record.ReceiptTime], records = true, append(records, record)
			}
		}
	}
	require.Len(t, records, len(versions))
	return replies, records
}

func TestTimesAreReviewedFromVersion4AndARetryKeepsItsRequestID(t *testing.T) {
	t.Parallel()
	replies, records := sendAtVersions(t, []int{release.ClusterVersion3, release.ClusterVersion4}, eventWithZoneName, eventWithZoneName)
	require.JSONEq(t, `{"accepted":1}`, replies[0])
	require.JSONEq(t, `{"accepted":1,"time_guessed":1}`, replies[1])
	for index, expectedHour := range []int{9, 17} {
		require.Equal(t, time.Date(2026, time.December, 10, expectedHour, 15, 20, 0, time.UTC).UnixNano(), records[index].Batch.Times[0])
	}
	require.Equal(t, records[0].RequestID, records[1].RequestID)
	firstTimes, _ := records[0].GetRequestTimes()
	anchorTime, _, _ := records[1].GetEarlierAnchor()
	require.Equal(t, firstTimes.AnchorTime, anchorTime)
}

func TestKnownBugRegroupedRetryAcrossTheRaiseHasAnotherKeyIfItsTimeIsCorrected(t *testing.T) {
	t.Parallel()
	versions := []int{release.ClusterVersion3, release.ClusterVersion4}
	if knownbugs.IsControl() {
		versions[0] = release.ClusterVersion4
	}
	_, records := sendAtVersions(t, versions, eventWithZoneName, eventWithZoneName+`{"message":"without an ID"}`)
	first, second := records[0].AppendEventKeys(nil), records[1].AppendEventKeys(nil)
	knownbugs.ReportResult(t, first[0] != second[0], "the event has the keys %x and %x", first[0].Key, second[0].Key)
}

// Cluster version 3 gives each pair one key, so keeping its keys would drop the second event.
func TestEventsThatOnlyTheReviewTellsApartHaveDistinctKeys(t *testing.T) {
	t.Parallel()
	_, records := sendAtVersions(t, []int{release.ClusterVersion4}, `
		{"id":1,"time":"2026-12-10 09:15:20","tz":"+02:00"}{"id":1,"time":"2026-12-10 09:15:20","tz":"-08:00"}
		{"id":2,"date":"2026-12-10 00:00:00","time":"09:15:20"}{"id":2,"date":"2026-12-10 00:00:00","time":"11:00:00"}`)
	keys := map[batch.RequestID]bool{}
	for _, eventKey := range records[0].AppendEventKeys(nil) {
		keys[eventKey.Key] = true
	}
	require.Len(t, keys, 4)
}

func TestDistinctIDsOfATableHaveDistinctKeys(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	key := c.createTenant("acme", map[string]any{"event_id_field": "id"})
	require.Equal(t, http.StatusOK, c.gateways[0].ingest(t, key, []byte("id,note\n1.1,a\n1.10,b\n"), "Content-Type", "text/csv").status)
	keys := map[batch.RequestID]bool{}
	for _, eventKey := range c.listRecords()[0].AppendEventKeys(nil) {
		keys[eventKey.Key] = true
	}
	require.Len(t, keys, 2)
	require.Contains(t, c.gateways[0].send(t, http.MethodGet, "/v1/identity", key, nil).body, `"event_id_field":"id"`)
}
