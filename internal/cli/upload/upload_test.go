package upload

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
	"pgregory.net/rapid"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
)

// fakeGateway stores each pair of an idempotency key and a body once.
type fakeGateway struct {
	t      testing.TB
	config Config
	client *client.Client

	mutex    sync.Mutex
	isStored map[string]bool
	bodies   []string
	paths    []string
	// getStatus returns the status of the reply to a request, which is stored unless that is 429.
	getStatus func() int
	warnings  []string
	tenantUID string
	inode     uint64
}

func startFakeGateway(t testing.TB) *fakeGateway {
	g := &fakeGateway{t: t, tenantUID: "tenant", inode: 1, isStored: map[string]bool{}, getStatus: func() int { return http.StatusOK }}
	g.config = Config{Format: FormatAuto, ShutdownTimeout: time.Minute, CheckpointDirectory: t.TempDir(), Warn: func(message string) { g.warnings = append(g.warnings, message) }}
	decompressor, err := zstd.NewReader(nil)
	require.NoError(t, err)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		compressed, _ := io.ReadAll(r.Body)
		body, err := decompressor.DecodeAll(compressed, nil)
		g.mutex.Lock()
		defer g.mutex.Unlock()
		if r.URL.Path == "/v1/identity" {
			_ = json.NewEncoder(w).Encode(api.Identity{UID: g.tenantUID})
			return
		}
		status := g.getStatus()
		if id := r.Header.Get(api.IdempotencyKeyHeader) + string(body); err == nil && len(body) > 0 && !g.isStored[id] && status != http.StatusTooManyRequests {
			g.isStored[id], g.bodies, g.paths = true, append(g.bodies, string(body)), append(g.paths, r.URL.Path+" "+r.Header.Get("Content-Type"))
		}
		w.WriteHeader(status)
		_, _ = io.WriteString(w, "{}")
	}))
	t.Cleanup(server.Close)
	g.client = client.New(client.Config{URLs: []string{server.URL}, MaxAttempts: 1})
	return g
}

func (g *fakeGateway) upload(ctx context.Context, source Source) error {
	return g.runUploader(ctx, g.newUploader(), source)
}

func (g *fakeGateway) newUploader() *Uploader {
	uploader, err := New(g.client, g.config)
	require.NoError(g.t, err)
	return uploader
}

func (g *fakeGateway) runUploader(ctx context.Context, uploader *Uploader, source Source) error {
	err := uploader.Upload(ctx, source)
	require.NoError(g.t, uploader.Close(err == nil))
	return err
}

func (g *fakeGateway) uploadFile(name, contents string) error {
	return g.upload(g.t.Context(), Source{Name: name, Path: "/" + name, Version: FileVersion{Inode: g.inode}, Reader: strings.NewReader(contents)})
}

// uploadPipe uploads a reader that does not block. The flush timer never fires, so chunk boundaries do not depend on the host's load.
func (g *fakeGateway) uploadPipe(reader io.Reader) error {
	uploader := g.newUploader()
	uploader.flushDelay = math.MaxInt64
	return g.runUploader(g.t.Context(), uploader, Source{Name: "pipe", Reader: reader})
}

func (g *fakeGateway) getStored() string {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return strings.Join(g.bodies, "")
}

func (g *fakeGateway) countLines() int { return strings.Count(g.getStored(), "\n") }

// expireWindow forgets the requests, as the cluster does after its deduplication window.
func (g *fakeGateway) expireWindow() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	clear(g.isStored)
}

