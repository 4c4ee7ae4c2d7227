package operations

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// The backup names only queue nodes that were drained and removed since, and no change log records that.
func TestRestoreNeedsNoRemovedQueueNode(t *testing.T) {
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
	d.killNodes(d.listNames("metastore", "catalog", "writer")...)
	a.sendEvents(10) // These exist only in partitions that the backup lacks.
	backupPath := d.downloadBackup()
	require.NoError(t, os.RemoveAll(filepath.Join(d.directory, "metastore-0")))
	d.startNode("metastore-0", "--restore", backupPath)
	d.waitUntilReady("metastore-0")

	_, stderr, err := runWithTimeout(t, d.newCommand("metastore-admin", "finish-restore"))
	require.Error(t, err)
	require.Contains(t, stderr, "removed, after the restored revision")
	d.runCommand("metastore-admin", "finish-restore", "--accept-data-loss")
	for _, name := range d.listNames("catalog", "writer") {
		d.startNode(name)
	}
	a.sendEvents(10)
	waitUntil(t, "the events are visible", a.checkEachEventIsVisibleOnce)
	for _, name := range d.listNames("queue") {
		waitUntil(t, name+" is removed again", func(ctx context.Context) error { return d.admin.RemoveNode(ctx, name) })
	}
}

// A metastore member is evicted, which leaves three voters. One of those dies, and the evicted member starts again.
func TestEvictedMemberRejoinsBesideADeadVoter(t *testing.T) {
	d := startSmallDeployment(t, map[string]int{"metastore": 4}, nil)
	a := d.createAccount("acme")
	waitForVoters := func(expected ...string) {
		waitUntil(t, fmt.Sprint("the voters are ", expected), func(ctx context.Context) error {
			a.sendEvents(1)
			status, err := d.admin.GetClusterStatus(ctx)
			var voters []string
			for _, n := range status.Nodes {
				if n.Voter && n.Ready {
					voters = append(voters, n.Name)
				} else if n.Voter {
					err = fmt.Errorf("voter %s is not ready", n.Name)
				}
			}
			if slices.Sort(voters); !slices.Equal(voters, expected) {
				return fmt.Errorf("the voters are %v", voters)
			}
			return err
		})
	}
	d.killNodes("metastore-0")
	waitForVoters("metastore-1", "metastore-2", "metastore-3")
	d.killNodes("metastore-1")
	d.startNode("metastore-0")
	waitForVoters("metastore-0", "metastore-2", "metastore-3")
	d.killNodes("metastore-2")
	a.sendEvents(10)
	waitUntil(t, "the events are visible", a.checkEachEventIsVisibleOnce)
}
