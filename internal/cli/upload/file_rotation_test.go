package upload

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRotatedFileNeedsNoCheckpoint(t *testing.T) {
	timed, untimed := formatTimedLines(1, 3), formatLines("id", 0, 3)
	for _, test := range []struct{ earlier, current string }{{"", timed}, {"", untimed}, {formatTimedLines(100, 3), timed}} {
		g := startFakeGateway(t)
		require.NoError(t, g.uploadFileVersion(test.earlier, FileVersion{Inode: 1, ModificationTime: 1}))
		for range 2 {
			require.NoError(t, g.uploadFileVersion(test.current, FileVersion{Inode: 2, ModificationTime: 2}))
			g.config.CheckpointDirectory = t.TempDir()
		}
		assert.Equal(t, strings.Count(test.earlier+test.current, "\n"), g.countLines(), "%q", test)
	}
}
