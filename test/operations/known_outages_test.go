package operations

import (
	"context"
	"net/http"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/platform/node"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
	"github.com/zorvane/zorvane/test/knownbugs"
)

const (
	// exclusionDuration is long enough for the other members to exclude one that does not answer.
	exclusionDuration = 35 * time.Second
	// recoveryTimeout is several times the 10 s in which the cluster recovers from one failed node.
	recoveryTimeout = 30 * time.Second
)

func (d *deployment) signalNodes(signal syscall.Signal, names ...string) {
	for _, name := range names {
		require.NoError(d.t, d.processes[name].Process.Signal(signal))
	}
}

// acceptsEvent reports whether one attempt to send the account's next event gets 200.
func (d *smallDeployment) acceptsEvent(a *account) bool {
	return d.ingestOnce(a, "gateway-0", client.IngestRequest{Body: []byte(`{"number": -1}`), IdempotencyKey: "key"}) == http.StatusOK
}

func (d *smallDeployment) isVisible(a *account) bool {
	ctx, cancel := context.WithTimeout(d.t.Context(), 5*time.Second)
	defer cancel()
	return a.checkEachEventIsVisibleOnce(ctx) == nil
}

func TestKnownBugExcludedMemberGivesNoQuorum(t *testing.T) {
	d := startSmallDeployment(t, map[string]int{"metastore": 3}, nil)
	a := d.createAccount("acme")
	d.signalNodes(syscall.SIGSTOP, "queue-0", "metastore-0")
	time.Sleep(selectByTrigger(exclusionDuration, 3*time.Second))
	d.killNodes("queue-1", "metastore-1")
	d.signalNodes(syscall.SIGCONT, "queue-0", "metastore-0")
	a.eventCount = 1
	isServing := pollUntil(recoveryTimeout, func() bool { return d.acceptsEvent(a) && d.isVisible(a) })
	knownbugs.ReportResult(t, !isServing, "with two of three queue nodes and members running, an event is stored and visible within %v: %t", recoveryTimeout, isServing)
}

// The returning member is paused as soon as it is a member again, so that it has not caught up when the disk is lost.
func TestKnownBugLostDiskDuringARejoinHaltsTheMetastore(t *testing.T) {
	d := startSmallDeployment(t, map[string]int{"metastore": 3}, nil)
	store := d.connectMetastore()
	defer store.Close()
	waitForListing := func(isListed bool) {
		require.Eventually(t, func() bool {
			members, err := store.ListMembers(t.Context())
			return err == nil && (len(members) == len(metastoreNodes)) == isListed
		}, devclustertest.Timeout, time.Millisecond)
	}
	d.killNodes("metastore-0")
	waitForListing(false)
	time.Sleep(5 * time.Second) // The other two confirm that they are a pair.
	d.startNode("metastore-0")
	if waitForListing(true); knownbugs.IsControl() {
		d.waitUntilReady("metastore-0")
	}
	d.signalNodes(syscall.SIGSTOP, "metastore-0")
	d.replaceDisks([]string{"metastore-1"}, "")
	d.startNode("metastore-1")
	d.signalNodes(syscall.SIGCONT, "metastore-0")
	hasRecovered := pollUntil(recoveryTimeout, func() bool {
		return !slices.ContainsFunc(metastoreNodes, func(name string) bool { return node.CheckReady(t.Context(), d.rpc, d.getURL(name)) != nil })
	})
	knownbugs.ReportResult(t, !hasRecovered, "the members are ready within %v of the loss of one disk: %t", recoveryTimeout, hasRecovered)
}

func TestKnownBugLossOfOneOfTwoZonesStopsCommits(t *testing.T) {
	d := newSmallDeployment(t, map[string]int{"object-store": 4}, nil)
	d.startNode("metastore-0", "--bootstrap")
	for index, name := range d.listNames("object-store") {
		d.startNode(name, "--zone", []string{"a", "b"}[index/2])
	}
	d.startNodes(d.listNames("queue", "deduplicator", "writer", "compactor", "query-worker", "gateway", "catalog")...)
	a := d.createAccount("acme")
	d.killNodes(selectByTrigger("object-store-2", "object-store-1"), "object-store-3")
	a.sendEvents(1)
	isVisible := pollUntil(recoveryTimeout, func() bool { return d.isVisible(a) })
	knownbugs.ReportResult(t, !isVisible, "with two of four stores running, an acknowledged event is visible within %v: %t", recoveryTimeout, isVisible)
}

func TestKnownBugDeathOfTwoQueueNodesAfterAGrowthStopsIngest(t *testing.T) {
	d := startSmallDeployment(t, selectByTrigger(map[string]int(nil), map[string]int{"queue": 5}), nil)
	a := d.createAccount("acme")
	if !knownbugs.IsControl() {
		for _, name := range []string{"queue-3", "queue-4"} {
			d.startNode(name)
			d.waitUntilReady(name)
		}
	}
	d.killNodes("queue-0", "queue-1")
	start := time.Now()
	pollUntil(2*recoveryTimeout, func() bool { return d.acceptsEvent(a) })
	outage := time.Since(start)
	knownbugs.ReportResult(t, outage > recoveryTimeout/2, "with three of five queue nodes running, ingest was refused for %v", outage.Round(time.Second))
}
