package upload

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/cli/eventreader"
)

func (g *fakeGateway) getCheckpointPath() string {
	paths, err := filepath.Glob(filepath.Join(g.config.CheckpointDirectory, "*", "*"+checkpointExtension))
	require.NoError(g.t, err)
	require.Len(g.t, paths, 1)
	return paths[0]
}

// The fixture is that of a killed run on "one\ntwo\n", with one request for each line. Only the first was acknowledged.
func TestCheckpointFormat(t *testing.T) {
	t.Parallel()
	golden, err := os.ReadFile("testdata/version3.checkpoint")
	require.NoError(t, err)
	g := startFakeGateway(t)
	g.uploadVersions("input", "other\n")
	require.NoError(t, os.WriteFile(g.getCheckpointPath(), append(golden, `{"sent":{"len`...), 0o600))
	g.clearRequests()
	g.uploadVersions("input", "one\ntwo\nthree\n")
	require.Equal(t, []string{"two", "three"}, g.getMessages())
	require.Equal(t, []string{"2027-01-08T16:39:20Z", ""}, g.firstAttempts)
	contents, err := os.ReadFile(g.getCheckpointPath())
	require.NoError(t, err)
	require.Equal(t, `{"version":3,"source":"/input","sent":{"length":14,"sha256":"b6285c57e8797db5d4c51c80d6f11938afda9b11c6a003549709189e9b4b92a2",`+
		`"line_digests":"65c74c15a686b8d31e8527257692c3ad35402c8b08da5ce6c3f9c8c283a2b6285c57e879"},"first_size":8}`+"\n", string(contents))
}

// A kill leaves the file as it is when a request arrives, perhaps without the acknowledgements, which are not synced.
func TestKillDuringAnyRequestLosesAndRepeatsNothing(t *testing.T) {
	t.Parallel()
	lines := formatLines("id", 0, 3*maxChunkEvents+1)
	for killedIndex := range 4 {
		g := startFakeGateway(t)
		var snapshot []byte
		requestCount := 0
		g.getStatus = func() int {
			if requestCount++; requestCount <= killedIndex {
				return http.StatusOK
			} else if snapshot == nil {
				snapshot, _ = os.ReadFile(g.getCheckpointPath())
				return http.StatusServiceUnavailable
			}
			return http.StatusUnauthorized
		}
		require.Error(t, g.uploadFile("input", lines))
		g.setStatuses(http.StatusOK)
		var durable strings.Builder
		for line := range strings.Lines(string(snapshot)) {
			if !strings.HasPrefix(line, `{"acknowledged"`) {
				durable.WriteString(line)
			}
		}
		require.NoError(t, os.WriteFile(g.getCheckpointPath(), []byte(durable.String()), 0o600))
		g.uploadVersions("input", lines)
		require.True(t, lines == g.getStored(), "killed in request %d", killedIndex)
	}
}

func TestUnusableCheckpointIsRefused(t *testing.T) {
	t.Parallel()
	for _, contents := range []string{"", "damaged\n", `{"version":4}` + "\n"} {
		g := startFakeGateway(t)
		g.uploadVersions("input", "a\n")
		require.NoError(t, os.WriteFile(g.getCheckpointPath(), []byte(contents), 0o600))
		g.config.IsNewIfChanged = true
		require.ErrorContains(t, g.uploadFile("input", "a\nb\n"), "cannot be continued")
		g.config.IsNew = true
		g.uploadVersions("input", "a\nb\n")
		require.Equal(t, []string{"a", "a", "b"}, g.getMessages())
	}
	g := startFakeGateway(t)
	g.config.CheckpointDirectory = filepath.Join(os.DevNull, "directory")
	require.ErrorContains(t, g.uploadFile("input", "a\n"), "--checkpoint-dir")
	require.NoError(t, g.uploadPipe(strings.NewReader("b\n")))
	require.Equal(t, []string{"b"}, g.getMessages())
}

