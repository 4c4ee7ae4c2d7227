package upload

import (
	"fmt"
	"strings"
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

func TestRunInsideAMultilineEventOfARewrittenFileRepeatsNothing(t *testing.T) {
	t.Parallel()
	for name, file := range map[string]struct{ header, eventFormat string }{
		"input.csv":  {"ts,a\n", "%d,\"failed\n  at a\n  at b\"\n"},
		"input.json": {"", "{\n\"ts\":%d,\n\"frames\":[\n{\n\"line\":1\n}\n]\n}\n"},
	} {
		parts := []string{file.header}
		for index := range 500 {
			parts = append(parts, fmt.Sprintf(file.eventFormat, 1799426359+index))
		}
		contents, offset := strings.Join(parts, ""), len(strings.Join(parts[:4], ""))
		g := startFakeGateway(t)
		require.NoError(t, g.uploadFile(name, contents))
		expected := g.getStored()
		g.expireWindow()
		for length := offset; length <= offset+len(parts[4]); length++ {
			require.ErrorContains(t, g.uploadFile(name, contents[:length]), "the file was edited", "%s, length %d", name, length)
		}
		require.NoError(t, g.uploadFile(name, contents))
		g.requireStoredOnce(expected)
	}
}
