package upload

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCopyWithoutCheckpoint(t *testing.T) {
	const wholeSeconds = "2027-01-08T03:00:01Z started\n2027-01-08T03:00:02Z error\n2027-01-08T03:00:03Z failed\n"
	for name, test := range map[string]struct {
		contents, secondHostID string
		expectedCopyCount      int
		expectsWarning         bool
	}{
		"fractions on another host":     {formatTimedLines(1, 3), "b", 1, false},
		"whole seconds":                 {wholeSeconds, "a", 1, false},
		"whole seconds on another host": {wholeSeconds, "b", 2, false},
		"short and untimed":             {formatLines("id", 0, 100), "a", 2, false},
		"long and untimed":              {formatLines("id", 0, maxChunkEvents+1), "a", 1, true},
		"untimed on another host":       {formatLines("id", 0, maxChunkEvents+1), "b", 2, true},
	} {
		t.Run(name, func(t *testing.T) {
			g := startFakeGateway(t)
			for index, hostID := range []string{"a", test.secondHostID} {
				g.config.HostID, g.config.CheckpointDirectory, g.warnings = hostID, t.TempDir(), nil
				require.NoError(t, g.uploadFileVersion(test.contents, FileVersion{Inode: uint64(index + 1), ModificationTime: int64(index + 1)}))
			}
			require.Equal(t, test.expectedCopyCount*strings.Count(test.contents, "\n"), g.countLines())
			require.Equal(t, test.expectsWarning, strings.Contains(g.getWarnings(), "cannot tell a rerun from new input"))
		})
	}
}

func TestEditedFileWithOneTimestampIsRefused(t *testing.T) {
	g, lines := startFakeGateway(t), formatLines("module", 0, 5000)
	g.uploadVersions(formatTimedLines(0, 1) + lines)
	require.ErrorContains(t, g.uploadFile("input", formatTimedLines(0, 1)+strings.Replace(lines, "4000", "0", 1)), "was edited")
	g.uploadVersions(formatTimedLines(1, 1) + lines)
	require.Equal(t, 2*5001, g.countLines())
}
