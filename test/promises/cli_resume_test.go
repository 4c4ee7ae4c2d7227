package promises

import (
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
