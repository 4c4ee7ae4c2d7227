package upload

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func formatTimedLines(first, count int) string {
	var lines strings.Builder
	for number := range count {
		fmt.Fprintf(&lines, "2027-01-08T16:39:19.%06dZ request\n", first+number)
	}
	return lines.String()
}

// uploadVersions uploads each version of one file, each after the deduplication window of the previous one.
func (g *fakeGateway) uploadVersions(versions ...string) {
	g.t.Helper()
	for _, contents := range versions {
		require.NoError(g.t, g.uploadFile("input", contents))
		g.expireWindow()
	}
}

func (g *fakeGateway) uploadBrokenPipe(contents string) {
	g.t.Helper()
	require.ErrorIs(g.t, g.uploadPipe(io.MultiReader(strings.NewReader(contents), iotest.ErrReader(io.ErrClosedPipe))), io.ErrClosedPipe)
	g.expireWindow()
}

// startLivePipe returns once contents has been read. The pipe stays open, and interrupt ends its upload as a signal does.
func (g *fakeGateway) startLivePipe(contents string) (interrupt func()) {
	reader, writer := io.Pipe()
	ctx, cancel := context.WithCancel(g.t.Context())
	result := make(chan error, 1)
	go func() { result <- g.upload(ctx, Source{Name: "pipe", Reader: reader}) }()
	_, _ = io.WriteString(writer, contents)
	return func() {
		cancel()
		require.NoError(g.t, writer.Close())
		require.ErrorIs(g.t, <-result, context.Canceled)
	}
}

func (g *fakeGateway) waitForLines(count int) {
	g.t.Helper()
	require.EventuallyWithT(g.t, func(t *assert.CollectT) { assert.Equal(t, count, g.countLines()) }, time.Minute, time.Millisecond)
}

func (g *fakeGateway) getWarnings() string { return strings.Join(g.warnings, "\n") }

func TestEqualFilesOfSeveralHostsAreAllStored(t *testing.T) {
	g := startFakeGateway(t)
	for range 3 {
		g.config.CheckpointDirectory = t.TempDir()
		g.inode++
		require.NoError(t, g.uploadFile("input", "backup failed\n"))
	}
	require.Equal(t, 3, g.countLines())
}

func TestOverwrittenInputIsStoredAlthoughAnOlderVersionWasEqual(t *testing.T) {
	for _, pack := range []func(*testing.T, ...string) string{createZip, createTarGzip, func(_ *testing.T, member ...string) string { return member[1] }} {
		g := startFakeGateway(t)
		for _, status := range []string{"ok\n", "FAILED\n", "ok\n", "FAILED\n"} {
			require.NoError(t, g.uploadFile("status.log", pack(t, "a.log", status)))
			require.NoError(t, g.uploadFile("status.csv", pack(t, "a.csv", "job,status\nbackup,"+status)))
		}
		require.Equal(t, 8, g.countLines())
	}
}

func TestEditedArchiveMemberIsRefused(t *testing.T) {
	for _, pack := range []func(*testing.T, ...string) string{createZip, createTarGzip} {
		g := startFakeGateway(t)
		g.uploadVersions(pack(t, "a.log", formatTimedLines(0, 50), "b.log", formatTimedLines(0, 3)))
		require.ErrorContains(t, g.uploadFile("input", pack(t, "a.log", formatTimedLines(1, 50), "b.log", formatTimedLines(0, 5))), "a.log: the file was edited")
		require.Equal(t, 55, g.countLines())
	}
}

func TestArchiveMemberIsNotSkippedForItsName(t *testing.T) {
	g, archive := startFakeGateway(t), createTarGzip(t, "a.log", "up\n", "a.log", "up\n", "._b.log", "down\n")
	g.uploadVersions(archive, archive)
	require.Equal(t, "up\nup\ndown\n", g.getStored())
}

func TestTimestampsDistinguishCopyFromRotation(t *testing.T) {
	trace := formatLines("frame", 0, 150)
	for name, test := range map[string]struct {
		before, after  string
		inodeIncrement uint64
		expectedCount  int
	}{
		"grown copy of a short log": {formatTimedLines(0, 3), formatTimedLines(0, 5), 1, 5},
		"banner after truncation":   {"banner\n" + formatTimedLines(0, 1), "banner\n" + formatTimedLines(1, 1), 0, 4},
		"repeated stack trace":      {formatLines("a", 0, 100) + trace, formatLines("b", 0, 100) + trace, 1, 500},
		"mostly a stack trace":      {formatTimedLines(0, 2) + trace, formatTimedLines(2, 2) + trace, 1, 304},
	} {
		t.Run(name, func(t *testing.T) {
			g := startFakeGateway(t)
			g.uploadVersions(test.before)
			g.inode += test.inodeIncrement
			g.uploadVersions(test.after, test.after)
			require.Equal(t, test.expectedCount, g.countLines())
		})
	}
}

