package operations

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/tenant"
)

var restoreStoppedNodes = []string{"catalog-0", "catalog-1", "writer-0", "writer-1"}

// account is a tenant whose events are numbered.
type account struct {
	t          *testing.T
	client     *client.Client
	key        api.Key
	eventCount int
}

func (d *deployment) createAccount(id string) *account {
	d.createTenant(id)
	a := &account{t: d.t}
	a.createKey(d, id)
	return a
}

func (d *deployment) createTenant(id string) {
	d.runCommand("tenant", "create", id)
	if d.usesBulkPath {
		d.runCommand("tenant", "update", id, "ingest_path=bulk")
	}
}

// createUnloggedAccount writes the key directly to the metastore, like an earlier release, which did not wait for the change log.
func (d *deployment) createUnloggedAccount(id string) *account {
	d.createTenant(id)
	store := d.connectMetastore()
	defer store.Close()
	owner, err := store.GetTenant(d.t.Context(), id)
	require.NoError(d.t, err)
	_, secret, err := store.CreateKey(d.t.Context(), owner.Ref(), []tenant.Scope{tenant.ScopeIngest, tenant.ScopeQuery}, tenant.KeyOptions{})
	require.NoError(d.t, err)
	return &account{t: d.t, client: d.admin.WithToken(secret)}
}

// connectMetastore returns a client that the caller must close.
func (d *deployment) connectMetastore() *metastore.Client {
	credentials, err := rpc.NewCredentials(clusterSecret)
	require.NoError(d.t, err)
	store, err := metastore.NewClient(strings.Split(d.environment["METASTORE"], ","), credentials.ClientTLSConfig(), slog.Default())
	require.NoError(d.t, err)
	return store
}

func (a *account) createKey(d *deployment, id string) {
	var err error
	a.key, err = d.admin.CreateKey(a.t.Context(), id, tenant.ScopeIngest, tenant.ScopeQuery)
	require.NoError(a.t, err)
	a.client = d.admin.WithToken(a.key.Secret)
}

// sendEvent sends the event with the given number. A repeated number is a retry.
func (a *account) sendEvent(number int) {
	a.t.Helper()
	body := fmt.Appendf(nil, `{"number": %d}`, number)
	_, err := a.client.Ingest(a.t.Context(), client.IngestRequest{Table: tenant.Logs, Body: body, IdempotencyKey: "key"})
	require.NoError(a.t, err)
}

func (a *account) sendEvents(count int) {
	a.t.Helper()
	for range count {
		a.sendEvent(a.eventCount)
		a.eventCount++
	}
}

func (a *account) checkEachEventIsVisibleOnce(ctx context.Context) error {
	response, err := a.client.Query(ctx, api.QueryRequest{SQL: "SELECT count(*), count(DISTINCT number) FROM logs"})
	if err != nil {
		return err
	}
	if actual, expected := fmt.Sprintf("%s", response.Rows[0]), fmt.Sprint([]int{a.eventCount, a.eventCount}); actual != expected {
		return fmt.Errorf("the counts of events and distinct events are %s: expected %s", actual, expected)
	}
	return nil
}

func (d *deployment) killNodes(names ...string) {
	for _, name := range names {
		require.NoError(d.t, d.processes[name].Process.Kill())
		d.waitForExit(name)
	}
}

// replaceDisks kills nodes and gives each its data directory from sourceDirectory, or an empty one for "".
func (d *deployment) replaceDisks(names []string, sourceDirectory string) {
	d.killNodes(names...)
	for _, name := range names {
		require.NoError(d.t, os.RemoveAll(filepath.Join(d.directory, name)))
		if sourceDirectory != "" {
			require.NoError(d.t, os.CopyFS(filepath.Join(d.directory, name), os.DirFS(filepath.Join(sourceDirectory, name))))
		}
	}
}

// copyDisks restarts nodes together, and returns a directory with the data directories that they had.
func (d *deployment) copyDisks(names []string) string {
	d.killNodes(names...)
	directory := d.t.TempDir()
	for _, name := range names {
		require.NoError(d.t, os.CopyFS(filepath.Join(directory, name), os.DirFS(filepath.Join(d.directory, name))))
	}
	d.startNodes(names...)
	return directory
}

