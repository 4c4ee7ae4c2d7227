package upload

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestFileWithTimesThatReturnsToEarlierContentsIsStored(t *testing.T) {
	first, second := formatLines("id", 0, 1)+formatTimedLines(1, 3), formatLines("id", 1, 1)+formatTimedLines(100, 3)
	g := startFakeGateway(t)
	for index, contents := range []string{first, second, first} {
		require.NoError(t, g.uploadFileVersion(contents, FileVersion{Inode: uint64(index + 1), ModificationTime: int64(index + 1)}))
	}
	require.Equal(t, strings.Count(first+second+first, "\n"), g.countLines())
}

func TestFileThatWasEmptyNeedsNoCheckpoint(t *testing.T) {
	timed, untimed := formatTimedLines(1, 3), formatLines("id", 0, 3)
	for _, test := range []struct{ earlier, current string }{{"", timed}, {"", untimed}} {
		g := startFakeGateway(t)
		require.NoError(t, g.uploadFileVersion(test.earlier, FileVersion{Inode: 1, ModificationTime: 1}))
		for range 2 {
			require.NoError(t, g.uploadFileVersion(test.current, FileVersion{Inode: 2, ModificationTime: 2}))
			g.config.CheckpointDirectory = t.TempDir()
		}
		assert.Equal(t, strings.Count(test.earlier+test.current, "\n"), g.countLines(), "%q", test)
	}
}
