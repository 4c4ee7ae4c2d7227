package operations

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/tenant"
)

var queueNodes = []string{"queue-0", "queue-1", "queue-2"}

// downloadBackup returns a file with the newest backup and the change log so far.
func (d *deployment) downloadBackup() string {
	backups, path := strings.Fields(d.runCommand("metastore-admin", "list-backups")), filepath.Join(d.t.TempDir(), "backup")
	d.runCommand("metastore-admin", "download-backup", backups[len(backups)-1], path)
	return path
}

// waitUntilTrimmed also waits until no data partition is being created or drained.
// It returns the sum of the data partitions' end offsets.
func (d *deployment) waitUntilTrimmed() (recordCount uint64) {
	waitUntil(d.t, "every data partition is trimmed", func(ctx context.Context) error {
		status, err := d.admin.GetClusterStatus(ctx)
		recordCount = 0
		for _, partition := range status.Partitions {
			if partition.Kind == "claims" {
				continue
			}
			if partition.LagRecords > 0 || partition.Error != "" || partition.State != "active" {
				return fmt.Errorf("partition is %+v", partition)
			}
			recordCount += partition.EndOffset
		}
		return err
	})
	return recordCount
}

// drainQueueNode returns once the node has only claims partitions, which drain for a deduplication window.
func (d *deployment) drainQueueNode(name string) {
	require.NoError(d.t, d.admin.SetNodeDraining(d.t.Context(), name, true))
	waitUntil(d.t, name+" has no data partition", func(ctx context.Context) error {
		status, err := d.admin.GetClusterStatus(ctx)
		for _, partition := range status.Partitions {
			if partition.Kind != "claims" && slices.Contains(partition.Members, name) {
				return fmt.Errorf("partition %d is %s", partition.ID, partition.State)
			}
		}
		return err
	})
}

// startNodesAfterLoss is startNodes for a cluster that has lost records.
func (d *deployment) startNodesAfterLoss(names ...string) {
	for _, name := range names {
		d.startNode(name)
	}
	for _, name := range names {
		d.waitUntilReady(name)
	}
	d.acknowledgeLossesUntilHealthy()
}

// acknowledgeLossesUntilHealthy asserts that a loss is reported. It repeats the acknowledgement,
// because the controller records the loss of each partition separately.
func (d *deployment) acknowledgeLossesUntilHealthy() {
	waitUntil(d.t, "the status fails because of the loss", func(context.Context) error {
		if stdout, stderr, err := runWithTimeout(d.t, d.newCommand("status")); err == nil || !strings.Contains(stderr, "had lost records") {
			return fmt.Errorf("the status is %s%s", stdout, stderr)
		}
		return nil
	})
	require.Contains(d.t, d.runCommand("metastore-admin", "acknowledge-losses"), "acknowledged the loss")
	waitUntil(d.t, "the status is healthy", func(context.Context) error {
		d.runCommand("metastore-admin", "acknowledge-losses")
		if _, stderr, err := runWithTimeout(d.t, d.newCommand("status")); err != nil {
			return fmt.Errorf("%w: %s", err, stderr)
		}
		return nil
	})
}

