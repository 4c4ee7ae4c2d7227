package fault

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/bench"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

// healingTarget is the time from the loss of a zone until any one other node may stop.
const healingTarget = time.Minute

var threeZones = []string{"--zones", "3", "--queues", "6", "--gateways", "3"}

// startZones returns a cluster under load, and the nodes of zone a, which has the controller and two of the five metastore members.
func startZones(t *testing.T) (h *harness, zone []string) {
	h = startHarness(t, options{objectStoreCount: 6, arguments: threeZones, load: bench.Config{Failover: true, FreshnessProbes: 2}})
	h.startLoad()
	if h.findLeader("catalog") != "catalog-0" {
		resume := h.pauseNodes("catalog-1", "catalog-2")
		h.waitForMetric(leaderMetrics["catalog"], 1, "catalog-0")
		resume()
	}
	h.waitUntilHealthy()
	h.waitUntilNoProblems()
	return h, slices.DeleteFunc(h.listNames(""), func(name string) bool { return h.GetNode(name).Zone != "a" })
}

// waitUntilNoProblems also waits for the end of the warnings, which name everything that the loss of a zone would stop.
func (h *harness) waitUntilNoProblems(ignoredCodes ...string) {
	h.t.Helper()
	h.waitUntil("the status has no problem", func(ctx context.Context) error {
		status, err := h.readStatus(ctx)
		if problems := slices.DeleteFunc(status.Problems, func(p api.Problem) bool { return slices.Contains(ignoredCodes, p.Code) }); len(problems) > 0 {
			return fmt.Errorf("%+v", problems)
		}
		return err
	})
}

