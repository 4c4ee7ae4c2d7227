package gateway

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestDroppedEventsAreNotBilled(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	ingestKey := c.createTenant("acme", nil)
	adminKey, err := c.newClient(0, testAdminToken).CreateKey(t.Context(), "acme", tenant.ScopeAdmin)
	require.NoError(t, err)
	require.NoError(t, c.newClient(0, adminKey.Secret).PutRules(t.Context(), api.Rule{Action: api.RuleDrop, Search: "level:debug"}))
	formatEvents := func(level string, textBytes int) string {
		return strings.Repeat(`{"time":"2027-01-08T04:00:00Z","level":"`+level+`","text":"`+strings.Repeat("x", textBytes)+`"}`+"\n", 100)
	}
	for _, textBytes := range [][2]int{{4, 2000}, {2000, 4}} {
		kept := formatEvents("info", textBytes[0])
		require.Equal(t, http.StatusOK, c.gateways[0].ingest(t, ingestKey, []byte(kept+formatEvents("debug", textBytes[1]))).status)
	}
	for _, record := range c.listRecords() {
		text, _ := record.Batch.Events()[0].Fields["text"].(string)
		require.InEpsilon(t, len(formatEvents("info", len(text))), record.GetIngestedBytes(), 0.05)
	}
	require.Len(t, c.listRecords(), 2)
}
