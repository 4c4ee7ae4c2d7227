package upload

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
	"pgregory.net/rapid"

	"github.com/zorvane/zorvane/internal/cli/eventreader"
	"github.com/zorvane/zorvane/internal/ingest/protocol"
)

func TestFormats(t *testing.T) {
	const jsonPath, textPath = "/v1/ingest/logs application/x-ndjson", "/v1/ingest/logs text/plain"
	check := func(format eventreader.Format, input, expectedPath, expected string) {
		t.Helper()
		g := startFakeGateway(t)
		g.config.Format = format
		require.NoError(t, g.uploadFile("input", input))
		require.NoError(t, g.uploadPipe(iotest.OneByteReader(strings.NewReader(input))))
		require.Equal(t, []string{expected, expected}, g.bodies)
		require.Equal(t, []string{expectedPath, expectedPath}, g.paths)
	}
	const two = "{\"a\":\"}\\\"{\"}\n{\"b\":[{}]}\n"
	check(eventreader.FormatAuto, two, jsonPath, two)
	check(eventreader.FormatAuto, "\ufeff\r\n{\"a\":\"}\\\"{\"}\r\n\r\n\ufeff{\"b\":[{}]}", jsonPath, two)
	check(eventreader.FormatAuto, "[\n {\"a\":\"}\\\"{\"},\n {\"b\":[{}]}\n]\n[]", jsonPath, two)
	check(eventreader.FormatAuto, "{\n \"a\": 1\n}{}", jsonPath, "{\n \"a\": 1\n}\n{}\n")
	check(eventreader.FormatAuto, "[2027-01-08] a\r\n \nb", textPath, "[2027-01-08] a\nb\n")
	check(eventreader.FormatText, two, textPath, two)
	check(eventreader.FormatMixed, "a \"b\"\n{\"c\":1}\n{cut\n", jsonPath, `{"message":"a \"b\""}`+"\n"+`{"c":1}`+"\n"+`{"message":"{cut"}`+"\n")
	check(eventreader.FormatAuto, `{ "resourceSpans": []}`, "/v1/traces application/json", `{ "resourceSpans": []}`+"\n")
	check(eventreader.FormatAuto, `{"resourceLogs": []}`, "/v1/logs application/json", `{"resourceLogs": []}`+"\n")

	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("café\r\n")
	require.NoError(t, err)
	check(eventreader.FormatAuto, utf16, textPath, "café\n")
	var compressed bytes.Buffer
	compressor := gzip.NewWriter(&compressed)
	_, _ = compressor.Write([]byte(two))
	require.NoError(t, compressor.Close())
	check(eventreader.FormatAuto, compressed.String(), jsonPath, two)
	require.ErrorIs(t, startFakeGateway(t).uploadFile("cut.gz", compressed.String()[:compressed.Len()-10]), io.ErrUnexpectedEOF)
	zstdCompressor, _ := zstd.NewWriter(nil)
	check(eventreader.FormatAuto, string(zstdCompressor.EncodeAll([]byte(two), nil)), jsonPath, two)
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
	check("a", strings.Repeat("x", protocol.MaxBodyBytes), "line 1: the line exceeds")
	check("a", `{"a":"`+strings.Repeat("x", protocol.MaxBodyBytes), "line 1: this object is not closed")
	check("a.xlsx", createZip(t, "[Content_Types].xml", "<Types/>"), "the input is ZIP archive or Excel")
	require.ErrorContains(t, startFakeGateway(t).uploadPipe(strings.NewReader(createTarGzip(t, "a.log", "a"))), "pipe: the input is tar archive")
}

func TestSplitterKeepsEveryObject(t *testing.T) {
	g := startFakeGateway(t)
	g.config.IsNew = true
	rapid.Check(t, func(t *rapid.T) {
		text := rapid.StringOf(rapid.RuneFrom([]rune("{}[],:\"\\\n é")))
		events := rapid.SliceOfN(rapid.MapOf(text, rapid.SliceOf(rapid.MapOfN(text, text, 0, 2))), 1, 5).Draw(t, "events")
		input, err := json.MarshalIndent(events, "", rapid.SampledFrom([]string{"", "\t"}).Draw(t, "indent"))
		require.NoError(t, err)
		g.clearRequests()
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

func TestThrottleOutlastsTheRetryTimeout(t *testing.T) {
	t.Parallel()
	g := startFakeGateway(t)
	statuses := []int{http.StatusTooManyRequests, http.StatusOK}
	g.getStatus = func() (status int) {
		status, statuses = statuses[0], statuses[1:]
		return status
	}
	require.NoError(t, g.uploadFile("input", "{}"))
	require.Equal(t, 1, g.countLines())
}

func formatOTLPRequest(body string) string {
	return `{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"body":{"stringValue":"` + body + `"}}]}]}]}` + "\n"
}

func TestEachLineOfAnOTLPFileGoesToItsEndpoint(t *testing.T) {
	g := startFakeGateway(t)
	require.NoError(t, g.uploadFile("input", `{"resourceMetrics":[{}]}`+"\n"+formatOTLPRequest("a")+`{"message":"plain"}`+"\n"))
	require.ElementsMatch(t, []string{"/v1/ingest/logs application/x-ndjson", "/v1/logs application/json", "/v1/ingest/logs application/x-ndjson"}, g.paths)
}

func compressText(t *testing.T, text string) string {
	var member bytes.Buffer
	compressor := gzip.NewWriter(&member)
	_, _ = io.WriteString(compressor, text)
	require.NoError(t, compressor.Close())
	return member.String()
}

func TestCompressedStreamVariants(t *testing.T) {
	t.Parallel()
	member := compressText(t, "line\n")
	checkEvents(t, member+member+strings.Repeat("\x00", 512), "", "line", "line")
	zstdCompressor, _ := zstd.NewWriter(nil)
	checkEvents(t, string(zstdCompressor.EncodeAll([]byte("line\n"), []byte("\x50\x2a\x4d\x18\x04\x00\x00\x00size"))), "", "line")

	for _, contents := range []string{member, "ok\n"} {
		g := startFakeGateway(t)
		_, interrupt := g.startLivePipe("", contents)
		g.waitForLines(1)
		interrupt()
	}
}
