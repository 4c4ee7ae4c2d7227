package operations

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/test/knownbugs"
)

// selectByTrigger returns controlValue if the test must leave out the trigger of its bug.
func selectByTrigger[T any](triggerValue, controlValue T) T {
	if knownbugs.IsControl() {
		return controlValue
	}
	return triggerValue
}

// Two of five queue nodes die, and a tenant is created afterwards. Once all of its events are visible, wait_for_ingest must
// succeed. The control kills one node.
func TestKnownBugPartitionWithoutQuorumRaisesLag(t *testing.T) {
	d := startSmallDeployment(t, map[string]int{"queue": 5}, nil)
	d.killPartitionMembers("shared", selectByTrigger(2, 1))
	time.Sleep(35 * time.Second) // The controller replaces the partitions of a node that has had no lease for 20 s.
	a := d.createAccount("acme")
	a.sendEvents(10)
	waitUntil(t, "the events are visible", a.checkEachEventIsVisibleOnce)
	_, err := d.connectOnce(a, "gateway-0").Query(t.Context(), api.QueryRequest{SQL: "SELECT count(*) FROM logs", ReadOptions: api.ReadOptions{WaitForIngest: true}})
	knownbugs.ReportResult(t, err != nil, "all 10 events are visible, and wait_for_ingest gives the error %v", err)
}

// With backups disabled, finish-restore needs queue nodes that were drained and removed after the restored revision.
// The control takes another backup after their removal.
func TestKnownBugRestoreWaitsForRemovedQueueNodes(t *testing.T) {
	d := startSmallDeployment(t, nil, map[string]string{"BACKUP_INTERVAL": "0s"})
	a := d.createAccount("acme")
	a.sendEvents(30)
	waitUntil(t, "the events are visible", a.checkEachEventIsVisibleOnce)
	d.runCommand("metastore-admin", "backup")
	d.startNodes("queue-3", "queue-4", "queue-5")
	for _, name := range d.listNames("queue") {
		d.runCommand("node", "drain", name)
	}
	for _, name := range d.listNames("queue") {
		d.runCommand("node", "drain", name, "--wait")
		d.stopNode(name)
		waitUntil(t, name+" is removed", func(ctx context.Context) error { return d.admin.RemoveNode(ctx, name) })
	}
	if knownbugs.IsControl() {
		d.runCommand("metastore-admin", "backup")
	}
	d.killNodes(d.listNames("metastore", "catalog", "writer")...)
	backupPath := d.downloadBackup()
	require.NoError(t, os.RemoveAll(filepath.Join(d.directory, "metastore-0")))
	d.startNode("metastore-0", "--restore", backupPath)
	d.waitUntilReady("metastore-0")
	stdout, stderr, err := runWithTimeout(t, d.newCommand("metastore-admin", "finish-restore", "--accept-data-loss"))
	knownbugs.ReportResult(t, err != nil, "finish-restore gave the error %v: %q", err, stdout+stderr)
}
