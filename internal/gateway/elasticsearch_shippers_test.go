package gateway

import (
	"bytes"
	"compress/gzip"
	"encoding/base64"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const bulkAction = `{"create":{"_index":"web"}}` + "\n" + `{"message":"up"}` + "\n"

// compressWithoutTrailer returns a gzip stream that is flushed after each part, and never closed.
func compressWithoutTrailer(t *testing.T, parts ...string) []byte {
	var buffer bytes.Buffer
	writer := gzip.NewWriter(&buffer)
	for _, part := range parts {
		_, err := writer.Write([]byte(part))
		require.NoError(t, err)
		require.NoError(t, writer.Flush())
	}
	return buffer.Bytes()
}

func TestBulkAcceptsFlushedGzipButNoTruncatedBody(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	key := c.createTenant("acme", nil)
	sendGzip := func(path string, body []byte) reply {
		return c.gateways[0].send(t, http.MethodPost, path, key, body, "Content-Encoding", "gzip")
	}
	flushed := compressWithoutTrailer(t, bulkAction+bulkAction)
	for length := 1; length < len(flushed); length++ {
		require.Contains(t, sendGzip("/elasticsearch/_bulk", flushed[:length]).body, "invalid_encoding", "the first %d bytes", length)
	}
	complete := compressGzip([]byte(bulkAction))
	for name, body := range map[string][]byte{
		"flush within a line":     compressWithoutTrailer(t, strings.TrimSuffix(bulkAction, "\n")),
		"flush of no data":        compressWithoutTrailer(t, ""),
		"cut at a periodic flush": compressWithoutTrailer(t, bulkAction, bulkAction),
		"cut before the trailer":  complete[:len(complete)-8],
		"cut in a later member":   slices.Concat(complete, flushed),
	} {
		require.Contains(t, sendGzip("/elasticsearch/_bulk", body).body, "invalid_encoding", name)
	}
	sendGzip("/v1/ingest/logs", flushed).requireError(t, http.StatusBadRequest, "invalid_encoding")
	require.Empty(t, c.listRecords())

	const actionCount = 120 // 20 MiB, at which Logstash splits a batch
	largeAction := `{"index":{}}` + "\n" + `{"message":"` + strings.Repeat("x", 174_000) + `"}` + "\n"
	response := sendGzip("/elasticsearch/_bulk", compressWithoutTrailer(t, strings.Repeat(largeAction, actionCount)))
	require.Equal(t, actionCount, strings.Count(response.body, `"status":201`), "%.200s", response.body)
	require.Len(t, c.listRecords(), 1)
}

func TestAPIKeyScheme(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	key := c.createTenant("acme", nil)
	encode := func(text string) string { return base64.StdEncoding.EncodeToString([]byte(text)) }
	for header, expectedStatus := range map[string]int{
		"ApiKey " + encode("any:"+key): http.StatusOK,
		"apikey " + encode(":"+key):    http.StatusOK,
		"ApiKey " + key:                http.StatusOK,
		"ApiKey any:" + key:            http.StatusOK,
		"ApiKey " + encode("any:x"):    http.StatusUnauthorized,
		"ApiKey " + encode(key+":"):    http.StatusUnauthorized,
		"ApiKey":                       http.StatusUnauthorized,
	} {
		response := c.gateways[0].send(t, http.MethodPost, "/elasticsearch/_bulk", "", []byte(bulkAction), "Authorization", header)
		assert.Equal(t, expectedStatus, response.status, header)
	}
}

func TestElasticsearchSetupRequests(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	key := c.createTenant("acme", nil)
	sendRequest := func(request string) reply {
		method, path, _ := strings.Cut(request, " ")
		return c.gateways[0].send(t, method, "/elasticsearch"+path, key, []byte(`{}`))
	}
	for _, request := range []string{
		"GET ", "HEAD /", "GET /_license?human=false", "GET /_xpack", "HEAD /ecs-logstash", "GET /_alias/filebeat",
		"PUT /%3Cecs-logstash-%7Bnow%2Fd%7D-000001%3E", "HEAD /_index_template/web", "PUT /_index_template/web", "PUT /_template/web",
		"PUT /_component_template/web", "PUT /_ilm/policy/web", "PUT /_data_stream/web", "GET /_ingest/pipeline/nginx",
		"PUT /_ingest/pipeline/nginx", "GET /web/_refresh", "POST /web,pino/_refresh", "POST /_refresh",
	} {
		response := sendRequest(request)
		assert.Equal(t, http.StatusOK, response.status, request)
		assert.Equal(t, "Elasticsearch", response.header.Get("X-Elastic-Product"), request)
	}
	// A success would discard a document, or pass for an empty result.
	for _, request := range []string{"PUT /web/_doc/1", "POST /web/_doc", "PUT /web/_create/1", "POST /web", "GET /_search", "POST /web/_search", "GET /_bulk", "DELETE /web"} {
		assert.Equal(t, http.StatusNotFound, sendRequest(request).status, request)
	}
	require.Empty(t, c.listRecords())
}