func TestFormats(t *testing.T) {
	const jsonPath, textPath = "/v1/ingest/logs application/x-ndjson", "/v1/ingest/logs text/plain"
	check := func(format Format, input, expectedPath, expected string) {
		t.Helper()
		g := startFakeGateway(t)
		g.config.Format = format
		require.NoError(t, g.uploadFile("input", input))
		require.NoError(t, g.uploadPipe(iotest.OneByteReader(strings.NewReader(input))))
		require.Equal(t, []string{expected, expected}, g.bodies)
		require.Equal(t, []string{expectedPath, expectedPath}, g.paths)
	}
	const two = "{\"a\":\"}\\\"{\"}\n{\"b\":[{}]}\n"
	check(FormatAuto, two, jsonPath, two)
	check(FormatAuto, "\ufeff\r\n{\"a\":\"}\\\"{\"}\r\n\r\n\ufeff{\"b\":[{}]}", jsonPath, two)
	check(FormatAuto, "[\n {\"a\":\"}\\\"{\"},\n {\"b\":[{}]}\n]\n[]", jsonPath, two)
	check(FormatAuto, "{\n \"a\": 1\n}{}", jsonPath, "{\n \"a\": 1\n}\n{}\n")
	check(FormatAuto, "[2027-01-08] a\r\n \n b\n", textPath, "[2027-01-08] a\n b\n")
	check(FormatText, two, textPath, two)
	check(FormatMixed, "a \"b\"\n{\"c\":1}\n{cut\n", jsonPath, `{"message":"a \"b\""}`+"\n"+`{"c":1}`+"\n"+`{"message":"{cut"}`+"\n")
	check(FormatAuto, `{ "resourceSpans": []}`, "/v1/traces application/json", `{ "resourceSpans": []}`+"\n")
	check(FormatAuto, `{"resourceLogs": []}`, "/v1/logs application/json", `{"resourceLogs": []}`+"\n")

	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("café\r\n")
	require.NoError(t, err)
	check(FormatAuto, utf16, textPath, "café\n")
	var compressed bytes.Buffer
	compressor := gzip.NewWriter(&compressed)
	_, _ = compressor.Write([]byte(two))
	require.NoError(t, compressor.Close())
	check(FormatAuto, compressed.String(), jsonPath, two)
	require.ErrorIs(t, startFakeGateway(t).uploadFile("cut.gz", compressed.String()[:compressed.Len()-10]), io.ErrUnexpectedEOF)
	zstdCompressor, _ := zstd.NewWriter(nil)
	check(FormatAuto, string(zstdCompressor.EncodeAll([]byte(two), nil)), jsonPath, two)
}

func TestErrorsNameTheCause(t *testing.T) {
	check := func(name, input, expected string) {
		t.Helper()
		g := startFakeGateway(t)
		require.ErrorContains(t, g.uploadFile(name, input), name+": "+expected)
		require.Empty(t, g.bodies)
	}
	check("a.csv", "1,2\n3,4\n", "the CSV has no row of column names")
	check("a", "\x7fELF\x00", "the input has NUL bytes")
	check("a", "PK\x03\x04\x14\x00", "the input is ZIP archive")
	check("a", "\xfd7zXZ\x00", "the input is xz data")
	check("a", strings.Repeat("x", maxEventBytes+1), "line 1: the line exceeds")
	check("a", `{"a":"`+strings.Repeat("x", maxEventBytes), "line 1: this object is not closed")
	check("a.xlsx", createZip(t, "[Content_Types].xml", "<Types/>"), "the input is ZIP archive or Excel")
	require.ErrorContains(t, startFakeGateway(t).uploadPipe(strings.NewReader(createTarGzip(t, "a.log", "a"))), "pipe: the input is tar archive")
}

func TestSplitterKeepsEveryObject(t *testing.T) {
	g := startFakeGateway(t)
	g.config.Again = true
	rapid.Check(t, func(t *rapid.T) {
		text := rapid.StringOf(rapid.RuneFrom([]rune("{}[],:\"\\\n é")))
		events := rapid.SliceOfN(rapid.MapOf(text, rapid.SliceOf(rapid.MapOfN(text, text, 0, 2))), 1, 5).Draw(t, "events")
		input, err := json.MarshalIndent(events, "", rapid.SampledFrom([]string{"", "\t"}).Draw(t, "indent"))
		require.NoError(t, err)
		g.bodies = nil
		require.NoError(t, g.uploadFile("input", string(input)))
		decoder := json.NewDecoder(strings.NewReader(g.getStored()))
		for _, expected := range events {
			var actual map[string][]map[string]string
			require.NoError(t, decoder.Decode(&actual))
			require.Equal(t, expected, actual)
		}
		require.False(t, decoder.More())
	})
}

