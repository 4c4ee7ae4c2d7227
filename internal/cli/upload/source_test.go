package upload

import (
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/cli/eventreader"
)

func TestInterruptedRunIsCompletedByTheNext(t *testing.T) {
	t.Parallel()
	const lineCount = 3*maxChunkEvents + 7
	lines := strings.Repeat("equal\n", lineCount-1) + "equal"
	for _, failure := range []int{http.StatusServiceUnavailable, http.StatusUnauthorized} {
		for acknowledgedCount := range 4 {
			g := startFakeGateway(t)
			statuses := []int{http.StatusOK, http.StatusOK, http.StatusOK}[:acknowledgedCount]
			g.setStatuses(append(statuses, failure)...)
			require.Error(t, g.uploadFile("input", lines))
			g.setStatuses(http.StatusOK)
			g.uploadVersions("input", lines, lines)
			require.Equal(t, lineCount, g.countLines(), "status %d after %d requests", failure, acknowledgedCount)
		}
	}
}

func TestRepeatedRequestIgnoresLaterInputAndOptions(t *testing.T) {
	t.Parallel()
	for _, failure := range []int{http.StatusServiceUnavailable, http.StatusUnauthorized} {
		g := startFakeGateway(t)
		g.setStatuses(failure)
		require.Error(t, g.uploadFile("input", "old\n"))
		g.setStatuses(http.StatusOK)
		require.ErrorIs(t, g.uploadFile("input", "rotated\n"), errChanged)
		require.Len(t, g.firstAttempts, 1, "a refused run sends nothing")
		g.config.IsNewIfChanged, g.config.Reading.TimeSettings.FieldName = true, "seen"
		g.uploadVersions("input", "rotated\n")
		require.Equal(t, []string{"old", "rotated"}, g.getMessages())
		require.Equal(t, []bool{false, true, false}, []bool{g.firstAttempts[0] != "", g.firstAttempts[1] != "", g.firstAttempts[2] != ""})
	}
}

func TestOnlyTheSentTextDecidesWhatIsNew(t *testing.T) {
	t.Parallel()
	const hourly, timed = "time,requests\n2027-01-09T01:00:00Z,100\n", "2027-01-09T10:00:07.123Z INFO request\n"
	large := formatLines("id", 0, 2*maxChunkEvents+5)
	for name, test := range map[string]struct {
		first, second string
		// addedCount is -1 if second is refused.
		addedCount int
	}{
		"unchanged":                  {"backup ok\n", "backup ok\n", 0},
		"written again and extended": {"Starting shop\n", "Starting shop\nERROR no database\n", 1},
		"longer export":              {hourly, hourly + "2027-01-09T02:00:00Z,101\n", 1},
		"longer array":               {"[\n {\"a\":1}\n]", "[\n {\"a\":1},\n {\"a\":1}\n]", 1},
		"longer envelope":            {`{"items":[{"a":1}],"count":1}`, `{"items":[{"a":1},{"a":2}],"count":2}`, 1},
		"compressed and extended":    {"a\n", compressText(t, "a\nb\n"), 1},
		"line end added":             {"a\nb", "a\nb\r\nc\n", 1},
		"half of a first CRLF":       {"a\r", "a\r\nb\r\n", 1},
		"envelope with a new header": {`{"request":1,"logs":[{"msg":"a"}]}`, `{"request":2,"logs":[{"msg":"a"},{"msg":"b"}]}`, -1},
		"half rewritten":             {large, large[:len(large)/2], -1},
		"cut in the first line":      {timed + timed, timed[:25], -1},
		"empty":                      {timed, "", -1},
		"edited":                     {large, strings.Replace(large, ":15000}", ":15001}", 1) + "{}\n", -1},
		"equal first line":           {timed + "a\n", timed + "b\nc\n", -1},
		"replaced by invalid input":  {large, "\x00\x00x" + large, -1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := startFakeGateway(t)
			g.uploadVersions("input", test.first)
			firstCount := len(g.decodeEvents())
			for range 2 {
				if err := g.uploadFile("input", test.second); test.addedCount >= 0 {
					require.NoError(t, err)
				} else {
					require.ErrorContains(t, err, "use --new")
					require.True(t, IsInputError(err))
					g.uploadVersions("input", test.first)
				}
			}
			require.Len(t, g.decodeEvents(), firstCount+max(test.addedCount, 0))
		})
	}
}

func TestNewSourceIsStoredWhole(t *testing.T) {
	t.Parallel()
	const banner = `{"time":"2026-12-01T08:15:42Z"}` + "\n"
	g := startFakeGateway(t)
	check := func(name, contents string, expectedCount int) {
		t.Helper()
		g.clearRequests()
		g.uploadVersions(name, contents)
		require.Equal(t, expectedCount, g.countLines())
	}
	check("a", banner, 1)
	check("b", banner, 1)
	g.config.CheckpointDirectory = t.TempDir()
	check("a", banner, 1)
	g.config.IsNew = true
	check("a", banner+"{}\n", 2)
	g.config.IsNew, g.config.IsNewIfChanged, g.config.AssumeComplete = false, true, true
	check("a", banner+"{}\n{}\n", 1)
	check("a", banner+`{"a":`, 2)
	check("a", "", 0)
	check("a", banner+`{"a":`, 2)
}

