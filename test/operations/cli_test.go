package operations

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
)

func testCommandLine(t *testing.T, d *deployment) {
	d.environment = maps.Clone(d.environment)
	require.Contains(t, d.runCommand("--version"), "zorvane ")
	d.requireFailure("set ZORVANE_KEY", "query", "SELECT 1")
	d.requireFailure(`--url is "localhost:8420"`, "status", "--url", "localhost:8420")

	d.runCommand("tenant", "create", "cli", "retention=7d", "ingest_events_per_second=1000")
	d.requireFailure("exists", "tenant", "create", "cli")
	d.requireFailure("one of the limits", "tenant", "update", "cli", "wieght=2")
	require.Regexp(t, `(?s)ingest_burst_events +4000000\n.*retention +168h\n`, d.runCommand("tenant", "update", "cli", "ingest_events_per_second=2e6"))
	d.runCommand("tenant", "update", "cli", "retention=8760h")
	require.Regexp(t, `retention +720h\n`, d.runCommand("tenant", "update", "cli", "retention=default", "--yes"))
	d.runCommand("tenant", "update", "cli", "retention=7d", "--yes")
	require.Contains(t, d.runCommand("tenant", "list"), "2,000,000")
	var key api.Key
	require.NoError(t, json.Unmarshal([]byte(d.runCommand("key", "create", "cli", "--json")), &key))
	d.environment["KEY"], d.environment["CHECKPOINT_DIR"] = key.Secret, t.TempDir()

	untrusting := d.newCommand("status")
	untrusting.Env = append(untrusting.Env, "SSL_CERT_FILE="+os.DevNull)
	_, stderr, err := runWithTimeout(t, untrusting)
	require.Error(t, err)
	require.Contains(t, stderr, "certificate")
	trusting := d.newCommand("status", "--ca-file", certificateFile)
	trusting.Env = untrusting.Env
	_, stderr, err = runWithTimeout(t, trusting)
	require.NoError(t, err, stderr)

	checkTail(t, d)
	checkIngestAfterKill(t, d)
	d.requireFailure("  SELECT * FORM logs\n           ^\n", "query", "--", "-- comment\nSELECT * FORM logs")

	require.Contains(t, d.runCommand("key", "list", "cli"), key.ID)
	d.runCommand("key", "revoke", "cli", key.ID)
	d.requireFailure("invalid_key", "query", "SELECT 1")
	d.requireFailure("--yes", "tenant", "delete", "cli")
	d.runCommand("tenant", "delete", "cli", "--yes")
	d.requireFailure("tenant_not_found", "tenant", "show", "cli")
}

func startCommand(t *testing.T, command *exec.Cmd) {
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Process.Kill() })
}

// checkTail pipes a live stream into ingest, and reads it back through tail.
func checkTail(t *testing.T, d *deployment) {
	ingest, tail := d.newCommand("ingest"), d.newCommand("tail", "level:error")
	input, err := ingest.StdinPipe()
	require.NoError(t, err)
	output, err := tail.StdoutPipe()
	require.NoError(t, err)
	startCommand(t, ingest)
	startCommand(t, tail)
	lines := bufio.NewScanner(output)
	for index := range 2 {
		fmt.Fprintf(input, `{"level": "info"} {"level": "error", "message": "\u001b[2Jfailed", "attempt": %d}`, index)
		require.True(t, lines.Scan())
		require.True(t, strings.HasSuffix(lines.Text(), fmt.Sprintf(`Z error \u001b[2Jfailed attempt=%d`, index)), lines.Text())
	}
	require.NoError(t, input.Close())
	require.NoError(t, ingest.Wait())
	require.NoError(t, tail.Process.Signal(syscall.SIGINT))
	require.NoError(t, tail.Wait())
}

// checkIngestAfterKill kills an upload of equal lines part of the way, and runs it again.
func checkIngestAfterKill(t *testing.T, d *deployment) {
	const lineCount = 100_000
	contents := strings.Repeat(`{"message":"equal"}`+"\n", lineCount)
	killed := d.newCommand("ingest", "--table", "events", "--source", "export")
	input, err := killed.StdinPipe()
	require.NoError(t, err)
	startCommand(t, killed)
	_, err = io.WriteString(input, contents[:len(contents)/3])
	require.NoError(t, err)
	countEvents := func() string { return d.runCommand("query", "-o", "csv", "SELECT count(*) AS n FROM events") }
	waitUntil(t, "some events are stored", func(context.Context) error {
		if countEvents() == "n\n0\n" {
			return io.ErrNoProgress
		}
		return nil
	})
	require.NoError(t, killed.Process.Kill())
	require.Error(t, killed.Wait())

	rerun := d.newCommand("ingest", "--table", "events", "--source", "export")
	rerun.Stdin = strings.NewReader(contents)
	_, stderr, err := runWithTimeout(t, rerun)
	require.NoError(t, err, stderr)
	path := filepath.Join(t.TempDir(), "events.ndjson")
	for range 2 { // The second run finds a copy with another inode.
		require.NoError(t, os.WriteFile(path+".new", []byte(contents), 0o600))
		require.NoError(t, os.Rename(path+".new", path))
		d.runCommand("ingest", "--table", "events", path)
	}
	require.NoError(t, d.admin.Compact(t.Context()))
	require.Equal(t, fmt.Sprintf("n\n%d\n", 2*lineCount), countEvents())
}
