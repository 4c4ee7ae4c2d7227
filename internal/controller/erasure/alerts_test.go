package erasure_test

import (
	"encoding/json"
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/controller/storagetest"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/deletion"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/tenant"
)

func formatState(label string, snapshot int64) json.RawMessage {
	return fmt.Appendf(nil, `{"instances":[{"snapshot":1},{"fingerprint":"1","labels":{"user":%q},"snapshot":%d}]}`, label, snapshot)
}

func TestNoKeyDecryptsTheLoggedLabelsOfErasedEvents(t *testing.T) {
	t.Parallel()
	c, ctx := storagetest.Start(t), t.Context()
	stream := c.CreateTenant("acme", 0)
	owner := stream.Tenant
	c.StartCatalog()
	c.StartCompactor()
	c.Metastore.UseDocumentKeys(c.Catalog)
	claimRevision, _, err := c.Metastore.ClaimAlertShards(ctx, "gateway-0", []int{0})
	require.NoError(t, err)
	writeState := func(id string, definition json.RawMessage) error {
		return c.Metastore.WriteAlertStates(ctx, metastore.AlertClaim{Revision: claimRevision}, owner, map[string]json.RawMessage{id: definition})
	}
	// An earlier save would upload a second key. That orphan delays the erasure by metastore.UploadLeaseRotation.
	c.WaitUntil("the controller has created the key", func() bool {
		_, exists := c.Controller.Entries.FindKeyEntry(owner)
		return exists
	})
	dashboard := metastore.Document{ID: "overview", Definition: json.RawMessage(`{"title":"kept"}`)}
	c.WaitUntil("the tenant has a key", func() bool { return c.Metastore.PutDocument(ctx, metastore.DashboardKind, owner, dashboard, "") == nil })
	require.NoError(t, writeState("users", formatState("deleted", 1)))
	// These are the bytes that the metastore's log keeps.
	logged, _, err := c.Metastore.ScanDocuments(ctx, metastore.AlertStateKind, func(tenant.Ref) bool { return true })
	require.NoError(t, err)
	firstKey, _, err := c.Catalog.ReadDocumentKey(ctx, owner)
	require.NoError(t, err)

	predicate, err := deletion.EncodePredicate(plan.Request{SQL: "SELECT count(*) FROM logs WHERE user = 'deleted'"})
	require.NoError(t, err)
	snapshot, err := c.Catalog.CreateDeletion(ctx, &catalogclient.DeletionRequest{
		Tenant: owner, Deletion: api.Deletion{ID: "first", Table: stream.Table}, Predicate: predicate, MinTime: math.MinInt64, MaxTime: math.MaxInt64,
	})
	require.NoError(t, err)
	waitForStage := func(expected api.ErasureStage) {
		c.WaitUntil(fmt.Sprintf("the deletion has the stage %q", expected), func() bool {
			record, err := c.Metastore.GetDeletion(ctx, owner, "first")
			return err == nil && record.WaitingFor == expected
		})
	}
	waitForStage(api.StageAlerts)
	require.NoError(t, writeState("users", formatState("deleted, and not yet resolved", 1)))
	require.Error(t, writeState("late", formatState("deleted", 1)), "an evaluation from before the deletion adds no label")
	kept := formatState("kept", snapshot)
	require.NoError(t, writeState("users", kept))
	waitForStage("")

	c.Metastore.UseDocumentKeys(c.Catalog) // As after a restart.
	var decrypted map[string]json.RawMessage
	c.WaitUntil("the catalog confirms that its key is current", func() bool {
		decrypted, err = c.Metastore.DecodeDocuments(ctx, owner, logged[owner])
		return !apierror.HasCode(err, "document_key_unavailable")
	})
	require.NoError(t, err)
	require.Equal(t, string(kept), string(decrypted["users"]), "a gateway that has read a state before the rotations gets the current one")
	for _, location := range c.Objects.Locations() {
		require.ErrorIs(t, c.Objects.ReadCopyInto(ctx, location, firstKey.Object, 0, make([]byte, 1)), objstore.ErrNotFound)
	}
	for kind, expected := range map[metastore.DocumentKind]metastore.Document{metastore.DashboardKind: dashboard, metastore.AlertStateKind: {ID: "users", Definition: kept}} {
		documents, err := c.Metastore.ListDocuments(ctx, kind, owner)
		require.NoError(t, err)
		require.Equal(t, []metastore.Document{expected}, documents)
	}
}
