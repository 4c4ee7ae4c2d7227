package promises

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIngestCommandResumesAfterIncompleteLine(t *testing.T) {
	n, directory := getSharedCluster(t).createTenant(t, "command", nil), t.TempDir()
	n.ingestFile(t, directory, "one\ntw")
	n.ingestFile(t, directory, "one\ntwo\nthree\n")
	n.cluster.forceCompaction(t)
	require.Equal(t, 3, n.countRows(t, "logs WHERE message IN ('one', 'two', 'three')"))
}

func TestIngestCommandResumesWithAnotherKey(t *testing.T) {
	n, directory := getSharedCluster(t).createTenant(t, "command", nil), t.TempDir()
	n.ingestFile(t, directory, "one\ntwo\n")
	n.createKey(t, "ingest").ingestFile(t, directory, "one\ntwo\nthree\n")
	n.cluster.forceCompaction(t)
	require.Equal(t, 3, n.countRows(t, "logs"))
}

func TestIngestCommandDistinguishesCopyFromRotation(t *testing.T) {
	n, directory := getSharedCluster(t).createTenant(t, "command", nil), t.TempDir()
	path := filepath.Join(directory, "app.log")
	// The first file, a copy, a copy that has grown, and another file that starts with the same lines.
	for index, lineCount := range []int{40, 40, 50, 20} {
		var contents strings.Builder
		for line := range lineCount {
			fmt.Fprintln(&contents, "line", line)
		}
		n.ingestFile(t, directory, contents.String())
		require.NoError(t, os.Rename(path, fmt.Sprint(path, index))) // The next file gets another inode.
	}
	n.cluster.forceCompaction(t)
	require.Equal(t, 50+20, n.countRows(t, "logs"))
}