func (d *deployment) startMetastore(arguments ...string) {
	for _, name := range metastoreNodes {
		d.startNode(name, arguments...)
	}
	for _, name := range metastoreNodes {
		d.waitUntilReady(name)
	}
}

func (d *deployment) requireFailure(expected string, arguments ...string) {
	d.t.Helper()
	_, stderr, err := runWithTimeout(d.t, d.newCommand(arguments...))
	require.Error(d.t, err)
	require.Contains(d.t, stderr, expected)
}

// compactAndCollect returns once the writers' packs of everything acknowledged so far are deleted.
func (d *deployment) compactAndCollect() {
	pattern := filepath.Join(d.directory, "object-store-*", "*", "*", "packs", "*")
	require.NoError(d.t, d.admin.Compact(d.t.Context()))
	packs, err := filepath.Glob(pattern)
	require.NoError(d.t, err)
	require.NotEmpty(d.t, packs)
	waitUntil(d.t, "a replaced pack is deleted", func(context.Context) error {
		remaining, err := filepath.Glob(pattern)
		if err == nil && !slices.ContainsFunc(packs, func(path string) bool { return !slices.Contains(remaining, path) }) {
			return fmt.Errorf("all %d copies exist", len(packs))
		}
		return err
	})
}

func (d *deployment) hasAppendedPointers() bool {
	return regexp.MustCompile(`bulk_requests_total\{outcome="pointer"\} [1-9]`).MatchString(d.scrapeMetrics("gateway-0", "gateway-1"))
}

var quickCollection = map[string]string{"GARBAGE_GRACE_PERIOD": "1s", "SWEEP_INTERVAL": "200ms"}

// TestRestoreLosesNoAcknowledgedEvent follows "Restore the metastore" in docs/recovery.md, from the backup of the empty cluster.
func TestRestoreLosesNoAcknowledgedEvent(t *testing.T) { testRestore(t, false) }

func TestRestoreLosesNoEventOfTheBulkPath(t *testing.T) { testRestore(t, true) }