func TestAnotherTenantUIDNeedsAFlag(t *testing.T) {
	t.Parallel()
	g := startFakeGateway(t)
	g.uploadVersions("input", "a\n")
	g.tenantUID, g.config.IsNewIfChanged = "new secret", true
	require.ErrorIs(t, g.uploadFile("input", "a\n"), errOtherTenant)
	g.config.Resume = true
	g.uploadVersions("input", "a\n")
	g.config.Resume = false
	g.uploadVersions("input", "a\nb\n")
	g.tenantUID, g.config.IsNew = "other cluster", true
	g.uploadVersions("input", "a\nb\n")
	g.tenantUID, g.config.IsNew = "new secret", false
	g.uploadVersions("input", "a\nb\nc\n")
	require.Equal(t, []string{"a", "b", "a", "b", "c"}, g.getMessages())
}

func TestSourceContinuesThroughARotationOfTheSecret(t *testing.T) {
	t.Parallel()
	// A run may meet the gateways of any step, and need not meet all.
	for _, steps := range [][][2]string{
		{{"old", ""}, {"old", "new"}, {"new", "old"}, {"old", "new"}, {"new", ""}},
		{{"old", ""}, {"new", "old"}, {"new", ""}},
		{{"new", "old"}, {"old", "new"}, {"new", ""}},
	} {
		g, contents := startFakeGateway(t), ""
		for index, uids := range steps {
			g.tenantUID, g.acceptedUID = uids[0], uids[1]
			contents += fmt.Sprintln(index)
			g.uploadVersions("input", contents)
		}
		require.Equal(t, strings.Fields(contents), g.getMessages())
	}
}

func TestPipeWithoutANameIsAlwaysNew(t *testing.T) {
	t.Parallel()
	g := startFakeGateway(t)
	_, interrupt := g.startLivePipe("", "banner\npart")
	interrupt()
	require.NoError(t, g.uploadPipe(strings.NewReader("banner\nERROR no database")))
	require.Equal(t, []string{"banner", "banner", "ERROR no database"}, g.getMessages())
	entries, err := os.ReadDir(g.config.CheckpointDirectory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestNamedPipeIsASource(t *testing.T) {
	t.Parallel()
	g, lines := startFakeGateway(t), formatLines("id", 0, 50_000)
	_, interrupt := g.startLivePipe("job", lines[:len(lines)/2])
	interrupt()
	require.NoError(t, g.uploadNamedPipe("job", strings.NewReader(lines)))
	require.True(t, lines == g.getStored())

	g.clearRequests()
	changed := strings.Replace(lines, ":40000}", ":40000}\n{}", 1)
	require.ErrorIs(t, g.uploadNamedPipe("job", strings.NewReader(changed)), errChanged)
	require.Empty(t, g.bodies)
	g.config.IsNewIfChanged = true
	require.NoError(t, g.uploadNamedPipe("job", iotest.HalfReader(strings.NewReader(compressText(t, changed+lines)))))
	require.True(t, changed+lines == g.getStored())
}

// structuredInputs have events of several lines, which a cut can leave open.
var structuredInputs = map[string]string{
	"a.log":     "one\ntwo\r\n{\n \"message\": \"three\"\n}\n{\"message\":\"four\"}\nfive\n",
	"a.csv":     "id,message\n1,one\n2,\"failed\nat main.go, line 5\nexit\"\n3,three\n",
	"a.json":    "{\"message\":\"one\",\"cart\":[\n{\"sku\":\"a\"}]}\n{\"message\":\"two\",\"cart\":[\n{\"sku\":\"a\"}]}\n",
	"b.json":    "[\n{\"message\":\"one\",\"a\":[\n{}\n]},\n{\"message\":\"two\"}\n]\n",
	"c.json":    `{"logs":[{"message":"one"},{"message":"two"}],"host":"a"}`,
	"loki.json": `{"streams":[{"stream":{"a":"b"},"values":[["1799426359000000000","one"],["1799426359000000001","two"]]}]}`,
}

func TestRunAtEveryLengthOfAGrowingFileStoresEachEventOnce(t *testing.T) {
	t.Parallel()
	for name, contents := range structuredInputs {
		whole, g := startFakeGateway(t), startFakeGateway(t)
		whole.uploadVersions(name, contents)
		g.config.IsNewIfChanged = true
		for length := range len(contents) {
			if err := g.uploadFile(name, contents[:length]); err != nil {
				require.ErrorIs(t, err, errIncompleteEvent, contents[:length])
			}
		}
		g.uploadVersions(name, contents)
		assert.Equal(t, whole.decodeEvents(), g.decodeEvents(), name)
	}
}

func TestInterruptionOfAPipeAtAnyByteStoresNoPartOfAnEvent(t *testing.T) {
	t.Parallel()
	for name, contents := range structuredInputs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := startFakeGateway(t)
			if name == "a.csv" {
				g.config.Format = eventreader.FormatCSV
			}
			require.NoError(t, g.uploadPipe(strings.NewReader(contents)))
			expected := g.decodeEvents()
			g.clearRequests()
			for length := 1; length < len(contents); length++ {
				_, interrupt := g.startLivePipe("job", contents[:length])
				interrupt()
			}
			require.NoError(t, g.uploadNamedPipe("job", strings.NewReader(contents)))
			assert.Equal(t, expected, g.decodeEvents())
		})
	}
}

