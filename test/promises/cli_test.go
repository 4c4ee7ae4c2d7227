package promises

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// ingestFile writes contents to app.log in directory, and runs `zorvane ingest` on it with a checkpoint in that directory.
func (n *tenant) ingestFile(t *testing.T, directory, contents string, flags ...string) (notices string) {
	t.Helper()
	notices, err := n.runIngestCommand(t, directory, contents, flags...)
	require.NoError(t, err, notices)
	return notices
}

func (n *tenant) runIngestCommand(t *testing.T, directory, contents string, flags ...string) (notices string, err error) {
	t.Helper()
	skipIfExternal(t)
	path := filepath.Join(directory, "app.log")
	require.NoError(t, os.WriteFile(path, []byte(contents), 0o600))
	binary, err := buildBinary()
	require.NoError(t, err)
	output, err := exec.Command(binary, append([]string{"ingest", "--url", n.cluster.selectGateway(), "--key", n.key,
		"--checkpoint-dir", filepath.Join(directory, "checkpoints"), path}, flags...)...).CombinedOutput()
	return string(output), err
}

func TestIngestCommandStoresEachLineOnce(t *testing.T) {
	n, directory := getSharedCluster(t).createTenant(t, "command", nil), t.TempDir()
	for _, lineCount := range []int{25000, 25000, 25005} {
		n.ingestFile(t, directory, strings.Repeat("equal\n", lineCount))
	}
	n.ingestFile(t, t.TempDir(), strings.Repeat("equal\n", 25005))
	n.cluster.forceCompaction(t)
	require.Equal(t, 2*25005, n.countRows(t, "logs"))
}

func TestIngestCommandReadsFilesAsPeopleSaveThem(t *testing.T) {
	n := getSharedCluster(t).createTenant(t, "saved", nil)
	const event = `{"eventTime":"2026-02-01T04:00:00Z","message":"café"}`
	n.ingestFile(t, t.TempDir(), `{"Records":[`+event+","+event+"]}")
	n.ingestFile(t, t.TempDir(), "Datum;message\r\n01/02/2026 05:00;caf\xe9\r\n",
		"--format=csv", "--charset=windows-1252", "--time-field=Datum", "--time-zone=Europe/Berlin", "--date-order=dmy")
	n.ingestFile(t, t.TempDir(), "2026/01/31 23:00:00 panic\n\tmain.go:1\n", "--time-zone=-05:00")
	notices := n.ingestFile(t, t.TempDir(), "banner\n"+event+"\n"+event[:5], "--quiet", "--assume-complete")
	require.Contains(t, notices, "2 lines are not valid JSON events")
	require.Contains(t, notices, "1 event had no usable time")
	n.waitForRows(t, "logs", 7)
	require.Equal(t, `[["2026/01/31 23:00:00 panic\n\tmain.go:1",1],["café",4],["{\"eve",1]]`,
		n.queryRows(t, "SELECT message, count(*) FROM logs WHERE _time = '2026-02-01T04:00:00Z' GROUP BY 1 ORDER BY 1"))
}
