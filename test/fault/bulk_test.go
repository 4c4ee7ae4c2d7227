package fault

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/bench"
)

const bulkPathVariable = "ZORVANE_BULK_PATH=auto"

// startBulkHarness returns a cluster under load in which pointers have been acknowledged.
func startBulkHarness(t *testing.T, o options) *harness {
	o.ingestPath = tenant.IngestPathBulk
	h := startHarness(t, o)
	h.startLoad()
	h.waitForBulkRequests("pointer", 10)
	return h
}

func formatBulkMetric(outcome string) string {
	return fmt.Sprintf("zorvane_gateway_bulk_requests_total{outcome=%q}", outcome)
}

// waitForBulkRequests waits until gateway-0 has had count more requests with outcome.
func (h *harness) waitForBulkRequests(outcome string, count float64) {
	h.t.Helper()
	metric := formatBulkMetric(outcome)
	h.waitForMetric(metric, h.readMetric(metric, "gateway-0")+count, "gateway-0")
}

func (h *harness) listPayloadFiles() (paths []string) {
	for _, n := range h.ListNodes("object-store") {
		found, err := filepath.Glob(filepath.Join(n.DataDir, "objects", "*", objstore.PayloadPrefix, "*"))
		require.NoError(h.t, err)
		paths = append(paths, found...)
	}
	return paths
}

func (h *harness) checkPromisesAndPayloads() {
	h.t.Helper()
	require.NotEmpty(h.t, h.listPayloadFiles())
	h.checkPromises()
	h.waitUntilPayloadsAreCollected()
}

func (h *harness) waitUntilPayloadsAreCollected() {
	h.t.Helper()
	h.waitUntil("every payload is collected", func(context.Context) error {
		if paths := h.listPayloadFiles(); len(paths) > 0 {
			return fmt.Errorf("%d remain, such as %s", len(paths), paths[0])
		}
		return nil
	})
}

func TestBulkPathWithHostileStoreAndCrashes(t *testing.T) {
	h := startBulkHarness(t, options{objectStoreCount: 3, objectFaults: "hostile"})
	for _, role := range []string{"gateway", "writer", "queue", "catalog"} {
		h.killNodes(h.listLeaderFirst(role)[0])()
		h.waitForBulkRequests("pointer", 10)
	}
	h.waitForBulkRequests("late", 1)
	h.checkPromisesAndPayloads()
}

func TestBulkPathWithFrozenAndDeadStore(t *testing.T) {
	h := startBulkHarness(t, options{})
	for _, stopStore := range []func(...string) func(){h.pauseNodes, h.killNodes} {
		heal := stopStore("object-store-0")
		require.NoError(t, h.prepareRequest().Send(t.Context(), h.GetNode("gateway-0").URL))
		h.waitForBulkRequests("bypassed", 20)
		heal()
		h.waitForBulkRequests("pointer", 20)
	}
	h.checkPromisesAndPayloads()
}

func TestBulkPathWithoutMetadataQuorum(t *testing.T) {
	h := startBulkHarness(t, options{})
	h.waitForMetric(`zorvane_controller_deleted_objects_total{kind="payload"}`, 1, h.findLeader("catalog"))
	restartMembers := h.killNodes("metastore-0", "metastore-1")
	for _, name := range []string{"gateway-0", "queue-0", "writer-0"} {
		h.killNodes(name)()
	}
	h.waitForBulkRequests("pointer", 200)
	restartMembers()
	h.checkPromisesAndPayloads()
}

// The payloads are the only copies of the events, for several epochs, while two of three disks are lost in turn.
func TestUncommittedPayloadsSurviveCollectionAndLostDisks(t *testing.T) {
	h := startBulkHarness(t, options{objectStoreCount: 3})
	restartWriters := h.killNodes(h.listNames("writer")...)
	for _, name := range []string{"object-store-0", "object-store-1"} {
		h.waitForBulkRequests("pointer", 80)
		restart := h.killNodes(name)
		prepareEmptyDisk(h, name)()
		restart()
		h.waitUntil(name+" is ready", func(ctx context.Context) error {
			_, err := h.callNode(ctx, name, "GET", "/readyz", "")
			return err
		})
	}
	restartWriters()
	h.checkPromisesAndPayloads()
}