// No controller runs while the new events are sent, so nothing can close the partitions first.
func TestEventsAcknowledgedAfterTheLossOfEveryQueueDiskAreStored(t *testing.T) {
	t.Parallel()
	for name, arguments := range map[string][]string{"rolled back": nil, "emptied": {"--accept-data-loss"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := startDeployment(t, nil)
			// After the loss, one partition stays short of its committed offset and the other passes it.
			shorter, longer := d.createAccount("shorter"), d.createAccount("longer")
			oldDisks := ""
			if arguments == nil {
				// The copy has records that are committed afterwards, and must not be stored again.
				d.killNodes("writer-0", "writer-1")
				shorter.sendEvents(5)
				longer.sendEvents(5)
				d.startNode("writer-0")
				d.startNode("writer-1")
				oldDisks = d.copyDisks(queueNodes)
			}
			shorter.sendEvents(30)
			longer.sendEvents(5)
			require.NoError(t, d.admin.Compact(t.Context()))

			d.killNodes(metastoreNodes...)
			d.replaceDisks(queueNodes, oldDisks)
			for _, name := range queueNodes {
				d.startNode(name, arguments...)
			}
			if oldDisks == "" { // An empty node reads its partitions from the metastore.
				d.killNodes("catalog-0", "catalog-1")
				d.startMetastore()
			}
			shorter.sendEvents(5)
			longer.sendEvents(40)
			if oldDisks == "" {
				d.startNode("catalog-0")
				d.startNode("catalog-1")
			} else {
				d.startMetastore()
			}
			for _, a := range []*account{shorter, longer} {
				waitUntil(t, "a query has waited for the ingest", func(ctx context.Context) error {
					_, err := a.client.Query(ctx, api.QueryRequest{SQL: "SELECT count(*) FROM logs", ReadOptions: api.ReadOptions{WaitForIngest: true}})
					return err
				})
				require.NoError(t, a.checkEachEventIsVisibleOnce(t.Context()))
			}
			d.waitUntilTrimmed()
			d.acknowledgeLossesUntilHealthy()
		})
	}
}

// TestRecoveryFromTheBucketAlone follows "Only the bucket is left" in docs/recovery.md.
func TestRecoveryFromTheBucketAlone(t *testing.T) { testRecoveryFromTheBucket(t, false) }

func TestRecoveryFromTheBucketAloneWithTheBulkPath(t *testing.T) { testRecoveryFromTheBucket(t, true) }

func testRecoveryFromTheBucket(t *testing.T, usesBulkPath bool) {
	t.Parallel()
	d := startDeployment(t, nil)
	d.usesBulkPath = usesBulkPath
	a := d.createAccount("first")
	if usesBulkPath {
		d.sendUntilPointerIsAppended(a)
	}
	a.sendEvents(30)
	require.NoError(t, d.admin.Compact(t.Context()))
	d.waitUntilTrimmed()
	d.replaceDisks(slices.Concat(metastoreNodes, clientNodes), "")

	d.startMetastore("--restore", d.downloadBackup())
	for _, name := range queueNodes {
		d.startNode(name, "--accept-data-loss")
	}
	d.startNode("gateway-0")
	a.sendEvents(10)
	d.requireFailure("the queue has lost records", "metastore-admin", "finish-restore")
	require.Contains(t, d.runCommand("metastore-admin", "finish-restore", "--accept-data-loss"), "events may be lost")
	d.restartNodes(queueNodes...)
	d.startNodesAfterLoss(slices.DeleteFunc(slices.Clone(clientNodes), func(name string) bool { return getRole(name) == "queue" || name == "gateway-0" })...)
	a.sendEvents(40)
	require.NoError(t, d.admin.Compact(t.Context()))
	require.NoError(t, a.checkEachEventIsVisibleOnce(t.Context()))
	d.runCommand("metastore-admin", "resume-gc", "--accept-data-loss")
	d.runCommand("verify", "--depth", "decode")
}

// No position shows the loss, because no writer has read the records. The second restore undoes what the queue nodes recorded in the first.
func TestRepeatedRestoreReportsAQueueThatWasEmptiedAndRestarted(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, nil)
	a := d.createAccount("first")
	d.runCommand("metastore-admin", "backup")
	d.killNodes(restoreStoppedNodes...)
	a.sendEvents(5)
	d.replaceDisks(slices.Concat(metastoreNodes, queueNodes), "")
	d.startMetastore("--restore", d.downloadBackup())
	for _, name := range queueNodes {
		d.startNode(name, "--accept-data-loss")
	}
	for _, name := range queueNodes {
		d.waitUntilReady(name)
	}
	d.killNodes(queueNodes...)
	d.replaceDisks(metastoreNodes, "")
	d.startMetastore("--restore", d.downloadBackup())
	for _, name := range queueNodes {
		d.startNode(name)
	}
	for _, name := range queueNodes {
		d.waitUntilReady(name)
	}
	d.requireFailure("have an unacknowledged loss", "metastore-admin", "finish-restore")
}

