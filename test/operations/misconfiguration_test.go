package operations

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// requireRefusal restarts a node with wrong arguments, requires that it exits with expected in its log, and starts it correctly.
func (d *deployment) requireRefusal(name, expected string, arguments ...string) {
	d.t.Helper()
	d.killNodes(name)
	d.startNode(name, arguments...)
	require.Equal(d.t, 1, d.waitForExit(name), name)
	require.Contains(d.t, readFile(d.t, filepath.Join(d.directory, name+".log")), expected)
	d.startNodes(name)
}

// startForeignStores starts two stores outside the cluster, and returns --object-endpoints that give them the names of its own.
func (d *deployment) startForeignStores() string {
	d.startNode("object-store-3")
	d.startNode("object-store-4")
	return "object-store-0=" + d.getURL("object-store-3/s3") + ",object-store-1=" + d.getURL("object-store-4/s3")
}

func (d *deployment) waitForStorageID(name string) {
	waitUntil(d.t, name+" has saved the storage ID", func(context.Context) error {
		_, err := os.Stat(filepath.Join(d.directory, name, "storage-id"))
		return err
	})
}

func TestNodesUploadOnlyToTheEndpointsOfTheCatalogs(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, nil)
	d.usesBulkPath = true
	a := d.createAccount("first")
	foreignEndpoints := d.startForeignStores()
	foreignURL, firstURL := d.getURL("object-store-3/s3"), d.getURL("object-store-0/s3")
	d.requireRefusal("writer-0", "is another store", "--object-endpoints", foreignEndpoints)
	d.requireRefusal("writer-0", "they keep 2 copies", "--object-endpoints", "object-store-0="+firstURL)
	d.requireRefusal("writer-1", "the same URL", "--object-endpoints", "object-store-0="+firstURL+",object-store-1="+firstURL)
	d.requireRefusal("compactor-0", "add an endpoint to the catalogs first", "--object-endpoints", "object-store-0="+firstURL+",object-store-3="+foreignURL)

	for _, name := range []string{"gateway-0", "gateway-1"} {
		d.stopNode(name)
		d.startNode(name, "--object-endpoints", foreignEndpoints)
		d.waitUntilReady(name)
	}
	for range 30 { // A new partition accepts pointers after a sweep interval.
		a.sendEvents(1)
		time.Sleep(200 * time.Millisecond)
	}
	require.NoError(t, d.admin.Compact(t.Context()))
	require.NoError(t, a.checkEachEventIsVisibleOnce(t.Context()))

	// The writers keep an endpoint that the catalogs no longer have. A copy on it would not count.
	d.configureObjectStores(objectStoreNodes[1:]...)
	d.restartNodes("catalog-0", "catalog-1")
	pattern := filepath.Join(d.directory, "object-store-0", "objects", "zorvane", "packs", "*")
	waitUntil(t, "the removed store gets no upload", func(ctx context.Context) error {
		before, err := filepath.Glob(pattern)
		for range 8 {
			a.sendEvents(1)
			err = errors.Join(err, d.admin.Compact(ctx))
		}
		if after, _ := filepath.Glob(pattern); len(after) != len(before) || len(before) == 0 {
			return fmt.Errorf("it had %d packs, and has %d", len(before), len(after))
		}
		return err
	})
	require.NoError(t, a.checkEachEventIsVisibleOnce(t.Context()))
}

// startTwoDeployments returns two clusters with a tenant each. a has sent events to d, whose queue-0 has saved the storage ID.
func startTwoDeployments(t *testing.T) (d, other *deployment, a *account) {
	d, other = startDeployment(t, nil), startDeployment(t, nil)
	other.createAccount("other")
	a = d.createAccount("first")
	a.sendEvents(5)
	d.waitForStorageID("queue-0")
	return d, other, a
}

func TestQueueNodeWithACorruptStorageIDJoinsOnlyItsCluster(t *testing.T) {
	t.Parallel()
	d, other, a := startTwoDeployments(t)
	path := filepath.Join(d.directory, "queue-0", "storage-id")
	intact := readFile(t, path)
	for _, offset := range []int{0, len(intact)/2 - 1, len(intact) / 2} { // In the first line, its end, and the second line.
		corrupt := []byte(intact)
		corrupt[offset] ^= 1
		require.NoError(t, os.WriteFile(path, corrupt, 0o600))
		d.requireRefusal("queue-0", "correct --metastore", "--metastore", other.environment["METASTORE"])
		waitForContents(t, path, intact)
		waitUntil(t, "every event is visible once", a.checkEachEventIsVisibleOnce)
	}
}