func TestPointerToCollectedObjectIsRefused(t *testing.T) {
	h := startBulkHarness(t, options{objectFaults: "none"})
	h.stopLoad()
	metric := formatBulkMetric("refused")
	refusedCount := h.readMetric(metric, "gateway-0")
	heal := h.setFailpoint("gateway/after-upload", "sleep:15s", "gateway-0")
	countInlineRequests := func() float64 {
		return h.readMetric(formatBulkMetric("late"), "gateway-0") +
			h.readMetric(formatBulkMetric("bypassed"), "gateway-0")
	}
	h.waitUntil("a request is uploaded in time", func(context.Context) error {
		inlineCount, result := countInlineRequests(), make(chan error, 1)
		request, url := h.prepareRequest(), h.GetNode("gateway-0").URL
		go func() { result <- request.Send(t.Context(), url) }()
		h.waitUntilPayloadsAreCollected()
		require.NoError(t, <-result)
		if countInlineRequests() > inlineCount && h.readMetric(metric, "gateway-0") == refusedCount {
			return errors.New("it was appended inline")
		}
		return nil
	})
	require.Equal(t, refusedCount+1, h.readMetric(metric, "gateway-0"))
	heal()
	h.checkPromises()
}

func TestUnreadablePayloadsAreKeptAndReplayedOnce(t *testing.T) {
	h := startBulkHarness(t, options{objectFaults: "none"})
	healClaims := h.setFailpoint("writer/after-claim", "error", h.listNames("writer")...) // Some pointers have won their claim.
	h.waitForMetric(`zorvane_writer_retries_total{step="claim"}`, 1, h.listNames("writer")...)
	restartWriters := h.killNodes(h.listNames("writer")...)
	healClaims()
	retried := h.prepareRequest()
	h.sendUntilAcknowledged(retried, "gateway-0")
	h.waitForBulkRequests("pointer", 10)
	h.stopLoad()
	paths := h.listPayloadFiles()
	invertPayloads := func() {
		for _, path := range paths {
			if contents, err := os.ReadFile(path); err == nil { // It may have been collected.
				for index := range contents {
					contents[index] ^= 0xff
				}
				require.NoError(t, os.WriteFile(path, contents, 0o600))
			}
		}
	}
	invertPayloads()
	output, err := h.runVerify()
	require.Error(t, err)
	require.Contains(t, output, "corrupt\t"+objstore.PayloadPrefix)

	h.sendUntilAcknowledged(retried, "gateway-0")
	restartWriters()
	controller := h.findLeader("catalog")
	h.waitForMetric("zorvane_catalog_quarantined_records", 10, controller)
	h.waitUntil("the retry's payload is collected", func(context.Context) error {
		for _, path := range h.listPayloadFiles() {
			if !slices.Contains(paths, path) {
				return fmt.Errorf("%s remains", path)
			}
		}
		return nil
	})
	invertPayloads()
	h.waitUntil("the quarantine is empty", func(context.Context) error {
		if count := h.readMetric("zorvane_catalog_quarantined_records", controller); count > 0 {
			return fmt.Errorf("it has %v records", count)
		}
		return nil
	})
	h.checkPromises()
	h.waitUntilPayloadsAreCollected()
}

// A pointer that outlived the claim of its retry would be stored too, once its payload is restored.
func TestUnreadablePointerIsDroppedBeforeTheClaimOfItsRetryExpires(t *testing.T) {
	h := startHarness(t, options{objectFaults: "none", ingestPath: tenant.IngestPathBulk, environment: []string{"ZORVANE_DEDUPLICATION_WINDOW=2s"}})
	restartWriters := h.killNodes(h.listNames("writer")...)
	var requests []*bench.ScriptedRequest
	h.waitUntil("a request is appended as a pointer", func(context.Context) error {
		requests = append(requests, h.prepareRequest())
		h.sendUntilAcknowledged(requests[len(requests)-1], "gateway-0")
		if h.readMetric(formatBulkMetric("pointer"), "gateway-0") == 0 {
			return errors.New("all were appended inline")
		}
		return nil
	})
	for _, path := range h.listPayloadFiles() {
		if err := os.Remove(path); err != nil {
			require.ErrorIs(t, err, os.ErrNotExist) // It was collected.
		}
	}
	for _, request := range requests {
		h.sendUntilAcknowledged(request, "gateway-0")
	}
	restartWriters()
	h.waitForMetric("zorvane_writer_quarantined_records_total", 1, h.listNames("writer")...)
	h.waitUntilCommitted()
	// The next trim of the claims drops the pointer. If the claim of the retry expired first, nothing would ever drop it.
	h.waitUntilQuarantineIsEmpty()
	h.checkPromises()
}
