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
	n.ingestFile(t, directory, "one\n")
	notices, err := n.runIngestCommand(t, directory, "one\ntw")
	require.EqualError(t, err, "exit status 1")
	require.Contains(t, notices, "--assume-complete")
	n.ingestFile(t, directory, "one\ntwo\nthree\n")
	n.cluster.forceCompaction(t)
	require.Equal(t, `[["one"],["three"],["two"]]`, n.queryRows(t, "SELECT message FROM logs ORDER BY 1"))
}

func TestIngestCommandResumesWithAnotherKey(t *testing.T) {
	n, directory := getSharedCluster(t).createTenant(t, "command", nil), t.TempDir()
	n.ingestFile(t, directory, "one\ntwo\n")
	n.createKey(t, "ingest").ingestFile(t, directory, "one\ntwo\nthree\n")
	n.cluster.forceCompaction(t)
	require.Equal(t, 3, n.countRows(t, "logs"))
}

func TestIngestCommandRefusesARotatedFileUntilItIsDeclared(t *testing.T) {
	n, directory := getSharedCluster(t).createTenant(t, "command", nil), t.TempDir()
	path := filepath.Join(directory, "app.log")
	// The first file, a copy, and a copy that has grown.
	for index, lineCount := range []int{40, 40, 50} {
		n.ingestFile(t, directory, strings.Repeat("line\n", lineCount))
		require.NoError(t, os.Rename(path, fmt.Sprint(path, index))) // The next file gets another inode.
	}
	rotated := strings.Repeat("line\n", 20)
	notices, err := n.runIngestCommand(t, directory, rotated)
	require.EqualError(t, err, "exit status 1")
	require.Contains(t, notices, "--if-changed=new")
	for range 2 {
		n.ingestFile(t, directory, rotated, "--if-changed=new")
	}
	n.ingestFile(t, directory, rotated, "--new")
	n.ingestFile(t, t.TempDir(), rotated+"line\n", "--source", path, "--checkpoint-dir", filepath.Join(directory, "checkpoints"))
	n.cluster.forceCompaction(t)
	require.Equal(t, 50+20+21, n.countRows(t, "logs"))
}
