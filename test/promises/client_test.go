package promises

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// object is a JSON object.
type object = map[string]any

var httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256}}

// response is the outcome of one HTTP attempt. status is 0 if no complete response arrived, and body is then the error.
type response struct {
	status int
	header http.Header
	body   []byte
}

func (r response) String() string { return fmt.Sprintf("%d %.600s", r.status, r.body) }

func (r response) isRetryable() bool {
	return r.status == 0 || r.status == http.StatusTooManyRequests || r.status == http.StatusServiceUnavailable
}

func (r response) getError() (code, message string) {
	var body struct {
		Error struct{ Code, Message string }
	}
	_ = json.Unmarshal(r.body, &body)
	return body.Error.Code, body.Error.Message
}

// checkErrorForm returns an error if an error response lacks the code, the message or a required Retry-After.
func (r response) checkErrorForm() error {
	if r.status < 400 {
		return nil
	}
	if code, message := r.getError(); code == "" || message == "" {
		return fmt.Errorf("error response has no code or no message: %s", r)
	}
	retryAfter := r.header.Get("Retry-After")
	if seconds, _ := strconv.Atoi(retryAfter); r.isRetryable() && (seconds < 1 || seconds > 5) {
		return fmt.Errorf("header Retry-After is %q, expected 1 to 5: %s", retryAfter, r)
	}
	return nil
}

// sendRequestContext makes one attempt. headers are pairs of name and value. The default content type is that of `curl -d`.
func sendRequestContext(ctx context.Context, method, url, token, body string, headers ...string) response {
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		panic(err)
	}
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	request.GetBody = nil // Otherwise net/http repeats some requests, and the history would lack those attempts.
	reply, err := httpClient.Do(request)
	if err != nil {
		return response{body: []byte(err.Error())}
	}
	defer reply.Body.Close()
	contents, err := io.ReadAll(reply.Body)
	if err != nil {
		return response{body: []byte(err.Error())}
	}
	return response{status: reply.StatusCode, header: reply.Header, body: contents}
}

func sendRequestWithTimeout(timeout time.Duration, method, url, token, body string, headers ...string) response {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return sendRequestContext(ctx, method, url, token, body, headers...)
}

func sendRequest(method, url, token, body string, headers ...string) response {
	return sendRequestWithTimeout(2*time.Minute, method, url, token, body, headers...)
}

func encodeJSON(value any) string {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return string(encoded)
}

// decodeJSON keeps the text of numbers, so that 64-bit integers are compared exactly.
func decodeJSON[T any](t *testing.T, text []byte) T {
	t.Helper()
	var value T
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	require.NoError(t, decoder.Decode(&value), "%.300s", text)
	return value
}

func requireStatus(t *testing.T, expected int, actual response) response {
	t.Helper()
	require.Equal(t, expected, actual.status, "%s", actual)
	require.NoError(t, actual.checkErrorForm())
	return actual
}

var gatewayCounter atomic.Uint64

func (c *cluster) selectGateway() string {
	return c.gatewayURLs[gatewayCounter.Add(1)%uint64(len(c.gatewayURLs))]
}

// sendWithRetries rotates over the gateways until the response is not retryable, or -promises.settle-timeout has passed.
func (c *cluster) sendWithRetries(method, path, token, body string, headers ...string) response {
	deadline := time.Now().Add(*settleTimeoutFlag)
	for {
		reply := sendRequest(method, c.selectGateway()+path, token, body, headers...)
		if !reply.isRetryable() || time.Now().After(deadline) {
			return reply
		}
		time.Sleep(200 * time.Millisecond)
	}
}

func (c *cluster) callAdmin(method, path, body string) response {
	return c.sendWithRetries(method, "/admin/v1"+path, *adminTokenFlag, body)
}

func (c *cluster) forceCompaction(t *testing.T) {
	t.Helper()
	requireStatus(t, http.StatusOK, c.callAdmin(http.MethodPost, "/compact", ""))
}

// tenant is a tenant with a key of both scopes.
type tenant struct {
	cluster        *cluster
	id, key, keyID string
}