func TestFileThatWasSeenEmptyHasNotGrown(t *testing.T) {
	g := startFakeGateway(t)
	g.uploadVersions("banner\n", "", "banner\nerror\n")
	require.Equal(t, "banner\nbanner\nerror\n", g.getStored())
	require.Contains(t, g.getWarnings(), "cannot tell a rerun from new input")
	g.uploadVersions(formatTimedLines(0, 2), "", formatTimedLines(0, 3))
	require.Equal(t, 6, g.countLines())
}

func TestFileThatGrowsByBytesRepeatsNoCompleteLine(t *testing.T) {
	const contents = "{\"first\":1}\npanic: \"é€\" <x>\n{\"a\":\"é\"}\nend\n"
	for _, format := range []Format{FormatAuto, FormatText, FormatMixed} {
		g := startFakeGateway(t)
		g.config.Format = format
		for length := strings.Index(contents, "\n"); length <= len(contents); length++ {
			g.uploadVersions(contents[:length])
		}
		require.Equal(t, 1, strings.Count(g.getStored(), "first"), format)
		require.Contains(t, g.getWarnings(), "line 2 is stored whole, beside the part")
	}
}

func TestRemovedFinalNewlineRepeatsNothing(t *testing.T) {
	g := startFakeGateway(t)
	g.uploadVersions("a\nb\nc\n", "a\nb\nc")
	require.Equal(t, "a\nb\nc\n", g.getStored())
}

func TestAnotherFormatRepeatsNothing(t *testing.T) {
	g, lines := startFakeGateway(t), formatLines("a", 0, 3)
	g.uploadVersions(lines)
	g.config.Format = FormatMixed
	g.uploadVersions(lines + "panic\nexit\n")
	g.config.Format = FormatText
	require.ErrorContains(t, g.uploadFile("input", lines+"panic\nexit\n"), "an earlier run stored this file as mixed")
	g.config.Format = FormatAuto
	g.uploadVersions(lines + "panic\nexit\nstart\n")
	require.Equal(t, 6, g.countLines())
}

func formatOTLPRequest(lastBody string) string {
	var records string
	for index := range 20 {
		records += fmt.Sprintf(`{"timeUnixNano":"17994263590000000%02d"},`, index)
	}
	return `{"resourceLogs":[{"scopeLogs":[{"logRecords":[` + records + `{"body":{"stringValue":"` + lastBody + `"}}]}]}]}` + "\n"
}

func TestEditedOTLPRecordIsRefused(t *testing.T) {
	g := startFakeGateway(t)
	g.uploadVersions(formatOTLPRequest("secret"))
	require.ErrorContains(t, g.uploadFile("input", formatOTLPRequest("redacted")), "was edited")
}

func TestEachLineOfAnOTLPFileGoesToItsEndpoint(t *testing.T) {
	g := startFakeGateway(t)
	g.uploadVersions(`{"resourceMetrics":[{}]}` + "\n" + formatOTLPRequest("a") + `{"message":"plain"}` + "\n")
	require.ElementsMatch(t, []string{"/v1/ingest/logs application/x-ndjson", "/v1/logs application/json", "/v1/ingest/logs application/x-ndjson"}, g.paths)
}

func TestOverlappingRunSendsNothing(t *testing.T) {
	g, overlapping := startFakeGateway(t), startFakeGateway(t)
	overlapping.config.CheckpointDirectory = g.config.CheckpointDirectory
	g.getStatus = func() int {
		assert.ErrorContains(t, overlapping.uploadFile("input", "a\n"), "another zorvane ingest is sending this file")
		return http.StatusOK
	}
	g.uploadVersions("a\n")
	require.Equal(t, "a\n", g.getStored()+overlapping.getStored())
}