func TestUnclosedValueNeedsAssumeComplete(t *testing.T) {
	t.Parallel()
	for contents, expected := range map[string][]string{
		"time,message\n,one\n,\"GET /a\n,three\n(3 rows)\n": {"one", `"GET /a`, "three", "(3 rows)"},
		"{\"message\":\"one\"}\n{\"a\":[\n{\"message\":1}":  {"one", `{"a":[`, "1"},
		`[{"message":"one"},`:                               {"one"},
		"one\n{\"cut":                                       {"one", `{"cut`},
	} {
		g := startFakeGateway(t)
		require.ErrorContains(t, g.uploadFile("input", contents), "--assume-complete")
		require.Equal(t, expected[:1], g.getMessages())
		g.config.AssumeComplete = true
		g.uploadVersions("input", contents)
		require.Equal(t, expected, g.getMessages())
	}
}

func TestLastLineWithoutALineEnd(t *testing.T) {
	t.Parallel()
	g := startFakeGateway(t)
	g.uploadVersions("saved", "one\ntwo", "one\ntwo")
	g.uploadVersions("growing", "a\n")
	require.ErrorContains(t, g.uploadFile("growing", "a\nb\ncu"), "line 3: the input ends before the line end")
	g.uploadVersions("growing", "a\nb\ncut\n")
	require.Equal(t, []string{"one", "two", "a", "b", "cut"}, g.getMessages())
	require.Empty(t, g.warnings)
}

// The first run on a copy that was cut inside a line sees the bytes of a saved file. The next run reports that.
func TestLineThatGrowsAfterTheFirstRunIsReported(t *testing.T) {
	t.Parallel()
	g := startFakeGateway(t)
	g.uploadVersions("input", "one\ntw", "one\ntwo\nthree\n")
	require.Equal(t, []string{"one", "tw", "o", "three"}, g.getMessages())
	require.Contains(t, g.getWarnings(), "line 2: text was appended to an event that was already sent")
}

func (g *fakeGateway) uploadPath(path string) error {
	file, err := os.Open(path)
	require.NoError(g.t, err)
	defer file.Close()
	info, err := file.Stat()
	require.NoError(g.t, err)
	return g.upload(g.t.Context(), Input{Label: "input", SourceName: path, File: io.NewSectionReader(file, 0, info.Size()), Size: info.Size()}, math.MaxInt64)
}

func TestFirstRunWithholdsTheLastLineOfAnOpenFile(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux shows the writers of a file")
	}
	t.Parallel()
	g := startFakeGateway(t)
	writer, err := os.Create(filepath.Join(t.TempDir(), "app.log"))
	require.NoError(t, err)
	defer writer.Close()
	_, _ = writer.WriteString("2027-01-08 16:39:19 one\n2027-01")
	require.ErrorIs(t, g.uploadPath(writer.Name()), errIncompleteEvent)
	require.Equal(t, []string{"2027-01-08 16:39:19 one"}, g.getMessages())
	_, _ = writer.WriteString("-08 16:39:20 two\n")
	require.NoError(t, g.uploadPath(writer.Name()))
	require.Equal(t, []string{"2027-01-08 16:39:19 one", "2027-01-08 16:39:20 two"}, g.getMessages())
}

func TestTruncationDuringUploadStoresNoFragment(t *testing.T) {
	t.Parallel()
	const line = "an old line of the log\n"
	for _, replacement := range []string{"", strings.Repeat("new\n", 1<<20)} {
		g, path := startFakeGateway(t), filepath.Join(t.TempDir(), "app.log")
		require.NoError(t, os.WriteFile(path, []byte(strings.Repeat(line, 15*maxChunkEvents)), 0o600))
		g.getStatus = func() int {
			assert.NoError(t, os.WriteFile(path, []byte(replacement), 0o600))
			return http.StatusOK
		}
		require.ErrorContains(t, g.uploadPath(path), "truncated or overwritten")
		require.Empty(t, strings.ReplaceAll(g.getStored(), line, ""))
	}
}

func TestSecondRunOnOneSourceSendsNothing(t *testing.T) {
	t.Parallel()
	g := startFakeGateway(t)
	_, interrupt := g.startLivePipe("/input", "{}\n")
	g.waitForLines(1)
	g.config.IsNew = true
	require.ErrorIs(t, g.uploadFile("input", "{}\n{}\n"), errSourceLocked)
	interrupt()
	require.Equal(t, 1, g.countLines())
}