const equalLineCount = 5*maxChunkEvents + 7

var equalLines = strings.Repeat("{}\n", equalLineCount)

func TestRerunStoresEachEventOnce(t *testing.T) {
	for _, isPipe := range []bool{false, true} {
		for acknowledgedCount := range 6 {
			g := startFakeGateway(t)
			run := func() error {
				if isPipe {
					return g.uploadPipe(strings.NewReader(equalLines))
				}
				return g.uploadFile("input", equalLines)
			}
			requestCount, limit := 0, acknowledgedCount
			g.getStatus = func() int {
				if requestCount++; requestCount > limit {
					return http.StatusServiceUnavailable
				}
				return http.StatusOK
			}
			require.Error(t, run())
			g.mutex.Lock()
			limit = 1000
			g.mutex.Unlock()
			require.NoError(t, run())
			require.Equal(t, equalLineCount, g.countLines(), "isPipe %v, acknowledgedCount %d", isPipe, acknowledgedCount)
		}
	}
}

func TestWhichInputsAreNew(t *testing.T) {
	g := startFakeGateway(t)
	check := func(err error, expectedCount int) {
		t.Helper()
		require.NoError(t, err)
		require.Equal(t, expectedCount, g.countLines())
		g.bodies = nil
		g.expireWindow()
	}
	check(g.uploadFile("a", equalLines), equalLineCount)
	check(g.uploadFile("a", equalLines), 0)
	check(g.uploadFile("b", equalLines), equalLineCount)
	check(g.uploadFile("a", equalLines+"{}{}"), 2)
	check(g.uploadFile("a", equalLines+"{}{}{}"), 1)
	check(g.uploadFile("a", `{"rotated":1}`), 1)
	check(g.uploadPipe(strings.NewReader("done")), 1)
	check(g.uploadPipe(strings.NewReader("done")), 1)
	g.config.Again = true
	check(g.uploadFile("b", equalLines), equalLineCount)
	require.Empty(t, g.warnings)
	g.config.Again, g.tenantUID = false, "another tenant"
	check(g.uploadFile("b", equalLines), equalLineCount)
	require.Len(t, g.warnings, 1)
	require.Contains(t, g.warnings[0], "another UID")
	g.config.Resume, g.tenantUID = true, "the same tenant with a new cluster secret"
	check(g.uploadFile("b", equalLines), 0)
}

func TestCompletedLineRepeatsNoOtherLine(t *testing.T) {
	g := startFakeGateway(t)
	for _, contents := range []string{"one\ntw", "one\ntwo", "one\ntwo\nthree\nfour", "one\ntwo\nthree\nfour\n"} {
		require.NoError(t, g.uploadFile("input", contents))
		g.expireWindow()
	}
	require.ElementsMatch(t, []string{"one", "tw", "two", "three", "four"}, strings.Fields(g.getStored()))
}

func TestRotatedFileIsNew(t *testing.T) {
	g := startFakeGateway(t)
	require.NoError(t, g.uploadFile("input", "a\nb\n"))
	g.inode++
	for range 2 {
		require.NoError(t, g.uploadFile("input", "a\nb\nc\n"))
	}
	require.Equal(t, "a\nb\na\nb\nc\n", g.getStored())
}