func TestDamagedCheckpointIsRefused(t *testing.T) {
	g := startFakeGateway(t)
	g.uploadVersions("a\n")
	paths, err := filepath.Glob(filepath.Join(g.config.CheckpointDirectory, "*"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(paths[0], []byte("damaged\n"), 0o600))
	require.ErrorContains(t, g.uploadFile("input", "a\n"), "cannot be used")
	g.config.Again = true
	g.uploadVersions("a\n")
	require.Equal(t, 2, g.countLines())
}

func TestUnacknowledgedRequestIsReportedOnRerun(t *testing.T) {
	g, statuses := startFakeGateway(t), []int{http.StatusServiceUnavailable, http.StatusOK}
	g.getStatus = func() (status int) {
		status, statuses = statuses[0], statuses[1:]
		return status
	}
	require.Error(t, g.uploadFile("input", "a\n"))
	g.uploadVersions("a\n")
	require.Equal(t, "a\n", g.getStored())
	require.Contains(t, g.getWarnings(), "an earlier run got no acknowledgement")
}

func TestTruncationDuringUploadStoresNoFragment(t *testing.T) {
	const line = "an old line of the log\n"
	for _, replacement := range []string{"", strings.Repeat("new\n", 1<<20)} {
		g, path := startFakeGateway(t), filepath.Join(t.TempDir(), "app.log")
		require.NoError(t, os.WriteFile(path, []byte(strings.Repeat(line, 15*maxChunkEvents)), 0o600))
		g.getStatus = func() int {
			assert.NoError(t, os.WriteFile(path, []byte(replacement), 0o600))
			return http.StatusOK
		}
		file, err := os.Open(path)
		require.NoError(t, err)
		require.ErrorContains(t, g.upload(t.Context(), Source{Name: "app.log", Path: path, Reader: file}), "truncated or overwritten")
		require.NoError(t, file.Close())
		require.Empty(t, strings.ReplaceAll(g.getStored(), line, ""))
	}
}

func TestRestartedPipelineIsSentWhileItIsOpen(t *testing.T) {
	t.Parallel()
	for _, firstCount := range []int{0, 200} {
		g := startFakeGateway(t)
		g.uploadBrokenPipe("banner\n" + formatLines("module", 0, firstCount))
		interrupt := g.startLivePipe("banner\n" + formatLines("error", 0, 50))
		g.waitForLines(1 + firstCount + 51)
		interrupt()
	}
}

func TestInterruptionSendsWhatWasRead(t *testing.T) {
	g := startFakeGateway(t)
	g.startLivePipe("banner\nshutting down\n")()
	g.startLivePipe("banner\n")()
	require.Equal(t, "banner\nshutting down\nbanner\n", g.getStored())
}

func TestInterruptedRerunOfAPipeRepeatsNothing(t *testing.T) {
	g := startFakeGateway(t)
	g.uploadBrokenPipe(formatTimedLines(0, 100))
	g.startLivePipe(formatTimedLines(0, 50))()
	require.Contains(t, g.getWarnings(), "(50) are not sent")
	require.NoError(t, g.uploadPipe(strings.NewReader(formatTimedLines(0, 101))))
	require.Equal(t, formatTimedLines(0, 101), g.getStored())
}

func TestInterruptionAtAnyByteStoresNoPartOfAnEvent(t *testing.T) {
	t.Parallel()
	for _, contents := range []string{"[\n{\"a\":[\n{}\n]}]\n", `{"logs":[{"ts":1799426359}],"g":1}`, "ts,a\n1,\"x\ny\"\n2,34\n", "a\n{\n\"b\":1}\ncd\n"} {
		g := startFakeGateway(t)
		g.config.Resume = true
		require.NoError(t, g.uploadPipe(strings.NewReader(contents)))
		expectedCount := g.countLines()
		for length := 1; length < len(contents); length++ {
			g.bodies = nil
			g.startLivePipe(contents[:length])()
			require.NoError(t, g.uploadPipe(strings.NewReader(contents)))
			assert.Equal(t, expectedCount, g.countLines(), "%q is stored as %q", contents[:length], g.bodies)
		}
	}
}

func TestPipesWithTheSameStartKeepTheirCheckpoints(t *testing.T) {
	for sharedCount, expectedCount := range map[int]int{1: 2 + 510, maxChunkEvents: maxChunkEvents + 510} {
		g, start := startFakeGateway(t), formatLines("shared", 0, sharedCount)
		g.uploadBrokenPipe(start + formatLines("a", 0, 400))
		require.NoError(t, g.uploadPipe(strings.NewReader(start+formatLines("b", 0, 10))))
		require.NoError(t, g.uploadPipe(strings.NewReader(start+formatLines("a", 0, 500))))
		require.Equal(t, expectedCount, g.countLines())
	}
}

func TestCompressedStreamVariants(t *testing.T) {
	t.Parallel()
	var member bytes.Buffer
	compressor := gzip.NewWriter(&member)
	_, _ = io.WriteString(compressor, "line\n")
	require.NoError(t, compressor.Close())
	checkEvents(t, member.String()+member.String()+strings.Repeat("\x00", 512), "", "line", "line")
	zstdCompressor, _ := zstd.NewWriter(nil)
	checkEvents(t, string(zstdCompressor.EncodeAll([]byte("line\n"), []byte("\x50\x2a\x4d\x18\x04\x00\x00\x00size"))), "", "line")

	for _, contents := range []string{member.String(), "ok\n"} {
		g := startFakeGateway(t)
		interrupt := g.startLivePipe(contents)
		g.waitForLines(1)
		interrupt()
	}
}

// The checkpoints in testdata/version1 were written by the first release, for the tenant UID "tenant". Their names and inodes
// were changed to those of the inputs below.
func TestCheckpointsOfVersionOneAreContinued(t *testing.T) {
	g := startFakeGateway(t)
	const hostCount = 2
	for range hostCount {
		g.config.CheckpointDirectory = t.TempDir()
		require.NoError(t, os.CopyFS(g.config.CheckpointDirectory, os.DirFS("testdata/version1")))
		for range 2 {
			require.NoError(t, g.uploadFile("mnt/text.log", "banner\n{\n \"a\": 1\n}\nfragment\n"))
			require.NoError(t, g.uploadFile("mnt/table.log", "#Fields: a b\n1 2\n3 4\n"))
			require.NoError(t, g.uploadFile("mnt/envelope.json", `{"Records":[{"a":1},{"a":2}]}`+"\n{}\n"))
		}
	}
	require.NoError(t, g.uploadPipe(strings.NewReader("one\ntwo\nthree\n")))
	require.Equal(t, strings.Repeat("fragment\n3 4\n{}\n", hostCount)+"three\n", g.getStored())
}
