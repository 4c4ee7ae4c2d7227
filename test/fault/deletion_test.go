package fault

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestCutOffNodesServeNoDeletedEventAfterTheReply(t *testing.T) {
	h := startHarness(t, options{})
	h.CreateTenant("deleting", nil)
	key, err := h.Admin.CreateKey(t.Context(), "deleting", tenant.ScopeIngest, tenant.ScopeQuery, tenant.ScopeAdmin)
	require.NoError(t, err)
	connect := func(gateway string) *client.Client {
		return client.New(client.Config{URLs: []string{h.GetNode(gateway).URL}, Token: key.Secret, MaxAttempts: 1})
	}
	connected, cutOff := connect("gateway-0"), connect("gateway-1")
	_, err = h.Admin.WithToken(key.Secret).Ingest(t.Context(), client.IngestRequest{Table: tenant.Logs, Body: []byte(`{"user": 1} {"user": 2} {"user": 3}`)})
	require.NoError(t, err)
	errWrongCount := errors.New("wrong count")
	checkStaleCount := func(ctx context.Context, expected int) error {
		response, err := cutOff.Query(ctx, api.QueryRequest{SQL: "SELECT count(*) FROM logs", ReadOptions: api.ReadOptions{AllowStale: true}})
		if err == nil && string(response.Rows[0][0]) != fmt.Sprint(expected) {
			return fmt.Errorf("%w: it is %s, expected %d", errWrongCount, response.Rows[0][0], expected)
		}
		return err
	}
	h.waitUntil("the events are visible", func(ctx context.Context) error { return checkStaleCount(ctx, 3) })
	h.startLoad()

	controller := h.findLeader("catalog")
	standby := map[string]string{"catalog-0": "catalog-1", "catalog-1": "catalog-0"}[controller]
	side := []string{"gateway-1", "query-worker-1", standby}
	var others []string
	for _, n := range h.ListNodes("") {
		if n.Role != "object-store" {
			others = append(others, n.Name)
		}
	}
	reconnect := h.partitionNetwork(side, others, allPackets)
	request := api.DeletionRequest{EventFilter: api.EventFilter{Table: "logs", Where: "user = 1"}}
	h.waitUntil("the deletion is in force", func(context.Context) error {
		_, err := connected.DeleteEvents(t.Context(), request)
		require.Error(t, err, "the cut-off side can still serve the event")
		if failure, isReply := errors.AsType[*client.Error](err); isReply && failure.Code == "deletion_unconfirmed" {
			return nil
		}
		return err
	})
	h.waitUntil("the cut-off side serves its stale snapshot", func(ctx context.Context) error { return checkStaleCount(ctx, 3) })

	// The gateway now hears of the deletion, but its catalog still does not.
	isolateCatalog := h.partitionNetwork([]string{standby}, h.listNames("metastore"), allPackets)
	isolateWorkers := h.partitionNetwork(h.listNames("query-worker"), []string{controller}, allPackets)
	hideCatalog := h.partitionNetwork([]string{standby}, []string{"gateway-0", "gateway-1", controller}, allPackets)
	reconnect()
	h.waitUntil("a stale query is refused", func(ctx context.Context) error {
		err := checkStaleCount(ctx, 3)
		if failure, isReply := errors.AsType[*client.Error](err); isReply && failure.Code == "snapshot_too_old" {
			return nil
		}
		return fmt.Errorf("the result is %w", err)
	})
	isolateCatalog()
	isolateWorkers()
	hideCatalog()
	h.waitUntil("the deletion is confirmed", func(ctx context.Context) error {
		_, err := connected.DeleteEvents(ctx, request)
		return err
	})
	h.waitUntil("a stale query is answered", func(ctx context.Context) error {
		err := checkStaleCount(ctx, 2)
		require.NotErrorIs(t, err, errWrongCount) // A catalog that has not caught up may refuse it.
		return err
	})
	h.checkPromises()
}
