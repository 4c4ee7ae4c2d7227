package e2e

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

var (
	// examplePattern matches a block of commands, and the block of its output if one follows.
	examplePattern = regexp.MustCompile("(?s)```sh\n(.*?)```\n(?:\n```text\n(.*?)```\n)?")
	// setupPattern matches the commands that build the binary, start a cluster or run the tests. The test and CI do those themselves.
	setupPattern     = regexp.MustCompile(`(?m)^(go run \./cmd/zorvane dev --demo|zorvane dev|go install \./cmd/zorvane|scripts/test\.sh)( +#.*)?\n`)
	timestampPattern = regexp.MustCompile(`\d{4}-\d\d-\d\dT[\d:.]+Z`)
)

// normalizeOutput removes the differences between two runs: timestamps and the padding of columns.
func normalizeOutput(output string) string {
	return strings.Join(strings.Fields(timestampPattern.ReplaceAllString(output, "TIME")), " ")
}

// runPage runs the examples of a Markdown file in order, as in one terminal in workingDirectory, and returns their standard output.
func runPage(t *testing.T, path, workingDirectory, gatewayURL string) string {
	page, err := os.ReadFile(filepath.Join("../..", path))
	require.NoError(t, err)
	examples := examplePattern.FindAllStringSubmatch(strings.ReplaceAll(string(page), "127.0.0.1:8420", strings.TrimPrefix(gatewayURL, "http://")), -1)
	require.NotEmpty(t, examples)

	pageDirectory := t.TempDir()
	require.NoError(t, os.Symlink(devclustertest.GetBinary(t), filepath.Join(pageDirectory, "zorvane")))
	variablesFile := filepath.Join(pageDirectory, "variables")
	require.NoError(t, os.WriteFile(variablesFile, nil, 0o600))
	var outputs strings.Builder
	for _, example := range examples {
		commands, expected := setupPattern.ReplaceAllString(example[1], ""), example[2]
		ctx, cancel := context.WithTimeout(t.Context(), devclustertest.Timeout)
		shell := exec.CommandContext(ctx, "bash", "-euc", "source \"$0\"\n"+commands+"export -p > \"$0\"", variablesFile)
		shell.Dir = workingDirectory
		shell.Env = []string{"PATH=" + pageDirectory + ":" + os.Getenv("PATH"), "HOME=" + pageDirectory, "ZORVANE_URL=" + gatewayURL}
		var errorOutput bytes.Buffer
		shell.Stderr = &errorOutput
		shell.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
		shell.Cancel = func() error { return syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) }
		output, err := shell.Output()
		cancel()
		require.NoError(t, err, "%s%s", commands, &errorOutput)
		if expected != "" {
			require.Equal(t, normalizeOutput(expected), normalizeOutput(string(output)), commands)
		}
		outputs.Write(output)
	}
	return outputs.String()
}

// waitForDemoHistory returns once all events of the demo's shop up to readyTime are visible. The demo sends them in the order of their times.
func waitForDemoHistory(t *testing.T, url string, readyTime time.Time) {
	admin := httpCaller{t: t, url: url, token: devclustertest.AdminToken}
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		status, reply := admin.send("GET /admin/v1/tenants/shop", "")
		assert.Equal(collect, http.StatusOK, status, reply)
	}, devclustertest.Timeout, pollInterval)
	reader := admin.createKey("shop", `{"scopes": ["read"]}`)
	for _, table := range []string{"logs", "spans", "events"} {
		reader.waitForRows(fmt.Sprintf("SELECT count(*) > 0 FROM %s WHERE epoch(_time) > %d", table, readyTime.Unix()), "[[true]]")
	}
	reader.requireCommand("", "query", "--wait-for-ingest", "SELECT count(*) FROM logs")
}

func TestManualExamplesRun(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	cluster := devclustertest.Start(t, devclustertest.Options{Directory: filepath.Join(directory, "zorvane-data"), Arguments: []string{"--demo"}})
	url, readyTime := cluster.GetGatewayURLs()[0], time.Now()

	require.Contains(t, runPage(t, "README.md", directory, url), "error i/o timeout")
	require.Contains(t, runPage(t, "docs/tutorial.md", directory, url), "firing")

	waitForDemoHistory(t, url, readyTime)
	output := normalizeOutput(runPage(t, "docs/cookbook.md", directory, url))
	for _, expected := range []string{"checkout payments", `"version" = '2.14.0'`, "name=deploy", "POST card-processor [error]", "> TIME error payments read tcp", `service="payments"`} {
		require.Contains(t, output, expected)
	}
	require.FileExists(t, filepath.Join(directory, "incident.ndjson"))
}
