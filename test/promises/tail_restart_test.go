package promises

import (
	"encoding/json"
	"net/http"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTailPositionSurvivesCatalogRestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "tail", nil)
	n := c.createTenant(t, "tail", nil)
	n.ingestLogs(t, privateEvents)
	n.waitForRows(t, "logs", 3)
	body := encodeJSON(object{"table": "logs", "cursor": n.startTail(t, "logs")})
	n.ingestLogs(t, privateEvents)
	c.forceCompaction(t)
	c.signalNodes(t, syscall.SIGKILL, c.listNames("catalog")...)

	var status int
	var content []byte
	waitUntil(t, "a catalog answers", func() bool {
		reply := sendRequest(http.MethodPost, c.gatewayURLs[0]+"/v1/tail", n.key, body)
		status, content = reply.status, reply.body
		return status != http.StatusServiceUnavailable
	})
	require.Equal(t, http.StatusOK, status, "%s", content)
	var page struct{ Events []json.RawMessage }
	require.NoError(t, json.Unmarshal(content, &page))
	require.Len(t, page.Events, 3)
}
