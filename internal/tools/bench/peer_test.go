package bench

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRunPeerTranslatesRequestsAndForcesMerges(t *testing.T) {
	t.Parallel()
	var rowCount, cpuSeconds atomic.Int64
	mux := http.NewServeMux()
	mux.HandleFunc("POST /insert/jsonline", func(w http.ResponseWriter, r *http.Request) {
		reader, err := gzip.NewReader(r.Body)
		if err != nil || r.Header.Get("AccountID") != "1" || r.Header.Get("Authorization") != "" || !r.URL.Query().Has("extra_fields") {
			w.WriteHeader(http.StatusBadRequest)
			return
		}
		body, _ := io.ReadAll(reader)
		rowCount.Add(int64(bytes.Count(body, []byte("\n"))))
	})
	mux.HandleFunc("POST /internal/force_flush", func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc("POST /internal/force_merge", func(http.ResponseWriter, *http.Request) { cpuSeconds.Add(7) })
	mux.HandleFunc("GET /metrics", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, "process_cpu_seconds_total %d\nvl_storage_rows{type=\"storage/big\"} %d\n", 3+cpuSeconds.Load(), rowCount.Load())
	})
	server := httptest.NewServer(mux)
	defer server.Close()

	config := Config{Tenants: 1, Rate: 1000, Duration: 300 * time.Millisecond, RequestEvents: 10, Concurrency: 4, Compact: true, PeerURL: server.URL}
	report, err := runPeer(t.Context(), config, io.Discard)
	require.NoError(t, err)
	require.Empty(t, report.Violations)
	require.Equal(t, rowCount.Load(), report.AcknowledgedEvents)
	require.Equal(t, map[string]float64{peerName: 7}, report.CPUSeconds)
}
