package fault

import (
	"context"
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/bench"
)

func TestResendOfALostPayloadThatIsDeferredAcrossAPauseAndARestore(t *testing.T) {
	h := startHarness(t, options{objectFaults: "none", ingestPath: tenant.IngestPathBulk})
	writers, backupName := h.listNames("writer"), h.runMetastoreAdmin("backup")
	restartCompactors := h.killNodes(h.listNames("compactor")...) // No record is replayed without them.
	healClaims := h.setFailpoint("writer/after-claim", "error", writers...)
	var requests []*bench.ScriptedRequest
	h.waitUntil("a request is appended as a pointer", func(context.Context) error {
		requests = append(requests, h.prepareRequest())
		h.sendUntilAcknowledged(requests[len(requests)-1], "gateway-0")
		if h.readMetric(formatBulkMetric("pointer"), "gateway-0") == 0 {
			return errors.New("all were appended inline")
		}
		return nil
	})
	h.killNodes(writers...)() // Their next cycle has every request.
	h.waitForMetric(`zorvane_writer_retries_total{step="claim"}`, 1, writers...)
	restartWriters := h.killNodes(writers...)
	healClaims()
	for _, path := range h.listPayloadFiles() {
		if err := os.Remove(path); err != nil {
			require.ErrorIs(t, err, os.ErrNotExist) // It was collected.
		}
	}
	resend := func() {
		for _, request := range requests {
			h.sendUntilAcknowledged(request, "gateway-1")
		}
	}
	resend()
	restartWriters()
	h.waitUntilCommitted()
	resumeWriter := h.pauseNodes(writers[0])
	restartMembers := h.killNodes(h.listNames("metastore")...)
	h.restoreMetastore(backupName)
	restartMembers()
	resumeWriter()
	resend()
	restartCompactors()
	h.checkPromises()
}
