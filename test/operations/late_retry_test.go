package operations

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/tenant"
)

var shortWindow = map[string]string{"DEDUPLICATION_WINDOW": "1s", "SWEEP_INTERVAL": "200ms"}

// waitUntilClaimsExpire returns once no claim of an earlier request is left.
func (d *deployment) waitUntilClaimsExpire() {
	d.waitUntilTrimmed()
	waitUntil(d.t, "every claim has expired", func(ctx context.Context) error {
		status, err := d.admin.GetClusterStatus(ctx)
		for _, partition := range status.Partitions {
			if partition.Kind == "claims" && (partition.LagRecords > 0 || partition.Error != "") {
				return fmt.Errorf("partition is %+v", partition)
			}
		}
		return err
	})
	deduplicators := slices.DeleteFunc(slices.Clone(clientNodes), func(name string) bool { return getRole(name) != "deduplicator" })
	d.killNodes(deduplicators...) // An idle one takes seconds to detect a trim.
	for _, name := range deduplicators {
		d.startNode(name)
	}
}

// sendBatch sends the events from first to last in one request.
func (a *account) sendBatch(first, last int) {
	var body []byte
	for number := first; number <= last; number++ {
		body = fmt.Appendf(body, "{\"number\": %d}\n", number)
	}
	_, err := a.client.Ingest(a.t.Context(), client.IngestRequest{Table: tenant.Logs, Body: body})
	require.NoError(a.t, err)
	a.eventCount = max(a.eventCount, last+1)
}

func (d *deployment) requireEachEventOnce(accounts ...*account) {
	d.t.Helper()
	require.NoError(d.t, d.admin.Compact(d.t.Context()))
	for _, a := range accounts {
		require.NoError(d.t, a.checkEachEventIsVisibleOnce(d.t.Context()))
	}
}

func TestRetryAfterTheWindowIsStoredOnce(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, shortWindow)
	a, start := d.createAccount("first"), time.Now()
	requests := []client.IngestRequest{
		{Body: []byte(`{"number": 0}`), IdempotencyKey: "key"},
		{Body: fmt.Appendf(nil, `{"number": 1, "time": %q}`, start.Format(time.RFC3339)), IdempotencyKey: "key"},
		{Body: []byte(`{"number": 2, "time": "2020-01-01T00:00:00.5Z"}`), OmitIdempotencyKey: true},
	}
	a.eventCount = len(requests)
	for attempt := range 3 { // The second attempt finds the writers' files, and the third the compacted ones.
		if attempt > 0 {
			d.waitUntilClaimsExpire()
			requests[0].FirstAttempt = start
		}
		for _, request := range requests {
			_, err := a.client.Ingest(t.Context(), request)
			require.NoError(t, err)
		}
		if attempt > 0 {
			d.requireEachEventOnce(a)
		}
	}
	d.runCommand("verify", "--depth", "decode")
}

func TestPayloadThatReturnsAfterTheWindowRepeatsNoEventID(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, shortWindow)
	d.usesBulkPath = true
	a := d.createAccount("first")
	d.runCommand("tenant", "update", "first", "event_id_field=number")
	d.restartNodes("gateway-0", "gateway-1") // They now have that limit.
	d.killNodes("writer-0", "writer-1")
	d.sendUntilPointerIsAppended(a)
	paths, err := filepath.Glob(filepath.Join(d.directory, "object-store-*", "objects", "*", objstore.PayloadPrefix, "*"))
	require.NoError(t, err)
	invertFiles(t, paths)
	d.startNode("writer-0")
	d.startNode("writer-1")
	a.sendBatch(0, a.eventCount)
	d.waitUntilClaimsExpire()
	d.requireFailure("could not encode", "status")

	invertFiles(t, paths)
	d.runCommand("status", "--wait", "2m")
	d.requireEachEventOnce(a)
}

// startRetriedAccounts returns two tenants with committed events. The second has event IDs.
func (d *deployment) startRetriedAccounts() (keyed, identified *account) {
	d.runCommand("tenant", "create", "identified", "event_id_field=number")
	keyed, identified = d.createAccount("keyed"), &account{t: d.t}
	identified.createKey(d, "identified")
	keyed.sendEvents(20)
	identified.sendEvents(20)
	d.requireEachEventOnce(keyed, identified)
	return keyed, identified
}

// resendEverything repeats each request of keyed, and regroups the events of identified.
func resendEverything(keyed, identified *account) {
	for number := range keyed.eventCount {
		keyed.sendEvent(number)
	}
	identified.sendBatch(0, identified.eventCount)
}

// No copy of the uncommitted events is left. The status reports that, and a client can then send everything again.
func TestResendAfterARollbackOfEveryQueueDiskIsStoredOnce(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, nil)
	oldDisks := d.copyDisks(queueNodes)
	keyed, identified := d.startRetriedAccounts()
	d.killNodes("writer-0", "writer-1")
	keyed.sendEvents(5)
	d.killNodes("catalog-0", "catalog-1") // The writers claim before any controller has found the loss.
	d.replaceDisks(queueNodes, oldDisks)
	for _, name := range append(queueNodes, "writer-0", "writer-1") {
		d.startNode(name)
	}
	resendEverything(keyed, identified)
	d.startNodesAfterLoss("catalog-0", "catalog-1")
	d.requireEachEventOnce(keyed, identified)
}

func TestResendAfterARecoveryFromTheBucketAloneIsStoredOnce(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, nil)
	keyed, identified := d.startRetriedAccounts()
	d.waitUntilTrimmed()
	d.killNodes("writer-0", "writer-1")
	keyed.sendEvents(5)
	d.replaceDisks(slices.DeleteFunc(slices.Concat(metastoreNodes, clientNodes), func(name string) bool { return getRole(name) == "writer" }), "")

	d.startMetastore("--restore", d.downloadBackup())
	for _, name := range queueNodes {
		d.startNode(name, "--accept-data-loss")
	}
	require.Contains(t, d.runCommand("metastore-admin", "finish-restore", "--accept-data-loss"), "events may be lost")
	d.restartNodes(queueNodes...)
	d.startNodesAfterLoss(slices.DeleteFunc(slices.Clone(clientNodes), func(name string) bool { return getRole(name) == "queue" })...)
	resendEverything(keyed, identified)
	d.requireEachEventOnce(keyed, identified)
}