// createTenant appends a random suffix to id on a cluster that outlives the test.
func (c *cluster) createTenant(t *testing.T, id string, limits object) *tenant {
	t.Helper()
	if c.directory == "" || c == sharedCluster {
		id += "-" + strings.ToLower(rand.Text()[:8])
	}
	created := &tenant{cluster: c, id: id}
	created.setLimits(t, limits)
	return created.createKey(t, "ingest", "query")
}

func (n *tenant) setLimits(t *testing.T, limits object) {
	t.Helper()
	if limits == nil {
		limits = object{}
	}
	requireStatus(t, http.StatusOK, n.cluster.callAdmin(http.MethodPut, "/tenants/"+n.id, encodeJSON(object{"limits": limits})))
}

// createKey returns the same tenant with a new key.
func (n *tenant) createKey(t *testing.T, scopes ...string) *tenant {
	t.Helper()
	reply := n.cluster.callAdmin(http.MethodPost, "/tenants/"+n.id+"/keys", encodeJSON(object{"scopes": scopes}))
	key := decodeJSON[struct{ ID, Key string }](t, requireStatus(t, http.StatusCreated, reply).body)
	return &tenant{cluster: n.cluster, id: n.id, key: key.Key, keyID: key.ID}
}

func (n *tenant) postJSON(path string, body object) response {
	return n.cluster.sendWithRetries(http.MethodPost, path, n.key, encodeJSON(body))
}

// sendLogs ingests with a new Idempotency-Key, so that retries are safe.
func (n *tenant) sendLogs(body string, headers ...string) response {
	headers = append([]string{"Idempotency-Key", rand.Text()}, headers...)
	return n.cluster.sendWithRetries(http.MethodPost, "/v1/ingest/logs", n.key, body, headers...)
}

func (n *tenant) ingestLogs(t *testing.T, body string, headers ...string) {
	t.Helper()
	requireStatus(t, http.StatusOK, n.sendLogs(body, headers...))
}

type queryResult struct {
	Columns    []string
	Rows       [][]any
	NextCursor string `json:"next_cursor"`
	Stats      queryStats
}

type queryStats struct {
	Snapshot   int64
	Stale      bool
	BytesRead  int      `json:"bytes_read"`
	LagSeconds *float64 `json:"lag_seconds"`
}

func (n *tenant) runQueryRequest(t *testing.T, request object) queryResult {
	t.Helper()
	reply := n.postJSON("/v1/query", request)
	require.Equal(t, http.StatusOK, reply.status, "%.300s: %s", encodeJSON(request), reply)
	return decodeJSON[queryResult](t, reply.body)
}

// queryRows returns the result's rows as compact JSON.
func (n *tenant) queryRows(t *testing.T, sql string) string {
	t.Helper()
	return encodeJSON(n.runQueryRequest(t, object{"sql": sql}).Rows)
}

// countRows counts the events of source, which is a table with an optional WHERE clause.
func (n *tenant) countRows(t *testing.T, source string) int {
	t.Helper()
	rowCount, err := strconv.Atoi(strings.Trim(n.queryRows(t, "SELECT count(*) FROM "+source), "[]"))
	require.NoError(t, err)
	return rowCount
}

// waitForRows waits, without forcing a compaction, until source has expected events, and fails if it has more.
func (n *tenant) waitForRows(t *testing.T, source string, expected int) {
	t.Helper()
	waitUntil(t, fmt.Sprintf("%s of %s has %d events", source, n.id, expected), func() bool { return n.countRows(t, source) >= expected })
	require.Equal(t, expected, n.countRows(t, source))
}

type fileListing struct {
	Snapshot int64
	Files    []struct {
		Object             string
		Offset, Size, Rows int
	}
}

func (l fileListing) sumRows() (rowCount int) {
	for _, file := range l.Files {
		rowCount += file.Rows
	}
	return rowCount
}

func (n *tenant) listFiles(t *testing.T, table string) fileListing {
	t.Helper()
	reply := n.cluster.callAdmin(http.MethodGet, "/tenants/"+n.id+"/files?table="+table, "")
	return decodeJSON[fileListing](t, requireStatus(t, http.StatusOK, reply).body)
}
