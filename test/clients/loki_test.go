package clients

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// testLoki sends 1,000 lines, padded to lineBytes, with winston-loki. The first reply is lost, and the library sends its batch again with newer lines.
func testLoki(t *testing.T, c *cluster, encoding string, lineBytes int) {
	skipWithoutWinstonLoki(t)
	key := c.createTenant(t, "loki-"+encoding+strconv.Itoa(lineBytes), nil)
	proxy := startFaultProxy(t, c.getNode(t, "gateway-0"), clusterNode{}, false, lostReply)
	output, err := exec.CommandContext(t.Context(), "node", "loki/send.js", proxy.URL, key, encoding, strconv.Itoa(lineBytes)).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), encoding+" after 1 failure")
	c.waitForResult(t, key, "SELECT count(DISTINCT message) FROM logs", "[[1000]]")
	c.callAPI(t, adminToken, http.MethodPost, "/admin/v1/compact", object{}, nil)
	require.Equal(t, `[[1000,1000,"checkout","warn"]]`,
		c.queryRows(t, key, `SELECT count(*), count(DISTINCT message), app, level FROM logs WHERE message LIKE 'café "%' GROUP BY 3, 4`))
}

// testLokiStreams sends 100 lines with 75 label sets through deploy/winston-loki.js. mode is "batched" or "unbatched".
func testLokiStreams(t *testing.T, c *cluster, mode string, expectedPushCount int) {
	skipWithoutWinstonLoki(t)
	key := c.createTenant(t, "loki-"+mode, nil)
	proxy := startFaultProxy(t, c.getNode(t, "gateway-0"), clusterNode{}, false)
	output, err := exec.CommandContext(t.Context(), "node", "loki/streams.js", proxy.URL, key, mode).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "sent "+strconv.Itoa(expectedPushCount)+" pushes")
	c.waitForResult(t, key, `SELECT count(*), count(DISTINCT message), count(DISTINCT "user") FROM logs`, "[[100,100,75]]")
}

// testLokiInvalidLines requires that no line stops later ones, and that only a line above the limit on a body is truncated.
func testLokiInvalidLines(t *testing.T, c *cluster) {
	skipWithoutWinstonLoki(t)
	key := c.createTenant(t, "loki-invalid", nil)
	proxy := startFaultProxy(t, c.getNode(t, "gateway-0"), clusterNode{}, false)
	output, err := exec.CommandContext(t.Context(), "node", "loki/invalid_lines.js", proxy.URL, key).CombinedOutput()
	require.NoError(t, err, "%s", output)
	c.waitForResult(t, key, `SELECT length(message), count(*), count("log.truncated") FROM logs GROUP BY 1 ORDER BY 1`,
		"[[5,9,0],[7,7,1],[8192,1,0],[33550336,1,0]]")
}

func TestSplitPushesTruncatesALineThatAProxyRefuses(t *testing.T) {
	t.Parallel()
	skipWithoutWinstonLoki(t)
	var laterCount, truncatedCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body) // An incomplete body fails the counts.
		if len(body) > 1<<20 {
			w.WriteHeader(http.StatusRequestEntityTooLarge)
			return
		}
		laterCount.Add(int64(bytes.Count(body, []byte(`"later"`))))
		truncatedCount.Add(int64(bytes.Count(body, []byte(`"log.truncated"`))))
	}))
	t.Cleanup(server.Close)
	output, err := exec.CommandContext(t.Context(), "node", "loki/invalid_lines.js", server.URL, "key").CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Equal(t, []int64{9, 2}, []int64{laterCount.Load(), truncatedCount.Load()})
}

func TestSplitPushesKeepsLinesIfEveryPushIsRefused(t *testing.T) {
	t.Parallel()
	skipWithoutWinstonLoki(t)
	server := startFailingServer(t, http.StatusBadRequest)
	output, err := exec.CommandContext(t.Context(), "node", "loki/clear_on_error.js", server.URL, "false").Output()
	require.NoError(t, err)
	// Each of the pushes of 11, 5, 2 and 1 lines, and of the truncated line, adds a line to the 30.
	require.Equal(t, "35\n", string(output))
}

func startFailingServer(t *testing.T, status int) *httptest.Server {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		w.WriteHeader(status)
	}))
	t.Cleanup(server.Close)
	return server
}

func TestSplitPushesFollowsClearOnError(t *testing.T) {
	t.Parallel()
	skipWithoutWinstonLoki(t)
	server := startFailingServer(t, http.StatusServiceUnavailable)
	for clearOnError, expected := range map[string]string{"false": "31\n", "true": "1\n"} {
		output, err := exec.CommandContext(t.Context(), "node", "loki/clear_on_error.js", server.URL, clearOnError).Output()
		require.NoError(t, err)
		require.Equal(t, expected, string(output), "clearOnError is %s", clearOnError)
	}
}

func TestSplitPushesSendsValuesThatHaveNoJSONForm(t *testing.T) {
	t.Parallel()
	skipWithoutWinstonLoki(t)
	bodies := make(chan []byte, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body) // An incomplete body fails the comparison.
		bodies <- body
		w.WriteHeader(http.StatusNoContent)
	}))
	t.Cleanup(server.Close)
	output, err := exec.CommandContext(t.Context(), "node", "loki/metadata.js", server.URL, "key").CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Len(t, bodies, 1)
	body := string(<-bodies)
	const cycle = `"<ref *1> { self: [Circular *1] }"`
	for _, expected := range []string{
		`"value":"0"`, `"value":"5"`, `"value":` + cycle, `"value":"{\"n\":1}"`, `000",` + cycle,
		`000","alone"`, `"stack":"Error: alone`, `000","with metadata"`, `"code":"7"`,
		`"code":"E1"`, `"order":"8"`, `"code":"E2"`, `"code":"E3"`,
		`"error.labels":"{\"app\":\"other\"}"`, `"error.timestamp":"9"`,
	} {
		require.Contains(t, body, expected)
	}
}

func skipWithoutWinstonLoki(t *testing.T) {
	if _, err := os.Stat("loki/node_modules"); err != nil {
		t.Skip("winston-loki is not installed: run `npm ci` in test/clients/loki")
	}
}