func testRestore(t *testing.T, usesBulkPath bool) {
	t.Parallel()
	d := startDeployment(t, quickCollection)
	d.usesBulkPath = usesBulkPath
	kept, deleted := d.createAccount("kept"), d.createAccount("deleted")
	for _, id := range []string{"kept", "deleted"} {
		d.runCommand("tenant", "update", id, "query_timeout=1s")
	}
	if usesBulkPath {
		d.sendUntilPointerIsAppended(kept)
	}
	kept.sendEvents(20)
	deleted.sendEvents(5)
	require.NoError(t, kept.client.PutDashboard(t.Context(), api.Dashboard{ID: "errors", Title: "Errors"}))
	d.compactAndCollect()
	d.runCommand("tenant", "update", "kept", "query_timeout=1m")
	d.runCommand("tenant", "delete", "deleted", "--yes")
	revokedKey := kept.key
	kept.createKey(d, "kept")
	d.runCommand("key", "revoke", "kept", revokedKey.ID)
	kept.sendEvents(20)
	require.NoError(t, d.admin.Compact(t.Context()))

	tail, err := kept.client.Tail(t.Context(), api.TailRequest{})
	require.NoError(t, err)

	// Without a controller nothing more reaches the change log, but the writers commit.
	d.killNodes("catalog-0", "catalog-1")
	require.Equal(t, usesBulkPath, d.hasAppendedPointers())
	unlogged := d.createUnloggedAccount("unlogged")
	kept.sendEvents(20)
	unlogged.sendEvents(20)
	d.stopNode("writer-0")
	d.stopNode("writer-1")
	d.replaceDisks(metastoreNodes, "")
	kept.sendEvents(5)

	backups, path := strings.Fields(d.runCommand("metastore-admin", "list-backups")), filepath.Join(t.TempDir(), "backup")
	require.Len(t, backups, 1)
	d.runCommand("metastore-admin", "download-backup", backups[0], path)
	d.startMetastore("--restore", path)
	require.Equal(t, "tenant unlogged: recovered with default limits and no keys; its events are kept until you set its retention\nno acknowledged event was lost\n", d.runCommand("metastore-admin", "finish-restore"))

	// The last commits were lost, and no writer has repeated them yet.
	d.startNode("catalog-0")
	d.startNode("catalog-1")
	oneAttempt := client.New(client.Config{URLs: d.listGatewayURLs()[:1], Token: kept.key.Secret, MaxAttempts: 1})
	waitUntil(t, "a query is refused for the restore", func(ctx context.Context) error {
		_, err := oneAttempt.Query(ctx, api.QueryRequest{SQL: "SELECT count(*) FROM logs"})
		require.Error(t, err)
		if !strings.Contains(err.Error(), "was restored") {
			return err
		}
		return nil
	})
	_, err = oneAttempt.Query(t.Context(), api.QueryRequest{SQL: "SELECT count(*) FROM logs", ReadOptions: api.ReadOptions{AllowStale: true, MinSnapshot: 1}})
	require.ErrorContains(t, err, "was restored")
	d.startNodes("writer-0", "writer-1")
	require.NoError(t, kept.checkEachEventIsVisibleOnce(t.Context()), "the first answer must be complete")
	_, err = kept.client.Tail(t.Context(), api.TailRequest{Cursor: tail.Cursor})
	require.ErrorContains(t, err, "tail_position_expired")

	unlogged.createKey(d, "unlogged")
	d.runCommand("tenant", "update", "unlogged", "weight=2")
	require.NoError(t, unlogged.client.PutDashboard(t.Context(), api.Dashboard{ID: "errors", Title: "Errors"}))
	for _, a := range []*account{kept, unlogged} {
		for number := range a.eventCount {
			a.sendEvent(number)
		}
		a.sendEvents(5)
	}
	require.NoError(t, d.admin.Compact(t.Context()))
	require.NoError(t, kept.checkEachEventIsVisibleOnce(t.Context()))
	require.NoError(t, unlogged.checkEachEventIsVisibleOnce(t.Context()))
	_, err = kept.client.GetDashboard(t.Context(), "errors")
	require.NoError(t, err)
	d.requireFailure("invalid_key", "query", "--key", revokedKey.Secret, "SELECT 1")
	d.requireFailure("tenant_not_found", "tenant", "show", "deleted")
	d.runCommand("verify", "--depth", "decode")

	// The cluster has moved on, so the first backup no longer leads to its state.
	d.requireFailure("the change log has a gap", "metastore-admin", "download-backup", backups[0], filepath.Join(t.TempDir(), "again"))
}

func TestRestoreWithoutTheChangeLogNeedsConsentToLoseEvents(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, nil)
	kept, lost := d.createAccount("kept"), d.createAccount("lost")
	kept.sendEvents(5)
	require.NoError(t, d.admin.Compact(t.Context()))
	backedUpCount := d.waitUntilTrimmed()
	backupName, path := strings.TrimSpace(d.runCommand("metastore-admin", "backup")), filepath.Join(t.TempDir(), "backup")
	d.runCommand("metastore-admin", "download-backup", backupName, path) // The file gets none of the later changes.
	lost.sendEvents(1)
	require.NoError(t, d.admin.Compact(t.Context()))
	lostCount := d.waitUntilTrimmed() - backedUpCount // A slow append is hedged, so one request can have several records.
	require.Contains(t, []uint64{1, 2, 3}, lostCount)
	d.killNodes(restoreStoppedNodes...)
	d.replaceDisks(metastoreNodes, "")
	kept.sendEvents(5)

	d.startMetastore("--restore", path)
	d.requireFailure("lacks commits whose records the queue no longer has", "metastore-admin", "finish-restore")
	d.requireFailure("a restore could undo it", "metastore-admin", "suspend-gc")
	require.Regexp(t, fmt.Sprintf(`skipped %d records(?s:.*)garbage collection stays suspended`, lostCount), d.runCommand("metastore-admin", "finish-restore", "--accept-data-loss"))
	d.requireFailure("no unfinished restore", "metastore-admin", "finish-restore", "--accept-data-loss")
	d.requireFailure("unreferenced packs", "metastore-admin", "resume-gc")
	d.runCommand("metastore-admin", "resume-gc", "--accept-data-loss")
	require.Contains(t, d.runCommand("metastore-admin", "acknowledge-losses"), "acknowledged the loss")
	d.startNodes(restoreStoppedNodes...)

	kept.sendEvents(5)
	lost.eventCount = 0
	require.NoError(t, d.admin.Compact(t.Context()))
	require.NoError(t, kept.checkEachEventIsVisibleOnce(t.Context()))
	require.NoError(t, lost.checkEachEventIsVisibleOnce(t.Context()))

	// The claim of the skipped request must not suppress its retries.
	lost.sendEvents(1)
	lost.sendEvent(0)
	require.NoError(t, d.admin.Compact(t.Context()))
	require.NoError(t, lost.checkEachEventIsVisibleOnce(t.Context()))
}