func TestQueueNodeReplacesAStorageIDFileWithTwoCorruptLines(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, nil)
	a := d.createAccount("first")
	a.sendEvents(5)
	d.waitForStorageID("queue-0")
	path := filepath.Join(d.directory, "queue-0", "storage-id")
	intact := readFile(t, path)
	flipped := []byte(intact)
	flipped[0] ^= 1
	flipped[len(intact)-2] ^= 1
	for _, corrupt := range [][]byte{flipped, make([]byte, len(intact))} {
		d.killNodes("queue-0")
		require.NoError(t, os.WriteFile(path, corrupt, 0o600))
		d.startNodes("queue-0")
		waitForContents(t, path, intact)
	}
	waitUntil(t, "every event is visible once", a.checkEachEventIsVisibleOnce)
}

func waitForContents(t *testing.T, path, expected string) {
	t.Helper()
	waitUntil(t, "the file is replaced", func(context.Context) error {
		if contents := readFile(t, path); contents != expected {
			return fmt.Errorf("it holds %q, expected %q", contents, expected)
		}
		return nil
	})
}

func TestQueueNodeRefusesTheMetastoreOfAnotherCluster(t *testing.T) {
	t.Parallel()
	d, other, a := startTwoDeployments(t)
	d.requireRefusal("queue-0", "correct --metastore", "--metastore", other.environment["METASTORE"])
	require.NotContains(t, other.runCommand("status", "--json"), d.getURL("queue-0")+`"`)
	waitUntil(t, "every event is visible once", a.checkEachEventIsVisibleOnce)
}

func TestSecondBootstrapHaltsAfterEveryPartitionWasReplaced(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, nil)
	a := d.createAccount("first")
	d.startNodes("queue-3")
	d.drainQueueNode("queue-0")
	a.sendEvents(5)
	d.waitForStorageID("queue-1")
	d.killNodes(clientNodes...)
	d.killNodes("queue-3")
	d.replaceDisks(metastoreNodes, "")
	d.startMetastore("--bootstrap")
	require.Zero(t, d.startClientNodesAndWaitForHalt(a, "belongs to the cluster"), "an agent drops its events after a 401")
}

func TestNodeCannotTakeTheNameOfAnotherRole(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, nil)
	d.startProcess("writer-2", d.newCommand("writer", "--name", "queue-0", "--data-dir", t.TempDir()))
	require.Equal(t, 1, d.waitForExit("writer-2"))
	require.Contains(t, readFile(t, filepath.Join(d.directory, "writer-2.log")), "choose another --name")
	d.runCommand("node", "check-stop", "queue-1", "--wait", "1m")
}

func TestRestoreAfterAControllerHadAnotherBucket(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, nil)
	a := d.createAccount("first")
	a.sendEvents(5)
	require.NoError(t, d.admin.Compact(t.Context()))
	d.stopNode("catalog-0")
	d.stopNode("catalog-1")
	earlierBackups := d.runCommand("metastore-admin", "list-backups")
	d.startNode("catalog-0", "--object-endpoints", d.startForeignStores())
	a.sendEvents(5)
	d.waitUntilTrimmed()
	d.stopNode("catalog-0")
	d.startNodes("catalog-0", "catalog-1")
	waitUntil(t, "a new backup replaces the incomplete change log", func(context.Context) error {
		if d.runCommand("metastore-admin", "list-backups") == earlierBackups {
			return errors.New("there is none")
		}
		return nil
	})
	d.killNodes(restoreStoppedNodes...)
	d.replaceDisks(metastoreNodes, "")
	d.startMetastore("--restore", d.downloadBackup())
	require.Contains(t, d.runCommand("metastore-admin", "finish-restore"), "no acknowledged event was lost")
	d.startNodes(restoreStoppedNodes...)
	waitUntil(t, "every event is visible once", a.checkEachEventIsVisibleOnce)
}
