package operations

import (
	"archive/tar"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/devcluster"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

// To add the data of a release:
//
//	ZORVANE_TEST_BINARY=PATH go test ./test/operations -run TestCreateReleaseFixture -release-name NAME
var releaseName = flag.String("release-name", "", "Write testdata/released-NAME.tar.zst with the binary in ZORVANE_TEST_BINARY.")

// A fixture has three requests per table: one that is compacted, one in a writer's pack, and one that is only in the queue.
const (
	fixtureRequestCount = 3
	// fixtureRequestEventCount is enough for a compacted file to have token filters.
	fixtureRequestEventCount = 800
	fixtureAccountFile       = "account.json"
)

var fixtureArguments = []string{"--gateways", "1", "--writers", "1", "--query-workers", "1", "--object-faults", "none"}

type fixtureAccount struct {
	Key, UID, Backup string
	// HasKeylessLogs is set if the requests to logs have no idempotency key.
	HasKeylessLogs bool
}

// buildFixtureEvent returns an event's _time, and its other fields as SELECT * returns them.
func buildFixtureEvent(number int) (time.Time, map[string]any) {
	fields := map[string]any{
		"number": number, "message": fmt.Sprintf("request token%d done", number), "level": []string{"info", "error"}[number%2],
		"trace_id": fmt.Sprintf("%032x", number+1), "http.ratio": float64(number) + 0.5, "cached": number%3 == 0,
		"mixed": []any{number, "text", []any{1, "a"}}[number%3], fmt.Sprint("rare", number%400): "value",
	}
	return time.Unix(1_800_000_000+int64(number), 123_456_789).UTC(), fields
}

func (a fixtureAccount) sendRequest(t *testing.T, c *client.Client, requestIndex int) {
	var body bytes.Buffer
	for number := requestIndex * fixtureRequestEventCount; number < (requestIndex+1)*fixtureRequestEventCount; number++ {
		eventTime, fields := buildFixtureEvent(number)
		fields["_time"] = eventTime
		require.NoError(t, json.NewEncoder(&body).Encode(fields))
	}
	for _, table := range tenant.BuiltinTables {
		_, err := c.Ingest(t.Context(), client.IngestRequest{Table: table, Body: body.Bytes(), IdempotencyKey: "key", OmitIdempotencyKey: a.HasKeylessLogs && table == tenant.Logs})
		require.NoError(t, err)
	}
}

func runOnCluster(t *testing.T, cluster *devclustertest.Cluster, arguments ...string) string {
	endpoints, err := devcluster.LoadEndpoints(cluster.Directory)
	require.NoError(t, err)
	command := exec.Command(devclustertest.GetBinary(t), arguments...)
	command.Env = []string{
		"ZORVANE_SECRET=" + endpoints.Secret, "ZORVANE_METASTORE=" + strings.Join(endpoints.Metastore, ","), "ZORVANE_OBJECT_ENDPOINTS=" + strings.Join(endpoints.Objects, ","),
	}
	stdout, stderr, err := runWithTimeout(t, command)
	require.NoError(t, err, "zorvane %q: %s%s", arguments, stdout, stderr)
	return strings.TrimSpace(stdout)
}

func waitForFixtureRequests(t *testing.T, c *client.Client, requestCount int) {
	for _, table := range tenant.BuiltinTables {
		require.Eventually(t, func() bool {
			response, err := c.Query(t.Context(), api.QueryRequest{SQL: "SELECT number FROM " + table.String()})
			return err == nil && len(response.Rows) >= requestCount*fixtureRequestEventCount
		}, devclustertest.Timeout, pollInterval)
	}
}

// createFixtureDirectory gives the metastore, whose ports cannot change later, ports below those that other tests draw.
func createFixtureDirectory(t *testing.T) string {
	const firstPort = 7410
	directory, ports := t.TempDir(), map[string]int{}
	for _, name := range metastoreNodes {
		for _, suffix := range []string{"", "/client", "/peer"} {
			ports[name+suffix] = firstPort + len(ports)
		}
	}
	state, err := json.Marshal(map[string]any{"secret": clusterSecret, "ports": ports})
	require.NoError(t, errors.Join(err, os.WriteFile(filepath.Join(directory, "supervisor.json"), state, 0o600)))
	return directory
}

func TestCreateReleaseFixture(t *testing.T) {
	if *releaseName == "" {
		t.Skip("-release-name is not set")
	}
	cluster := devclustertest.Start(t, devclustertest.Options{
		Directory: createFixtureDirectory(t), Arguments: fixtureArguments, Environment: []string{"ZORVANE_COMPACTION_INTERVAL=1h"},
	})
	account := fixtureAccount{Key: cluster.CreateTenant("released", map[string]any{"retention": "800000h"}), HasKeylessLogs: true}
	c := cluster.Admin.WithToken(account.Key)
	identity, err := c.GetIdentity(t.Context())
	require.NoError(t, err)
	require.NoError(t, c.PutDashboard(t.Context(), api.Dashboard{ID: "errors", Title: "Errors"}))
	account.sendRequest(t, c, 0)
	require.NoError(t, cluster.Admin.Compact(t.Context()))
	account.sendRequest(t, c, 1)
	waitForFixtureRequests(t, c, 2)
	account.UID, account.Backup = identity.UID, runOnCluster(t, cluster, "metastore-admin", "backup")
	cluster.SignalNode("writer-0", syscall.SIGSTOP)
	account.sendRequest(t, c, 2)
	cluster.SignalNode("writer-0", syscall.SIGKILL)
	cluster.Stop(syscall.SIGTERM)

	encoded, err := json.Marshal(account)
	require.NoError(t, errors.Join(err, os.WriteFile(filepath.Join(cluster.Directory, fixtureAccountFile), encoded, 0o600)))
	for _, pattern := range []string{"logs", "cluster.json", "*/tls", "*/wal/*/*.spare"} {
		paths, _ := filepath.Glob(filepath.Join(cluster.Directory, pattern))
		for _, path := range paths {
			require.NoError(t, os.RemoveAll(path))
		}
	}
	writeArchive(t, "testdata/released-"+*releaseName+".tar.zst", os.DirFS(cluster.Directory))
}

func TestDataOfEachReleaseOpensWhole(t *testing.T) {
	t.Parallel()
	paths, _ := filepath.Glob("testdata/released-*.tar.zst")
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) { checkReleaseFixture(t, extractArchive(t, path)) })
	}
}