func TestRollbackOfEveryMetastoreDiskHaltsTheCluster(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, quickCollection)
	a := d.createAccount("first")
	a.sendEvents(10)
	oldDisks := d.copyDisks(metastoreNodes)
	for range 3 {
		a.sendEvents(10)
		require.NoError(t, d.admin.Compact(t.Context()))
	}
	later := d.createAccount("later")
	later.sendEvents(10)
	require.NoError(t, d.admin.Compact(t.Context()))

	// No process outlives the rollback, so the only evidence is in the object store.
	d.killNodes(clientNodes...)
	d.replaceDisks(metastoreNodes, oldDisks)
	d.startMetastore()
	d.startClientNodesAndWaitForHalt(later, "metastore_rolled_back")

	d.killNodes(restoreStoppedNodes...)
	d.replaceDisks(metastoreNodes, "")
	oldDatabase := filepath.Join(oldDisks, "metastore-0", "etcd", "member", "snap", "db")
	d.startMetastore("--restore", oldDatabase)
	d.requireFailure("lacks commits whose records the queue no longer has", "metastore-admin", "finish-restore")

	d.replaceDisks(metastoreNodes, "")
	path := filepath.Join(t.TempDir(), "updated")
	d.runCommand("metastore-admin", "update-database", oldDatabase, path)
	d.startMetastore("--restore", path)
	require.Contains(t, d.runCommand("metastore-admin", "finish-restore"), "no acknowledged event was lost")
	d.startNodes(restoreStoppedNodes...)
	require.NoError(t, d.admin.Compact(t.Context()))
	require.NoError(t, a.checkEachEventIsVisibleOnce(t.Context()))
	require.NoError(t, later.checkEachEventIsVisibleOnce(t.Context()))
}

func TestRollbackOfEveryQueueDiskClosesThePartition(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, nil)
	a := d.createAccount("first")
	oldDisks := d.copyDisks(queueNodes)
	a.sendEvents(20)
	require.NoError(t, d.admin.Compact(t.Context()))
	status, err := d.admin.GetClusterStatus(t.Context())
	require.NoError(t, err)
	used := slices.DeleteFunc(status.Partitions, func(p api.PartitionStatus) bool { return p.Kind == "claims" || p.EndOffset == 0 })
	require.NotEmpty(t, used)

	d.replaceDisks(queueNodes, oldDisks)
	for _, name := range queueNodes {
		d.startNode(name)
	}
	waitUntil(t, "the partitions that lost records are gone", func(ctx context.Context) error {
		status, err := d.admin.GetClusterStatus(ctx)
		for _, partition := range status.Partitions {
			if slices.ContainsFunc(used, func(p api.PartitionStatus) bool { return p.ID == partition.ID }) {
				return fmt.Errorf("partition %d is %s", partition.ID, partition.State)
			}
		}
		return err
	})
	require.Regexp(t, `zorvane_writer_read_failures_total [1-9]`, d.scrapeMetrics("writer-0", "writer-1"), "the alert must fire")
	waitUntil(t, "a deduplicator reports the lost claims", func(context.Context) error {
		if !regexp.MustCompile(`claim_losses_total [1-9]`).MatchString(d.scrapeMetrics("deduplicator-0", "deduplicator-1")) {
			return errors.New("zorvane_deduplicator_claim_losses_total is 0")
		}
		return nil
	})
	a.sendEvents(20)
	require.NoError(t, d.admin.Compact(t.Context()))
	require.NoError(t, a.checkEachEventIsVisibleOnce(t.Context()))
}