func TestReplacedFileIsNewUnlessItIsACopy(t *testing.T) {
	check := func(before, after string, expectedCount int) {
		t.Helper()
		g := startFakeGateway(t)
		require.NoError(t, g.uploadFile("input", before))
		g.bodies = nil
		g.inode++
		g.expireWindow()
		for range 2 {
			require.NoError(t, g.uploadFile("input", after))
		}
		require.Equal(t, expectedCount, g.countLines())
	}
	var distinct string
	for number := range minDistinctEventCount {
		distinct += fmt.Sprintln("line", number)
	}
	check("a\nb\n", "a\nb\n", 0)
	check("a\nb", "a\nb", 0)
	check(equalLines, equalLines, 0)
	check(distinct, distinct+"appended\n", 1)
	check(distinct+"frag", distinct+"fragment\nappended\n", 2)

	check("a\nb\n", "a\n", 1)
	check("a\nb\n", "a\nc\n", 2)
	check(equalLines, equalLines+"{}\n", equalLineCount+1)
}

func formatLines(prefix string, first, count int) string {
	var lines strings.Builder
	for number := range count {
		fmt.Fprintf(&lines, "{\"%s\":%d}\n", prefix, first+number)
	}
	return lines.String()
}

func TestEditedFileIsRefused(t *testing.T) {
	const lineCount = 2*maxChunkEvents + 100
	large := formatLines("a", 0, lineCount)
	for name, test := range map[string]struct {
		before, after string
		hasNewInode   bool
		expectedLine  int
	}{
		"first line":        {large, "{}\n" + formatLines("a", 1, lineCount-1), false, 1},
		"by an editor":      {large, "{}\n" + large, true, 1},
		"small, by editor":  {formatLines("a", 0, 40), formatLines("a", 1, 40), true, 1},
		"middle line":       {large, strings.Replace(large, ":15000}", ":0}", 1), false, maxChunkEvents},
		"last lines":        {large, formatLines("a", 0, 2*maxChunkEvents) + formatLines("b", 0, 100), true, 2 * maxChunkEvents},
		"start was removed": {large, formatLines("a", lineCount-100, 200), false, 1},
		"end was removed":   {large, formatLines("a", 0, lineCount-1), false, 2 * maxChunkEvents},
		"two lines":         {"a\nb\n", "a\nc\n", false, 1},
		"equal lines":       {equalLines, "{\"a\":1}\n" + equalLines, false, 1},
	} {
		t.Run(name, func(t *testing.T) {
			g := startFakeGateway(t)
			require.NoError(t, g.uploadFile("input", test.before))
			g.bodies = nil
			g.expireWindow()
			if test.hasNewInode {
				g.inode++
			}
			for range 2 {
				require.ErrorContains(t, g.uploadFile("input", test.after), fmt.Sprintf("was edited: it differs from what an earlier run sent, at or after line %d,", test.expectedLine))
			}
			require.NoError(t, g.uploadFile("input", test.before))
			require.Empty(t, g.bodies)

			g.config.Again = true
			require.NoError(t, g.uploadFile("input", test.after))
			require.Equal(t, strings.Count(test.after, "\n"), g.countLines())
		})
	}
}

func TestMistakeInAnEditKeepsTheCheckpoint(t *testing.T) {
	g, lines := startFakeGateway(t), formatLines("a", 0, 100)
	require.NoError(t, g.uploadFile("input", lines))
	g.expireWindow()
	require.ErrorContains(t, g.uploadFile("input", "{}\nmistake\n"+lines), "was edited")
	require.ErrorContains(t, g.uploadFile("input", "{}\n"+strings.Repeat("x", maxEventBytes+1)+"\n"+lines), "line 2: the line exceeds")
	require.NoError(t, g.uploadFile("input", lines))
	require.Equal(t, lines, g.getStored())
}

func TestFileThatWasTruncatedAndRewrittenIsNew(t *testing.T) {
	g := startFakeGateway(t)
	const banner = "{\"banner\":1}\n"
	first, second := banner+formatLines("a", 0, 100), banner+formatLines("b", 0, 50)
	for _, contents := range []string{banner, first, second, second} {
		require.NoError(t, g.uploadFile("input", contents))
		g.expireWindow()
	}
	require.Equal(t, first+second, g.getStored())
}

