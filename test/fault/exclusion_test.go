package fault

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/tools/bench"
)

const (
	// exclusionTarget is the time from a member's death until another may restart.
	exclusionTarget = 30 * time.Second
	// restartTarget bounds the time from the start of one of two remaining members until both serve.
	restartTarget = 20 * time.Second
)

// The third queue node and the third metastore member stay dead, or run on behind a network partition.
func TestSurvivorsRestartBesideDeadMember(t *testing.T) {
	t.Parallel()
	for name, loseMembers := range map[string]func(h *harness, names ...string) (heal func()){
		"killed": (*harness).killNodes,
		"cut off": func(h *harness, names ...string) func() {
			return h.partitionNetwork(names, h.listNames(""), allPackets)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t, options{})
			h.startLoad()
			rollBackQueue, rollBackMetastore := prepareOldDisk(h, "queue-1"), prepareOldDisk(h, "metastore-1")
			heal := loseMembers(h, "queue-0", "metastore-0")
			time.Sleep(exclusionTarget)
			for _, restart := range []struct {
				index       int
				changeDisks func()
			}{
				{1, func() {}},
				{2, func() { prepareEmptyDisk(h, "queue-2")(); prepareEmptyDisk(h, "metastore-2")() }},
				{1, func() { rollBackQueue(); rollBackMetastore() }},
			} {
				names := []string{fmt.Sprint("queue-", restart.index), fmt.Sprint("metastore-", restart.index)}
				startMembers := h.killNodes(names...)
				restart.changeDisks()
				start := time.Now()
				startMembers()
				h.waitUntilRejoined(names...)
				for _, role := range raftRoles {
					h.waitUntil("the "+role+" has a quorum", func(ctx context.Context) error { return h.checkQuorum(ctx, role) })
				}
				t.Logf("%v served again after %v", names, time.Since(start))
				require.Less(t, time.Since(start), restartTarget)
			}
			h.waitUntilEveryTenantCommits()
			heal()
			h.waitUntilHealthy()
			restart := h.killNodes("queue-1", "metastore-1")
			h.waitUntilEveryTenantCommits() // The members that have returned count again.
			restart()
			h.checkPromises()
		})
	}
}

// Half of the claims partitions lose their quorum, and only two queue nodes are left for their replacements. One of those then loses its disk.
func TestTwoOfFourQueueNodesDie(t *testing.T) {
	h := startHarness(t, options{arguments: []string{"--queues", "4"}})
	var retried []*bench.ScriptedRequest
	for range 20 {
		retried = append(retried, h.prepareRequest())
		h.sendUntilAcknowledged(retried[len(retried)-1], "gateway-0")
	}
	h.startLoad()
	h.waitUntilCommitted()
	status, err := h.readStatus(t.Context())
	require.NoError(t, err)
	members := status.Partitions[slices.IndexFunc(status.Partitions, func(p api.PartitionStatus) bool { return p.Kind == "claims" })].Members
	start := time.Now()
	restart := h.killNodes(members[:2]...)
	h.waitUntilEveryTenantCommits()
	t.Logf("every tenant had committed %v after the loss of the quorum", time.Since(start))

	time.Sleep(exclusionTarget - time.Since(start))
	startSurvivor := h.killNodes(members[2])
	prepareEmptyDisk(h, members[2])()
	startSurvivor()
	h.waitUntilEveryTenantCommits()
	for _, request := range retried {
		h.sendUntilAcknowledged(request, "gateway-1")
	}
	restart()
	h.checkPromises()
}