// The released binary wrote testdata/version2/checkpoints while it sent testdata/version2/inputs from /tmp/logs, and one pipe.
func startUpgradedGateway(t *testing.T, name string) (g *fakeGateway, path, contents string) {
	g = startFakeGateway(t)
	require.NoError(t, os.CopyFS(g.config.CheckpointDirectory, os.DirFS("testdata/version2/checkpoints")))
	input, err := os.ReadFile("testdata/version2/inputs/" + name)
	require.NoError(t, err)
	return g, "tmp/logs/" + name, string(input)
}

func TestCheckpointOfVersionTwoIsContinued(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ appended, expected string }{
		"app.log":          {"\tat c.D\n", `{"message":"\tat c.D","_time":"2027-01-08T16:39:20Z"}`},
		"mixed.log":        {"new\n", "new"},
		"events.ndjson":    {"{}\n", "{}"},
		"export.json":      {`{"logEvents":[{"id":3}]}`, `{"id":3}`},
		"table.csv":        {"3,d\n", `{"id":3,"note":"d"}`},
		"unterminated.log": {"\nthree\n", "three"},
	} {
		for _, unchangedRunCount := range []int{0, 2} {
			g, path, contents := startUpgradedGateway(t, name)
			g.config.IsNewIfChanged = true
			for range unchangedRunCount {
				g.uploadVersions(path, contents)
			}
			g.uploadVersions(path, contents+test.appended, contents+test.appended)
			require.Equal(t, test.expected+"\n", g.getStored(), name)
		}
	}
}

func TestCheckpointOfVersionTwoIsNeverIgnored(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ input, expected string }{
		"unacknowledged.log": {"one\n", "run that release on the input once more"},
		"unterminated.log":   {"one\ntwo\n", "run the command once with --new"},
		"events.ndjson":      {`{"a":1}{"total":9,"items":[{}]}`, "run the command once with --new"},
		"table.csv":          {"id,note\n7,x\n", "run the command once with --new"},
	} {
		g, path, _ := startUpgradedGateway(t, name)
		g.config.IsNewIfChanged = true
		require.ErrorContains(t, g.uploadFile(path, test.input), test.expected)
		require.Empty(t, g.bodies)
		g.config.IsNew = true
		g.uploadVersions(path, test.input)
		g.config.IsNew = false
		g.uploadVersions(path, test.input)
		require.Len(t, g.bodies, 1)
	}

	g, path, contents := startUpgradedGateway(t, "app.log")
	require.ErrorIs(t, g.uploadFile(path, "rotated\n"), errChanged)
	g.tenantUID = "new secret"
	require.ErrorIs(t, g.uploadFile(path, contents), errOtherTenant)
	g.tenantUID = "tenant"
	require.ErrorContains(t, g.uploadPipe(strings.NewReader("banner\nline\nmore\n")), "interrupted in a pipe")
	require.Empty(t, g.bodies)
	g.config.IsNewIfChanged = true
	g.uploadVersions(path, "rotated\n")
	for _, g.config.IsNew = range []bool{true, false} {
		require.NoError(t, g.uploadPipe(strings.NewReader("banner\n")))
	}
	require.Equal(t, []string{"rotated", "banner", "banner"}, g.getMessages())
}

// The first release wrote testdata/version1. Their names were changed to those of the inputs below.
func TestCheckpointOfVersionOneIsContinuedOrRefused(t *testing.T) {
	t.Parallel()
	g := startFakeGateway(t)
	require.NoError(t, os.CopyFS(g.config.CheckpointDirectory, os.DirFS("testdata/version1")))
	require.ErrorContains(t, g.uploadFile("mnt/envelope.json", `{"Records":[{"a":1},{"a":2}]}`+"\n{}\n"), "an earlier release")
	require.ErrorContains(t, g.uploadPipe(strings.NewReader("one\ntwo\nthree\n")), "an earlier release")
	g.config.Format = eventreader.FormatText
	g.uploadVersions("mnt/table.log", "#Fields: a b\n1 2\n3 4\n")
	require.Equal(t, "3 4\n", g.getStored())
}