func (h *harness) runCheckStop(name string, arguments ...string) error {
	arguments = append([]string{"node", "check-stop", name, "--url", h.GetNode("gateway-1").URL, "--admin-token", devclustertest.AdminToken}, arguments...)
	if output, err := exec.CommandContext(h.t.Context(), devclustertest.GetBinary(h.t), arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}

// checkFreshness stops the load, and checks the freshness target for the requests since start.
func (h *harness) checkFreshness(start time.Time) {
	h.t.Helper()
	end := time.Now()
	h.waitForProbes(end)
	h.stopLoad()
	report := h.driver.Summarize(h.tenants, start, end)
	h.t.Logf("ingest %v; freshness %v", report.Ingest, report.Freshness)
	require.Positive(h.t, report.Freshness.Count)
	require.Zero(h.t, report.Freshness.FailureCount)
	require.Less(h.t, report.Freshness.Max, float64(freshnessTarget.Milliseconds()))
}

func TestZoneIsCutOffAndNodesRestartElsewhere(t *testing.T) {
	h, zone := startZones(t)
	restarted := []string{"queue-1", "metastore-1"}
	for _, name := range append([]string{"object-store-1", "writer-1"}, restarted...) {
		require.NoError(t, h.runCheckStop(name, "--wait", healingTarget.String()))
	}
	start := time.Now()
	reconnect := h.partitionNetwork(zone, h.listNames(""), allPackets)
	// Each check can wait for the cut-off controller, so in sequence the last one could start after the cluster has healed.
	var checks sync.WaitGroup
	for _, name := range append([]string{"object-store-1"}, restarted...) {
		checks.Go(func() {
			err := h.runCheckStop(name)
			t.Logf("the check of %s ended %v after the cut", name, time.Since(start))
			assert.ErrorContains(t, err, "do not stop "+name)
		})
	}
	checks.Wait()
	for _, name := range restarted {
		require.NoError(t, h.runCheckStop(name, "--wait", time.Until(start.Add(healingTarget)).String()))
	}
	t.Logf("the cluster healed in %v", time.Since(start))
	restart := h.killNodes(restarted...)
	h.waitUntilCommitted()
	restart()
	h.waitUntilRejoined(restarted...)

	reconnect()
	h.waitUntilNoProblems()
	h.checkFreshness(start)
	h.checkPromises()
}

func TestZoneIsDestroyedAndReplacedByEmptyNodes(t *testing.T) {
	h, zone := startZones(t)
	start := time.Now()
	// The first replacement starts before the cluster has healed, and the second after it.
	for _, waitsForHealing := range []bool{false, true} {
		startReplacements := h.killNodes(zone...)
		for _, name := range zone {
			require.NoError(t, os.RemoveAll(h.GetNode(name).DataDir))
		}
		if waitsForHealing {
			wait := []string{"--wait", healingTarget.String()}
			require.NoError(t, errors.Join(h.runCheckStop("queue-1", wait...), h.runCheckStop("metastore-1", wait...)))
		}
		startReplacements()
		h.waitUntilHealthy()
		h.waitUntilNoProblems()
	}
	h.checkFreshness(start)
	h.checkPromises()
}

func TestExistingClusterSpreadsOverItsNewZones(t *testing.T) {
	h := startHarness(t, options{objectStoreCount: 6, arguments: []string{"--queues", "7"}})
	for range 20 {
		h.sendUntilAcknowledged(h.prepareRequest(), "gateway-0")
		time.Sleep(pollInterval)
	}
	retried := h.prepareRequest()
	h.sendUntilAcknowledged(retried, "gateway-0")
	h.waitUntilCommitted()
	h.Stop(syscall.SIGTERM)
	h.Restart("--zones", "3")
	h.startLoad()
	h.waitUntilHealthy()
	h.waitUntilNoProblems("zone_without_spare") // The metastore keeps its three members.
	status, err := h.readStatus(t.Context())
	require.NoError(t, err)
	for _, partition := range status.Partitions {
		require.Len(t, h.listZones(partition.Members), 3, "%+v", partition)
	}
	h.sendUntilAcknowledged(retried, "gateway-1")
	h.stopLoad()
	h.waitUntil("every file is in two zones", func(ctx context.Context) error {
		list, err := h.Admin.ListFiles(ctx, h.tenants[0].ID, tenant.Logs)
		for _, file := range list.Files {
			if len(h.listZones(file.Locations)) < 2 {
				return fmt.Errorf("object %s is on %v", file.Object, file.Locations)
			}
		}
		return err
	})
	h.checkPromises()
}

func (h *harness) listZones(names []string) (zones []string) {
	for _, name := range names {
		zones = append(zones, h.GetNode(name).Zone)
	}
	return slices.Compact(slices.Sorted(slices.Values(zones)))
}

// addDataQueueNodes returns two new members of a shared partition. They get only data partitions, so the claim shards keep their quorum without them.
func (h *harness) addDataQueueNodes() (added []string) {
	h.Stop(syscall.SIGTERM)
	h.Restart("--queues", "5")
	added = []string{"queue-3", "queue-4"}
	h.waitUntil("a partition is on both added nodes", func(ctx context.Context) error {
		status, err := h.readStatus(ctx)
		if !slices.ContainsFunc(status.Partitions, func(p api.PartitionStatus) bool {
			return p.Kind == "shared" && p.Writer != "" && slices.Contains(p.Members, added[0]) && slices.Contains(p.Members, added[1])
		}) {
			return errors.New("no partition is")
		}
		return err
	})
	return added
}

func TestDataPartitionWithoutQuorumDelaysOnlyItsOwnRecords(t *testing.T) {
	h := startHarness(t, options{})
	added := h.addDataQueueNodes()
	h.startLoad()
	restart := h.killNodes(added...)
	_, err := h.readStatus(t.Context())
	for retryCount := 0; retryCount < 3 && errors.Is(err, errStaleStatus); retryCount++ {
		time.Sleep(time.Second)
		_, err = h.readStatus(t.Context())
	}
	require.ErrorContains(t, err, "partition")
	h.waitUntilEveryTenantCommits()
	restart()
	h.checkPromises()
}

// Two members of a claims partition stay down and the third restarts, so it cannot even tell which of its records are committed.
func TestClaimsPartitionWithoutQuorumIsReplacedFromOneMember(t *testing.T) {
	h := startHarness(t, options{arguments: []string{"--queues", "5"}})
	var retried []*bench.ScriptedRequest
	for range 40 {
		retried = append(retried, h.prepareRequest())
		h.sendUntilAcknowledged(retried[len(retried)-1], "gateway-0")
	}
	h.startLoad()
	h.waitUntilCommitted()
	status, err := h.Admin.GetClusterStatus(t.Context())
	require.NoError(t, err)
	members := status.Partitions[slices.IndexFunc(status.Partitions, func(p api.PartitionStatus) bool { return p.Kind == "claims" })].Members
	// While one member is down, a claim needs both others. So the one that remains has every confirmed claim.
	restartFirst := h.killNodes(members[0])
	h.waitUntil("every partition has a leader", func(ctx context.Context) error {
		current, err := h.Admin.GetClusterStatus(ctx)
		if index := slices.IndexFunc(current.Partitions, func(p api.PartitionStatus) bool { return p.Error != "" }); index >= 0 {
			return errors.New(current.Partitions[index].Error)
		}
		return err
	})
	h.waitUntilCommitted()
	start := time.Now()
	restartSecond := h.killNodes(members[1])
	h.killNodes(members[2])()
	h.waitUntilEveryTenantCommits()
	t.Logf("every tenant had committed %v after the loss of the quorum", time.Since(start))
	for _, request := range retried {
		h.sendUntilAcknowledged(request, "gateway-1")
	}
	restartFirst()
	restartSecond()
	h.checkPromises()
}

// waitUntilEveryTenantCommits sends a request of each tenant, and waits until all are visible.
func (h *harness) waitUntilEveryTenantCommits() {
	h.t.Helper()
	var requests []*bench.ScriptedRequest
	for _, owner := range h.tenants {
		request := h.driver.PrepareRequest(owner, tenant.Logs, 20, "")
		h.sendUntilAcknowledged(request, "gateway-0")
		requests = append(requests, request)
	}
	for index, request := range requests {
		h.waitUntil("a request of "+h.tenants[index].ID+" is visible", func(ctx context.Context) error {
			if copyCount, err := request.CountStoredCopies(ctx); copyCount != 1 {
				return errors.Join(fmt.Errorf("it has %v copies", copyCount), err)
			}
			return nil
		})
	}
}
