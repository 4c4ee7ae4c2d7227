package fault

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
)

// leaseExpiry is long enough for a failed node to lose its lease, its partitions and its leadership.
const leaseExpiry = metastore.SessionTTL + 2*time.Second

func TestOneNodeOfARoleFails(t *testing.T) {
	t.Parallel()
	for _, role := range roles {
		t.Run(role, func(t *testing.T) {
			h := startHarness(t, options{objectStoreCount: 3})
			h.startLoad()
			for _, kind := range []string{"pause", "down", "one-way-partition"} {
				h.runEpisode(leaseExpiry, fault{kind: findFaultKind(kind), role: role})
			}
			h.checkPromises()
		})
	}
}

func TestOneNodeOfEveryRoleFailsAtOnce(t *testing.T) {
	t.Parallel()
	for kinds := range slices.Chunk(faultKinds, 5) {
		t.Run(kinds[0].name+" to "+kinds[len(kinds)-1].name, func(t *testing.T) {
			h := startHarness(t, options{objectStoreCount: 3})
			h.startLoad()
			for _, kind := range kinds {
				var faults []fault
				for _, role := range kind.roles {
					faults = append(faults, fault{kind: kind, role: role})
				}
				h.runEpisode(leaseExpiry, faults...)
			}
			h.checkPromises()
		})
	}
}

// These faults have one cause on many machines: a shared volume, or a shared time server.
func TestCorrelatedFaults(t *testing.T) {
	t.Parallel()
	for name, inject := range map[string]func(*harness) func(){
		"every sync fails":   func(h *harness) func() { return h.setFailpoint("disk/sync", "error", h.listNames("")...) },
		"every disk is full": func(h *harness) func() { return h.setFailpoint("disk/full", "on", h.listNames("")...) },
		"the clocks of the metastore and the catalogs are months ahead": func(h *harness) func() {
			return h.setFailpoint("clock/skew", "2200h", slices.Concat(h.listNames("metastore"), h.listNames("catalog"))...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t, options{})
			h.startLoad()
			time.Sleep(3 * time.Second) // Files are committed and dated.
			heal := inject(h)
			time.Sleep(leaseExpiry)
			heal()
			h.checkPromises()
		})
	}
}

func TestFailpointAtEveryStep(t *testing.T) {
	t.Parallel()
	for _, role := range slices.Sorted(maps.Keys(failpointsByRole)) {
		t.Run(role, func(t *testing.T) {
			h := startHarness(t, options{})
			h.startLoad()
			for _, failpoint := range failpointsByRole[role] {
				for _, action := range []string{"error", "exit"} {
					// Any node of the role may be the next to reach the step, so several can exit together.
					armed := h.armFailpoint(failpoint, action, h.listNames(role)...)
					armed.waitForHit()
					armed.disarm()
				}
				h.waitUntilHealthy()
			}
			h.checkPromises()
		})
	}
}

// The other tests would pass if a partition dropped nothing.
func TestPartitionsReachEtcdAndS3Connections(t *testing.T) {
	h := startHarness(t, options{})
	h.startLoad()
	leader := h.findLeader("metastore")
	others := slices.DeleteFunc(h.listNames("metastore"), func(name string) bool { return name == leader })
	heal := h.partitionNetwork([]string{leader}, others, outboundPackets)
	h.waitForMetric(leaderMetrics["metastore"], 1, others...)
	heal()

	heal = h.partitionNetwork(h.listNames("writer"), h.listNames("object-store"), outboundConnections)
	time.Sleep(2 * time.Second) // Uploaded packs commit.
	request := h.prepareRequest()
	h.sendUntilAcknowledged(request, "gateway-0")
	time.Sleep(3 * time.Second)
	copyCount, err := request.CountStoredCopies(t.Context())
	require.NoError(t, err)
	require.Zero(t, copyCount)
	heal()
	h.checkPromises()
}

// The node keeps its leaderships, so its clients reach it through its peers.
func TestQueueLeaderThatOnlyItsPeersReach(t *testing.T) {
	h := startHarness(t, options{})
	h.startLoad()
	h.waitUntilCommitted()
	clients := slices.DeleteFunc(h.listNames(""), func(name string) bool { return h.GetNode(name).Role == "queue" })
	heal := h.partitionNetwork([]string{h.findLeader("queue")}, clients, allPackets)
	start := time.Now()
	h.waitUntilCommitted()
	t.Logf("every partition was committed %v after the partition began", time.Since(start))
	heal()
	h.checkPromises()
}
