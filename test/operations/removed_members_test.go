package operations

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The backup names only queue nodes that were drained and removed since.
func TestRestoreNeedsNoRemovedQueueNode(t *testing.T) {
	d := startSmallDeployment(t, nil, nil)
	a := d.createAccount("acme")
	a.sendEvents(30)
	waitUntil(t, "the events are visible", a.checkEachEventIsVisibleOnce)
	backupName := strings.TrimSpace(d.runCommand("metastore-admin", "backup"))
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
	require.NoError(t, os.RemoveAll(filepath.Join(d.directory, "metastore-0")))
	d.startNode("metastore-0")
	require.Contains(t, d.runCommand("metastore-admin", "restore", "--backup", backupName), "no acknowledged event was lost")
	for _, name := range d.listNames("catalog", "writer") {
		d.startNode(name)
	}
	a.sendEvents(10)
	waitUntil(t, "the events are visible", a.checkEachEventIsVisibleOnce)
	status, err := d.admin.GetClusterStatus(t.Context())
	require.NoError(t, err)
	for _, n := range status.Nodes { // The log can lack the last removal, but not the drain before it.
		if slices.Contains(d.listNames("queue"), n.Name) {
			waitUntil(t, n.Name+" is removed again", func(ctx context.Context) error { return d.admin.RemoveNode(ctx, n.Name) })
		}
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
