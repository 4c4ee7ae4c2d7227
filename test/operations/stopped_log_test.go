package operations

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Release 0.2.0 stops its change log with --backup-interval 0.
func TestUpgradeStartsAStoppedChangeLogAgain(t *testing.T) {
	d := newSmallDeployment(t, nil, nil)
	d.binary = getReleaseBinary(t, 2)
	d.startAllNodes()
	a := d.createAccount("acme")
	earlierBackup := strings.TrimSpace(d.runCommand("metastore-admin", "backup"))
	d.stopNode("catalog-0")
	d.startNode("catalog-0", "--backup-interval", "0")
	d.waitUntilReady("catalog-0")
	a.sendEvents(5)
	waitUntil(t, "the events are visible", a.checkEachEventIsVisibleOnce)
	d.waitUntilTrimmed()

	names := d.listNames("catalog", "writer", "gateway", "metastore")
	d.killNodes(names...)
	d.binary = ""
	d.startNodes(names...)
	a.sendEvents(5)
	waitUntil(t, "the events are visible", a.checkEachEventIsVisibleOnce)
	d.waitUntilTrimmed()

	d.killNodes(d.listNames("catalog", "writer", "metastore")...)
	require.NoError(t, os.RemoveAll(filepath.Join(d.directory, "metastore-0")))
	d.startNode("metastore-0")
	d.requireFailure("the change log has a gap", "metastore-admin", "restore", "--backup", earlierBackup)
	require.Contains(t, d.runCommand("metastore-admin", "restore"), "no acknowledged event was lost")
	d.startNodes(d.listNames("catalog", "writer")...)
	waitUntil(t, "the events are visible", a.checkEachEventIsVisibleOnce)
}