func TestRestoreFromAnEarlierDownloadIsRefusedAndDestroysNothing(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, quickCollection)
	a := d.createAccount("first")
	a.sendEvents(5)
	require.NoError(t, d.admin.Compact(t.Context()))
	d.waitUntilTrimmed()
	earlier := d.downloadBackup()
	d.startNodes("queue-3")
	d.drainQueueNode("queue-0")
	a.sendEvents(20)
	require.NoError(t, d.admin.Compact(t.Context()))
	d.killNodes(restoreStoppedNodes...)
	a.sendEvents(5) // These are only in partitions that the earlier file does not know.

	d.replaceDisks(metastoreNodes, "")
	d.startMetastore("--restore", earlier)
	endpoints := d.environment["OBJECT_ENDPOINTS"]
	delete(d.environment, "OBJECT_ENDPOINTS")
	d.requireFailure("the change log continues", "metastore-admin", "finish-restore")
	d.environment["OBJECT_ENDPOINTS"] = endpoints
	for _, name := range restoreStoppedNodes {
		d.startNode(name)
		d.waitUntilReady(name)
	}
	waitUntil(t, "the status names the restore", func(context.Context) error {
		stdout, stderr, err := runWithTimeout(t, d.newCommand("status"))
		require.Error(t, err)
		if !strings.Contains(stdout+stderr, "finish-restore") {
			return fmt.Errorf("the status is %s%s", stdout, stderr)
		}
		return nil
	})

	d.killNodes(restoreStoppedNodes...)
	d.replaceDisks(metastoreNodes, "")
	d.startMetastore("--restore", d.downloadBackup())
	require.Contains(t, d.runCommand("metastore-admin", "finish-restore"), "no acknowledged event was lost")
	d.startNodes(restoreStoppedNodes...)
	require.NoError(t, d.admin.Compact(t.Context()))
	require.NoError(t, a.checkEachEventIsVisibleOnce(t.Context()))
	d.runCommand("verify", "--depth", "decode")
}

// Every partition of the backup has been replaced, and the file has none of the later changes.
func TestForcedRestoreStoresWhatTheQueueHasAndEveryRetry(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, nil)
	queued, lost := d.createAccount("queued"), d.createAccount("lost")
	d.runCommand("metastore-admin", "backup")
	path := d.downloadBackup()
	d.startNodes("queue-3")
	d.drainQueueNode("queue-0")
	lost.sendEvents(5)
	require.NoError(t, d.admin.Compact(t.Context()))
	d.waitUntilTrimmed()
	d.killNodes(restoreStoppedNodes...)
	queued.sendEvents(5)

	d.replaceDisks(metastoreNodes, "")
	d.startMetastore("--restore", path)
	d.requireFailure("was created after the restored revision", "metastore-admin", "finish-restore")
	d.runCommand("metastore-admin", "finish-restore", "--accept-data-loss")
	for _, name := range restoreStoppedNodes {
		d.startNode(name)
	}
	queued.sendEvents(5)
	for number := range lost.eventCount {
		lost.sendEvent(number)
	}
	waitUntil(t, "the queued events are visible", queued.checkEachEventIsVisibleOnce)
	waitUntil(t, "the retries are visible", lost.checkEachEventIsVisibleOnce)
	stdout, stderr, err := runWithTimeout(t, d.newCommand("status"))
	require.Error(t, err)
	require.Contains(t, stdout+stderr, "a restore has lost commits")
	d.runCommand("metastore-admin", "resume-gc", "--accept-data-loss")
	d.acknowledgeLossesUntilHealthy()
}

