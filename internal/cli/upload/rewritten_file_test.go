package upload

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRunOnTheFirstLinesOfARewrittenFileRepeatsNothing(t *testing.T) {
	t.Parallel()
	const lineCount = maxChunkEvents + 100
	banner, lineBytes := "banner\n", len(formatTimedLines(0, 1))
	contents := banner + formatTimedLines(0, lineCount)
	for _, earlierCounts := range [][]int{{1000}, {lineCount - 1}, {2, 5, 1000}} {
		g := startFakeGateway(t)
		for _, count := range earlierCounts {
			g.uploadVersions(contents[:len(banner)+count*lineBytes])
		}
		for _, length := range []int{lineBytes, lineBytes + 5, 3 * lineBytes, 50 * lineBytes, 51*lineBytes - 1, 51*lineBytes + 1} {
			require.ErrorContains(t, g.uploadFile("input", contents[:len(banner)+length]), "the file was edited", "%v, length %d", earlierCounts, length)
			g.inode++
		}
		g.uploadVersions(contents)
		g.requireStoredOnce(contents)
	}
}

func TestShortFileThatSharesOnlyItsStartIsNew(t *testing.T) {
	t.Parallel()
	start := "banner\n" + formatTimedLines(0, 1)
	earlier := start + formatTimedLines(1, 1000)
	for _, current := range []string{"banner\n", start + "error\n", start + formatTimedLines(2000, 1), start + formatTimedLines(2, 1)} {
		g := startFakeGateway(t)
		g.uploadVersions(earlier, current)
		g.requireStoredOnce(earlier + current)
	}
}