func checkReleaseFixture(t *testing.T, directory string) {
	var account fixtureAccount
	require.NoError(t, json.Unmarshal([]byte(readFile(t, filepath.Join(directory, fixtureAccountFile))), &account))
	cluster := devclustertest.Start(t, devclustertest.Options{Directory: directory, Arguments: fixtureArguments, Environment: []string{"ZORVANE_FLUSH_INTERVAL=200ms"}})
	c := cluster.Admin.WithToken(account.Key)
	identity, err := c.GetIdentity(t.Context())
	require.NoError(t, err)
	require.Equal(t, account.UID, identity.UID, "the checkpoints of zorvane ingest are named by it")
	_, err = c.GetDashboard(t.Context(), "errors")
	require.NoError(t, err)
	waitForFixtureRequests(t, c, fixtureRequestCount)
	requireFixtureEvents(t, c)

	// The released claims suppress the retries, and compaction reads the released files, before and after each raise of the version.
	status, err := cluster.Admin.GetClusterStatus(t.Context())
	require.NoError(t, err)
	for version := max(status.ClusterVersion, release.MinClusterVersion); version <= release.MaxClusterVersion; version++ {
		waitUntil(t, fmt.Sprint("the cluster version is ", version), func(ctx context.Context) error { return cluster.Admin.RaiseClusterVersion(ctx, version) })
		for index := range fixtureRequestCount {
			account.sendRequest(t, c, index)
		}
		require.NoError(t, cluster.Admin.Compact(t.Context()))
		requireFixtureEvents(t, c)
		runOnCluster(t, cluster, "verify", "--depth", "decode")
	}
	runOnCluster(t, cluster, "metastore-admin", "download-backup", account.Backup, filepath.Join(t.TempDir(), "backup"))
}

func requireFixtureEvents(t *testing.T, c *client.Client) {
	t.Helper()
	query := func(sql string) [][]json.RawMessage {
		response, err := c.Query(t.Context(), api.QueryRequest{SQL: sql})
		require.NoError(t, err)
		return response.Rows
	}
	for _, table := range tenant.BuiltinTables {
		rows := query(fmt.Sprintf("SELECT * FROM %s ORDER BY _time", table))
		require.Len(t, rows, fixtureRequestCount*fixtureRequestEventCount)
		for number, row := range rows {
			eventTime, fields := buildFixtureEvent(number)
			expected, err := json.Marshal([]any{eventTime, fields})
			require.NoError(t, err)
			require.JSONEq(t, string(expected), fmt.Sprintf("[%s,%s]", row[0], row[1]))
		}
		for number := 7; number < len(rows); number += fixtureRequestEventCount {
			for _, filter := range []string{fmt.Sprintf("has_token(message, 'token%d')", number), fmt.Sprintf("trace_id = '%032x'", number+1)} {
				require.Equal(t, fmt.Sprint([][]int{{number}}), fmt.Sprintf("%s", query(fmt.Sprintf("SELECT number FROM %s WHERE %s", table, filter))), filter)
			}
		}
	}
}

func writeArchive(t *testing.T, path string, source fs.FS) {
	file, err := os.Create(path)
	require.NoError(t, err)
	compressor, err := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedBestCompression), zstd.WithWindowSize(128<<20))
	require.NoError(t, err)
	archive := tar.NewWriter(compressor)
	require.NoError(t, errors.Join(archive.AddFS(source), archive.Close(), compressor.Close(), file.Close()))
}

// extractArchive returns a new directory. Its files are sparse, since logs are mostly preallocated zeros.
func extractArchive(t *testing.T, path string) string {
	decompressor, err := zstd.NewReader(strings.NewReader(readFile(t, path)))
	require.NoError(t, err)
	defer decompressor.Close()
	directory, archive := t.TempDir(), tar.NewReader(decompressor)
	for {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return directory
		}
		require.NoError(t, err)
		target := filepath.Join(directory, header.Name)
		if header.Typeflag == tar.TypeDir {
			require.NoError(t, os.Mkdir(target, 0o700))
			continue
		}
		contents := make([]byte, header.Size)
		_, err = io.ReadFull(archive, contents)
		require.NoError(t, errors.Join(err, os.WriteFile(target, bytes.TrimRight(contents, "\x00"), 0o600), os.Truncate(target, header.Size)))
	}
}
