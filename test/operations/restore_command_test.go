package operations

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestRestoreCommandCanBeRepeatedAtEachStep follows "Restore the metastore" in docs/recovery.md, with a mistake or a fault before each step.
func TestRestoreCommandCanBeRepeatedAtEachStep(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, nil)
	a := d.createAccount("acme")
	a.sendEvents(5)
	require.NoError(t, d.admin.Compact(t.Context()))
	d.waitUntilTrimmed()
	d.requireFailure("the members metastore-0, metastore-1, metastore-2 have data", "metastore-admin", "restore")

	d.killNodes(restoreStoppedNodes...)
	d.killNodes("metastore-2")
	d.replaceDisks(metastoreNodes[:2], "")
	a.sendEvents(5)
	for _, name := range metastoreNodes {
		d.startNode(name)
	}
	d.requireFailure("the members metastore-2 have data", "metastore-admin", "restore")
	d.replaceDisks(metastoreNodes[2:], "")
	d.startNode("metastore-2")
	d.requireFailure("read the manifest of backup missing", "metastore-admin", "restore", "--backup", "missing")

	// Only two members get this file. They keep it across a restart, and the next attempt replaces it.
	interrupted := d.newCommand("metastore-admin", "restore", "--stop-at-gap", "--members", "metastore-0="+d.getURL("metastore-0")+",metastore-1="+d.getURL("metastore-1"))
	d.startProcess("restore", interrupted)
	for _, name := range metastoreNodes[:2] {
		d.waitForFile(name, "restore-source")
	}
	d.killNodes("restore", "metastore-0")
	d.startNode("metastore-0")

	queueNodes := []string{"queue-0", "queue-1", "queue-2"}
	d.killNodes(queueNodes...)
	d.requireFailure("partition is unavailable", "metastore-admin", "restore")
	d.requireFailure("have data", "metastore-admin", "restore", "--backup", "another", "--accept-data-loss")
	for _, name := range queueNodes {
		d.startNode(name)
	}
	for _, name := range queueNodes {
		d.waitUntilReady(name)
	}
	require.Contains(t, d.runCommand("metastore-admin", "restore"), "no acknowledged event was lost")
	d.startNodes(restoreStoppedNodes...)
	a.sendEvents(5)
	require.Contains(t, d.runCommand("metastore-admin", "restore"), "nothing was changed")
	waitUntil(t, "every event is visible once", a.checkEachEventIsVisibleOnce)
	d.runCommand("verify")
}

// waitForFile waits until the data directory of a node has a file called fileName.
func (d *deployment) waitForFile(nodeName, fileName string) {
	waitUntil(d.t, nodeName+" has "+fileName, func(context.Context) error {
		_, err := os.Stat(filepath.Join(d.directory, nodeName, fileName))
		return err
	})
}
