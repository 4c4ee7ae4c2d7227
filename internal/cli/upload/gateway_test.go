package upload

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/cli/eventreader"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/ingest/protocol"
	jsonprotocol "github.com/zorvane/zorvane/internal/ingest/protocol/json"
	"github.com/zorvane/zorvane/internal/ingest/protocol/protocoltest"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

// fakeGateway stores each combination of a URL, an idempotency key and a body once.
type fakeGateway struct {
	t      *testing.T
	config Config
	client *client.Client
	url    string

	mutex    sync.Mutex
	isStored map[string]bool
	// bodies and paths have the stored requests, and firstAttempts the header of each attempt.
	bodies, paths, firstAttempts []string
	// getStatus returns the status of the reply to a request. It is stored if that is 200, or 503, which stands for a lost reply.
	getStatus                            func() int
	warnings                             []string
	tenantUID, acceptedUID, eventIDField string
	// replyHeader is added to the reply to each ingest request.
	replyHeader http.Header
}

func startFakeGateway(t *testing.T) *fakeGateway {
	g := &fakeGateway{t: t, tenantUID: "tenant", isStored: map[string]bool{}, getStatus: func() int { return http.StatusOK }}
	g.config = Config{Format: eventreader.FormatAuto, ShutdownTimeout: time.Minute, CheckpointDirectory: t.TempDir(), Warn: func(message string) {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.warnings = append(g.warnings, message)
	}}
	decompressor, err := zstd.NewReader(nil)
	require.NoError(t, err)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		compressed, _ := io.ReadAll(r.Body)
		body, err := decompressor.DecodeAll(compressed, nil)
		g.mutex.Lock()
		defer g.mutex.Unlock()
		if r.URL.Path == "/v1/identity" {
			_ = json.NewEncoder(w).Encode(api.Identity{ID: "acme", UID: g.tenantUID, AcceptedUID: g.acceptedUID, EventIDField: g.eventIDField})
			return
		}
		status, id := g.getStatus(), r.URL.String()+r.Header.Get(api.IdempotencyKeyHeader)+string(body)
		g.firstAttempts = append(g.firstAttempts, r.Header.Get(api.FirstAttemptHeader))
		if err == nil && len(body) > 0 && !g.isStored[id] && (status == http.StatusOK || status == http.StatusServiceUnavailable) {
			g.isStored[id], g.bodies, g.paths = true, append(g.bodies, string(body)), append(g.paths, r.URL.Path+" "+r.Header.Get("Content-Type"))
		}
		maps.Copy(w.Header(), g.replyHeader)
		w.WriteHeader(status)
		_, _ = io.WriteString(w, "{}")
	}))
	t.Cleanup(server.Close)
	g.url = server.URL
	g.client = client.New(client.Config{URLs: []string{server.URL}, MaxAttempts: 1})
	return g
}

// setStatuses gives the next requests these statuses, and all later ones the last.
func (g *fakeGateway) setStatuses(statuses ...int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.getStatus = func() int {
		status := statuses[0]
		statuses = statuses[min(1, len(statuses)-1):]
		return status
	}
}

func (g *fakeGateway) upload(ctx context.Context, input Input, delay time.Duration) error {
	uploader, err := New(g.client, g.config)
	require.NoError(g.t, err)
	uploader.flushDelay = delay
	return uploader.Upload(ctx, input)
}

func (g *fakeGateway) uploadFile(name, contents string) error {
	size := int64(len(contents))
	return g.upload(g.t.Context(), Input{Label: name, SourceName: "/" + name, File: io.NewSectionReader(strings.NewReader(contents), 0, size), Size: size}, math.MaxInt64)
}

// uploadVersions requires a successful run on each of contents, at one path.
func (g *fakeGateway) uploadVersions(name string, contents ...string) {
	g.t.Helper()
	for _, version := range contents {
		require.NoError(g.t, g.uploadFile(name, version))
	}
}

// uploadPipe uploads a reader that does not block. No timer fires, so the requests do not depend on the host's load.
func (g *fakeGateway) uploadPipe(reader io.Reader) error { return g.uploadNamedPipe("", reader) }

func (g *fakeGateway) uploadNamedPipe(sourceName string, reader io.Reader) error {
	return g.upload(g.t.Context(), Input{Label: "pipe", SourceName: sourceName, Stream: reader}, math.MaxInt64)
}

// startLivePipe returns once the command has read contents from a pipe that stays open. interrupt stops it as SIGINT does.
func (g *fakeGateway) startLivePipe(sourceName, contents string) (writer io.Writer, interrupt func()) {
	reader, pipeWriter := io.Pipe()
	ctx, cancel := context.WithCancel(g.t.Context())
	result := make(chan error)
	go func() {
		result <- g.upload(ctx, Input{Label: "pipe", SourceName: sourceName, Stream: reader}, 10*time.Millisecond)
	}()
	_, _ = io.WriteString(pipeWriter, contents)
	return pipeWriter, func() {
		cancel()
		require.NoError(g.t, pipeWriter.Close())
		require.ErrorIs(g.t, <-result, context.Canceled)
	}
}

// clearRequests forgets the requests that are stored, but not their keys.
func (g *fakeGateway) clearRequests() { g.bodies, g.paths, g.firstAttempts = nil, nil, nil }

func (g *fakeGateway) getStored() string {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return strings.Join(g.bodies, "")
}

func (g *fakeGateway) getWarnings() string {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return strings.Join(g.warnings, "\n")
}

func (g *fakeGateway) countLines() int { return strings.Count(g.getStored(), "\n") }

func (g *fakeGateway) waitForLines(count int) {
	require.Eventually(g.t, func() bool { return g.countLines() == count }, time.Minute, time.Millisecond)
}

// decodeEvents reads the stored requests as the gateway does.
func (g *fakeGateway) decodeEvents() (events []batch.Event) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for index, body := range g.bodies {
		var decode protocol.DecodeFunc = jsonprotocol.Decode
		if strings.HasSuffix(g.paths[index], "text/plain") {
			decode = jsonprotocol.DecodeText
		}
		events = append(events, protocoltest.MustDecode(g.t, decode, []byte(body)).Events...)
	}
	return events
}

func (g *fakeGateway) getMessages() (messages []string) {
	for _, stored := range g.decodeEvents() {
		messages = append(messages, fmt.Sprint(stored.Fields["message"]))
	}
	return messages
}

func formatLines(prefix string, first, count int) string {
	var lines strings.Builder
	for number := range count {
		fmt.Fprintf(&lines, "{\"%s\":%d}\n", prefix, first+number)
	}
	return lines.String()
}