// The members still have --bootstrap when they lose their disks, so the new store issues the IDs of the existing partitions.
func TestEmptyMetastoreBesideAUsedQueueHaltsAndIsRestored(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, nil)
	a := d.createAccount("first")
	a.sendEvents(5)
	require.NoError(t, d.admin.Compact(t.Context()))
	d.waitUntilTrimmed()
	d.killNodes(clientNodes...)
	path := d.downloadBackup()
	d.replaceDisks(metastoreNodes, "")
	d.startMetastore("--bootstrap")
	d.startClientNodesAndWaitForHalt(a, "metastore_rolled_back")
	d.killNodes(restoreStoppedNodes...)
	d.replaceDisks(metastoreNodes, "")
	d.startMetastore("--restore", path)
	require.Contains(t, d.runCommand("metastore-admin", "finish-restore"), "no acknowledged event was lost")
	d.startNodes(restoreStoppedNodes...)
	a.sendEvents(5)
	waitUntil(t, "every event is visible once", a.checkEachEventIsVisibleOnce)
}

func TestGatewayWithAnOldDiskCatchesUpBeforeItAnswers(t *testing.T) {
	t.Parallel()
	const name = "gateway-1"
	d := startDeployment(t, nil)
	kept, deleted := d.createAccount("kept"), d.createAccount("deleted")
	d.restartNodes(name) // It saves its view.
	oldDisk := d.copyDisks([]string{name})
	d.runCommand("tenant", "delete", "deleted", "--yes")
	d.killNodes(slices.DeleteFunc(slices.Concat(metastoreNodes, clientNodes), func(other string) bool { return getRole(other) == "queue" || other == name })...)

	oneAttempt := client.New(client.Config{URLs: d.listGatewayURLs()[1:2], MaxAttempts: 1})
	ingest := func(ctx context.Context, key api.Key) error {
		_, err := oneAttempt.WithToken(key.Secret).Ingest(ctx, client.IngestRequest{Table: tenant.Logs, Body: []byte(`{"message": "hello"}`)})
		return err
	}
	waitForIngest := func() {
		waitUntil(t, "ingest continues without the metastore", func(ctx context.Context) error {
			err := ingest(ctx, kept.key)
			require.Error(t, ingest(ctx, deleted.key))
			return err
		})
	}
	for range 8 {
		d.replaceDisks([]string{name}, oldDisk)
		d.startNode(name)
		waitForIngest()
	}

	// The gateway starts alone, and reaches the queue only later.
	d.killNodes(queueNodes...)
	d.replaceDisks([]string{name}, oldDisk)
	d.startNode(name)
	waitUntil(t, "the gateway refuses the key", func(ctx context.Context) error {
		_, err := oneAttempt.WithToken(deleted.key.Secret).GetIdentity(ctx)
		require.Error(t, err)
		if client.GetStatus(err) == http.StatusServiceUnavailable {
			return nil
		}
		return err
	})
	for _, queueNode := range queueNodes {
		d.startNode(queueNode)
	}
	waitForIngest()
}

// startClientNodesAndWaitForHalt starts clientNodes, and waits until a gateway refuses the key of a with expectedError in its reply.
// It returns the number of earlier replies that called the key invalid.
func (d *deployment) startClientNodesAndWaitForHalt(a *account, expectedError string) (invalidKeyCount int) {
	for _, name := range clientNodes {
		d.startNode(name)
	}
	oneAttempt := client.New(client.Config{URLs: d.listGatewayURLs()[:1], Token: a.key.Secret, MaxAttempts: 1})
	waitUntil(d.t, "the cluster halts", func(ctx context.Context) error {
		if _, err := oneAttempt.GetIdentity(ctx); err == nil || !strings.Contains(err.Error(), expectedError) {
			if strings.Contains(fmt.Sprint(err), "does not exist or was revoked") {
				invalidKeyCount++
			}
			return fmt.Errorf("the reply is %w", err)
		}
		return nil
	})
	return invalidKeyCount
}
