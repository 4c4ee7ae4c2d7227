package fault

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// rejoinObservationTime covers several elections, which a member that passed the rejoin check too early would win.
const rejoinObservationTime = 6 * time.Second

// corruptOneOfTheOnlyTwoCopies acknowledges writes on members 0 and 1 while member 2 is cut off. It then brings member 0
// back with a damaged disk while member 1 is down. It returns the function that starts member 1.
func corruptOneOfTheOnlyTwoCopies(h *harness, role string, prepare diskCorruption) (restartIntactMember func()) {
	damaged, intact, lagging := role+"-0", role+"-1", role+"-2"
	corrupt := prepare(h, damaged)
	reconnect := h.partitionNetwork([]string{lagging}, h.listNames(""), allPackets)
	restartWriters := func() {}
	if role == "queue" {
		restartWriters = h.killNodes(h.listNames("writer")...) // The requests exist only in the queue.
	}
	for range 10 {
		h.sendUntilAcknowledged(h.prepareRequest(), "gateway-1")
	}
	if role == "metastore" {
		h.waitUntilCommitted() // The queue is trimmed, so only the metastore refers to the requests.
	}
	restartIntactMember, restartDamaged := h.killNodes(intact), h.killNodes(damaged)
	corrupt()
	reconnect()
	restartDamaged()
	restartWriters()
	time.Sleep(rejoinObservationTime)
	return restartIntactMember
}

func TestDamagedMemberWaitsForTheOnlyIntactOne(t *testing.T) {
	t.Parallel()
	for _, role := range raftRoles {
		t.Run(role, func(t *testing.T) {
			h := startHarness(t, options{})
			h.startLoad()
			for _, prepare := range []diskCorruption{prepareEmptyDisk, prepareOldDisk, prepareFlippedBit} {
				restartIntactMember := corruptOneOfTheOnlyTwoCopies(h, role, prepare)
				ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
				require.Error(t, h.checkNode(ctx, role+"-0"), "the damaged member must not rejoin")
				require.Error(t, h.checkQuorum(ctx, role), "the two other members must not form a majority")
				cancel()
				restartIntactMember()
				h.waitUntilHealthy()
			}
			h.checkPromises()
		})
	}
}

// checkQuorum returns nil if an operation that needs a majority of role succeeds.
func (h *harness) checkQuorum(ctx context.Context, role string) error {
	if role == "queue" {
		return h.prepareRequest().Send(ctx, h.GetNode("gateway-1").URL)
	}
	_, err := h.queryEvents(ctx, false)
	return err
}
