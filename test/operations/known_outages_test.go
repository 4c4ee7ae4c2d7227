package operations

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/test/knownbugs"
)

// selectByTrigger returns controlValue if the test must leave out the trigger of its bug.
func selectByTrigger[T any](triggerValue, controlValue T) T {
	if knownbugs.IsControl() {
		return controlValue
	}
	return triggerValue
}

// One of three queue nodes and one of three metastore members are dead, and a second of each restarts with an intact disk.
// The control leaves out the restarts.
func TestKnownBugRestartBesideDeadMember(t *testing.T) {
	d := startSmallDeployment(t, map[string]int{"metastore": 3}, nil)
	a := d.createAccount("acme")
	a.sendEvents(1)
	for _, role := range []string{"queue", "metastore"} {
		d.killNodes(role + "-0")
		if !knownbugs.IsControl() {
			d.killNodes(role + "-1")
			d.startNode(role + "-1")
		}
	}
	var ingestStatus int
	var queryErr error
	isAvailable := pollUntil(30*time.Second, func() bool {
		_, queryErr = d.connectOnce(a, "gateway-0").Query(t.Context(), api.QueryRequest{SQL: "SELECT count(*) FROM logs"})
		ingestStatus = d.ingestOnce(a, "gateway-0", client.IngestRequest{Body: []byte(`{"number": 1}`)})
		return ingestStatus == http.StatusOK && queryErr == nil
	})
	knownbugs.ReportResult(t, !isAvailable, "with two of three members running for up to 30 s, ingest gets %d, and a query the error %v", ingestStatus, queryErr)
}

// Two of four queue nodes die. Events that a partition with a quorum then acknowledges must become visible. The control kills one.
func TestKnownBugClaimsWithoutQuorumStopCommits(t *testing.T) {
	const tenantCount, eventCount = 8, 20
	d := startSmallDeployment(t, map[string]int{"queue": 4}, nil)
	var accounts []*account
	for index := range tenantCount {
		accounts = append(accounts, d.createAccount(fmt.Sprint("tenant-", index)))
	}
	d.killPartitionMembers("claims", selectByTrigger(2, 1))
	var a *account
	waitUntil(t, "a partition acknowledges an event", func(context.Context) error {
		for _, a = range accounts {
			if d.ingestOnce(a, "gateway-0", client.IngestRequest{Body: []byte(`{"number": -1}`)}) == http.StatusOK {
				return nil
			}
		}
		return fmt.Errorf("the events of all %d tenants were refused", tenantCount)
	})
	a.sendEvents(eventCount)
	isComplete := pollUntil(time.Minute, func() bool { return a.countRows("number >= 0") == eventCount })
	knownbugs.ReportResult(t, !isComplete, "%d of %d acknowledged events are visible within 60 s", a.countRows("number >= 0"), eventCount)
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

// A metastore member is evicted, which leaves three voters. One of those dies, and the evicted member starts again.
// The control keeps the three voters running.
func TestKnownBugEvictedMemberCannotRejoin(t *testing.T) {
	d := startSmallDeployment(t, map[string]int{"metastore": 4}, nil)
	listVoters := func() (names []string) {
		status, _ := d.admin.GetClusterStatus(t.Context()) // A status that fails lists no voter.
		for _, n := range status.Nodes {
			if n.Voter {
				names = append(names, n.Name)
			}
		}
		return names
	}
	d.killNodes("metastore-0")
	waitUntil(t, "metastore-0 is evicted", func(context.Context) error {
		if voters := listVoters(); len(voters) != 3 {
			return fmt.Errorf("the voters are %v", voters)
		}
		return nil
	})
	if !knownbugs.IsControl() {
		d.killNodes("metastore-1")
	}
	time.Sleep(6 * time.Second)
	d.startNode("metastore-0")
	hasRejoined := pollUntil(45*time.Second, func() bool { return slices.Contains(listVoters(), "metastore-0") })
	knownbugs.ReportResult(t, !hasRejoined, "up to 45 s after the start of metastore-0, the voters are %v", listVoters())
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
