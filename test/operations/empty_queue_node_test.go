package operations

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// The two others cannot rejoin without the empty node, which knows neither them nor its partitions.
func TestQueueRestartsWithAnEmptyDiskWhileTheMetastoreIsDown(t *testing.T) {
	d := startSmallDeployment(t, nil, nil)
	a := d.createAccount("acme")
	a.sendEvents(5)
	d.killNodes("metastore-0")
	a.sendEvents(5)
	d.killNodes(d.listNames("queue")...)
	require.NoError(t, os.RemoveAll(filepath.Join(d.directory, "queue-2")))
	for _, name := range d.listNames("queue") {
		d.startNode(name)
	}
	d.waitUntilReady("queue-2")
	a.sendEvents(5)

	d.startNodes("metastore-0")
	waitUntil(t, "every event is visible once", a.checkEachEventIsVisibleOnce)
	d.runCommand("verify")
}
