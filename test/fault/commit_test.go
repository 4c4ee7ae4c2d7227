package fault

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/tools/bench"
)

const deletedOrphansMetric = `zorvane_controller_deleted_objects_total{kind="orphan"}`

// pauseWriterUntilItsUploadIsDeleted stops writer-0 between an upload and its commit, and resumes it after garbage
// collection. If the other writers are down meanwhile, the offsets stay as they were and only the fence rejects the commit.
func pauseWriterUntilItsUploadIsDeleted(h *harness, areOthersDown bool) {
	// The other writers stop before they upload anything, so every orphan is of writer-0.
	restartOthers := h.killNodes("writer-1", "writer-2")
	h.startLoad()
	armed := h.armFailpoint("writer/after-upload", "stop", "writer-0")
	armed.waitForHit()
	if !areOthersDown {
		restartOthers()
		h.waitUntilCommitted()
	}
	h.waitForMetric(deletedOrphansMetric, 1, h.listNames("catalog")...)
	armed.disarm()
	time.Sleep(2 * time.Second)
	restartOthers()
}

func TestWriterPausedBetweenUploadAndCommit(t *testing.T) {
	t.Parallel()
	for _, areOthersDown := range []bool{false, true} {
		t.Run(fmt.Sprint("other writers down=", areOthersDown), func(t *testing.T) {
			h := startHarness(t, options{})
			pauseWriterUntilItsUploadIsDeleted(h, areOthersDown)
			h.checkPromises()
		})
	}
}

// loseCommitReplies makes the writers repeat applied commits while compaction replaces their packs.
func loseCommitReplies(h *harness) {
	h.startLoad()
	const jobsMetric = `zorvane_controller_compaction_jobs_total{result="committed"}`
	h.waitUntilCommitted()
	heal := h.setFailpoint("metastore/after-commit", "error", h.listNames("writer")...)
	controller := h.findLeader("catalog")
	h.waitForMetric(jobsMetric, h.readMetric(jobsMetric, controller)+1, controller)
	time.Sleep(5 * time.Second)
	heal()
}

func TestCommitThatTimedOutButWasApplied(t *testing.T) {
	h := startHarness(t, options{})
	loseCommitReplies(h)
	// The requests on open connections now arrive, and their replies do not.
	heal := h.partitionNetwork(slices.Concat(h.listNames("writer"), h.listNames("catalog")), h.listNames("metastore"), inboundReplies)
	time.Sleep(3 * time.Second)
	heal()
	h.checkPromises()
}

func TestCompactorPausedBetweenUploadAndSwap(t *testing.T) {
	h := startHarness(t, options{})
	restartOther := h.killNodes("compactor-1")
	h.startLoad()
	armed := h.armFailpoint("compactor/after-upload", "stop", "compactor-0")
	armed.waitForHit()
	restartOther()
	h.waitForMetric(deletedOrphansMetric, 1, h.listNames("catalog")...)
	armed.disarm()
	h.checkPromises()
}

func TestControllerPausedAtEachStepUntilItIsReplaced(t *testing.T) {
	h := startHarness(t, options{})
	h.startLoad()
	for _, failpoint := range failpointsByRole["catalog"] {
		controller := h.findLeader("catalog")
		armed := h.armFailpoint(failpoint, "stop", controller)
		armed.waitForHit()
		successors := slices.DeleteFunc(h.listNames("catalog"), func(name string) bool { return name == controller })
		h.waitForMetric(leaderMetrics["catalog"], 1, successors...)
		time.Sleep(2 * time.Second)
		armed.disarm()
		h.waitUntil(controller+" has resigned", func(context.Context) error {
			if h.readMetric(leaderMetrics["catalog"], controller) > 0 {
				return fmt.Errorf("%s reports that it is elected", controller)
			}
			return nil
		})
	}
	h.checkPromises()
}

func TestQuarantinedRecordsAreReplayedOnce(t *testing.T) {
	h := startHarness(t, options{load: bench.Config{Rate: 250, ResendFraction: 0.5}})
	h.startLoad()
	for _, failpoint := range []string{"writer/encode", "writer/decode-header"} {
		heal := h.setFailpoint(failpoint, "error", "writer-0", "writer-1")
		time.Sleep(3 * time.Second)
		heal()
	}
	require.Positive(t, h.readMetric("zorvane_writer_quarantined_records_total", "writer-0")+h.readMetric("zorvane_writer_quarantined_records_total", "writer-1"))

	// Acknowledged requests must be visible within the default timeout. That does not wait for the copies that replay only removes.
	h.stopLoad()
	h.waitUntilHealthy()
	require.NoError(t, h.driver.Verify(t.Context(), h.listAllTenants()))
	h.waitUntilQuarantineIsEmpty()
	h.checkPromises()
}