func TestCorrectedFileResumesWithAnotherInode(t *testing.T) {
	g := startFakeGateway(t)
	require.Error(t, g.uploadFile("input", equalLines+strings.Repeat("x", maxEventBytes+1)))
	g.inode++
	g.expireWindow()
	require.NoError(t, g.uploadFile("input", equalLines+"{}\n"))
	require.Equal(t, equalLineCount+1, g.countLines())
}

func TestSlowPipeIsFlushedAndItsCutsAreRepeated(t *testing.T) {
	g := startFakeGateway(t)
	reader, writer := io.Pipe()
	defer writer.Close()
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- g.upload(ctx, Source{Name: "pipe", Reader: reader}) }()
	_, _ = io.WriteString(writer, "line\nline\npart")
	require.Eventually(t, func() bool { return g.countLines() == 2 }, time.Minute, time.Millisecond)
	cancel()
	require.ErrorIs(t, <-result, context.Canceled)

	require.NoError(t, g.uploadPipe(strings.NewReader("line\nline\npartial\nline\n")))
	require.Equal(t, []string{"line\nline\n", "partial\nline\n"}, g.bodies)
}

func TestThrottleOutlastsTheRetryTimeout(t *testing.T) {
	g := startFakeGateway(t)
	statuses := []int{http.StatusTooManyRequests, http.StatusOK}
	g.getStatus = func() (status int) {
		status, statuses = statuses[0], statuses[1:]
		return status
	}
	require.NoError(t, g.uploadFile("input", "{}"))
	require.Equal(t, 1, g.countLines())
}

func TestUnusableCheckpointDirectoryIsAWarning(t *testing.T) {
	g := startFakeGateway(t)
	g.config.CheckpointDirectory = filepath.Join(os.DevNull, "directory")
	for range 2 {
		require.NoError(t, g.uploadFile("input", equalLines))
	}
	require.Equal(t, equalLineCount, g.countLines())
	require.Contains(t, g.warnings[0], "without a checkpoint")
}

func TestCheckpointFormat(t *testing.T) {
	const golden = "zorvane-checkpoint 1 RUN\ninode 42\nchunk 0 7 aa\nchunk 1 3 bb\nstored aa\nchunk 1 4 cc 00000000000f\n"
	path := filepath.Join(t.TempDir(), "a"+checkpointExtension)
	require.NoError(t, os.WriteFile(path, []byte(golden+"stored c"), 0o600))
	c, err := openCheckpoint(path, "NEW", false)
	require.NoError(t, err)
	require.Equal(t, "RUN", c.runID)
	require.Equal(t, uint64(42), c.version.Inode)
	require.Equal(t, []chunkRecord{{7, "aa", "", "RUN", c.attemptTime}, {4, "cc", "00000000000f", "RUN", c.attemptTime}}, c.chunks)
	require.Equal(t, map[string]bool{"aa": true}, c.isStored)
	_, err = openCheckpoint(path, "NEW", false)
	require.ErrorContains(t, err, "another process")

	key, err := c.recordChunk(2, chunkRecord{eventCount: 1, digest: "dd"})
	require.NoError(t, err)
	require.Equal(t, "RUN-dd", key)
	_, err = c.recordChunk(3, chunkRecord{eventCount: 1, digest: "ee", samples: encodeSamples(&chunk{body: []byte("a\n"), events: []chunkEvent{{endOffset: 2}}}, FormatText)})
	require.NoError(t, err)
	require.NoError(t, c.recordVersion(FileVersion{1, 2, 3, 4}))
	require.NoError(t, c.recordSyntax(syntax{format: FormatText, isDetected: true}))
	c.recordRunID("NEXT")
	require.NoError(t, c.recordStored("dd"))
	require.NoError(t, c.close(false))
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, golden+"chunk 2 1 dd\nchunk 3 1 ee e6c632b61e96\nfile 1 2 3 4\nformat text true false\nrun NEXT\nstored dd\n", string(contents))
}
