package operations

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/test/knownbugs"
)

// selectByTrigger returns controlValue if the test must leave out the trigger of its bug.
func selectByTrigger[T any](triggerValue, controlValue T) T {
	if knownbugs.IsControl() {
		return controlValue
	}
	return triggerValue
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
