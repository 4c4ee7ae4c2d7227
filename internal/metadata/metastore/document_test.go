package metastore

import (
	"context"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestDocumentKindsHaveSeparateIDsAndAreDeletedWithTheirTenant(t *testing.T) {
	ctx, client := startTestClient(t)
	owner, err := client.PutTenant(ctx, "acme", tenant.Limits{})
	require.NoError(t, err)
	putTestClusterVersion(ctx, t, client, release.ClusterVersion3-1)
	err = client.PutDocument(ctx, AlertKind, owner.Ref(), newDashboard("main", 1), "")
	require.True(t, apierror.HasCode(err, "cluster_version_too_low"), "%v", err)

	putTestClusterVersion(ctx, t, client, release.ClusterVersion3)
	for index, kind := range documentKinds {
		require.NoError(t, client.PutDocument(ctx, kind, owner.Ref(), newDashboard("main", index+1), ""))
	}
	for index, kind := range documentKinds {
		documents, err := client.ListDocuments(ctx, kind, owner.Ref())
		require.NoError(t, err)
		require.Equal(t, []Document{newDashboard("main", index+1)}, documents)
	}
	require.NoError(t, client.DeleteTenant(ctx, "acme"))
	for _, kind := range documentKinds {
		_, err := client.GetDocument(ctx, kind, owner.Ref(), "main")
		require.True(t, apierror.HasCode(err, kind.name+"_not_found"), "%v", err)
	}
}

func TestFollowDocumentsReportsTheSnapshotAndChangesOfSelectedTenants(t *testing.T) {
	ctx, client := startTestClient(t)
	putTestClusterVersion(ctx, t, client, release.ClusterVersion3)
	selected, _ := client.PutTenant(ctx, "a", tenant.Limits{})
	other, _ := client.PutTenant(ctx, "b", tenant.Limits{})
	putDocuments := func(id string) {
		for _, owner := range []tenant.Tenant{other, selected} {
			require.NoError(t, client.PutDocument(ctx, AlertKind, owner.Ref(), newDashboard(id, 1), ""))
		}
	}
	putDocuments("first")
	type call struct {
		changes    map[tenant.Ref]EncodedDocuments
		isSnapshot bool
	}
	calls := make(chan call, 8)
	followCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	go client.FollowDocuments(followCtx, AlertKind, func(owner tenant.Ref) bool { return owner == selected.Ref() },
		func(changes map[tenant.Ref]EncodedDocuments, isSnapshot bool) { calls <- call{changes, isSnapshot} })
	requireCall := func(expected Document, isSnapshot bool) {
		t.Helper()
		actual := <-calls
		require.Len(t, actual.changes, 1)
		definitions, err := client.DecodeDocuments(ctx, selected.Ref(), actual.changes[selected.Ref()])
		require.NoError(t, err)
		require.Equal(t, map[string]json.RawMessage{expected.ID: expected.Definition}, definitions)
		require.Equal(t, isSnapshot, actual.isSnapshot)
	}
	requireCall(newDashboard("first", 1), true)

	putDocuments("second")
	requireCall(newDashboard("second", 1), false)
	require.NoError(t, client.UpdateDocument(ctx, AlertKind, selected.Ref(), "first", func(json.RawMessage) (json.RawMessage, error) { return nil, nil }))
	requireCall(Document{ID: "first"}, false)
}
