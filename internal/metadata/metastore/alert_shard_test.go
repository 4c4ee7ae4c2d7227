package metastore

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestClaimOfAnAlertShardFencesItsPreviousOwner(t *testing.T) {
	ctx, client := startTestClient(t)
	putTestClusterVersion(ctx, t, client, release.ClusterVersion3)
	owner, err := client.PutTenant(ctx, "acme", tenant.Limits{})
	require.NoError(t, err)
	revision, _, err := client.ClaimAlertShards(ctx, "first", []int{3, 4})
	require.NoError(t, err)
	lost, kept := AlertClaim{Shard: 3, Revision: revision}, AlertClaim{Shard: 4, Revision: revision}
	saved := AlertProgress{Time: time.Unix(100, 0).UTC(), LateTenants: map[string]time.Time{"acme": time.Unix(50, 0).UTC()}}
	require.NoError(t, client.WriteAlertStates(ctx, lost, owner.Ref(), map[string]json.RawMessage{"a": []byte("1"), "b": []byte("2")}))
	fenced, err := client.SaveAlertProgress(ctx, map[AlertClaim]AlertProgress{lost: saved})
	require.NoError(t, err)
	require.Empty(t, fenced)

	revision, progress, err := client.ClaimAlertShards(ctx, "second", []int{2, 3})
	require.NoError(t, err)
	require.Equal(t, []AlertProgress{{}, saved}, progress)
	require.ErrorIs(t, client.CheckAlertClaim(ctx, lost), metaapi.ErrFenced)
	require.NoError(t, client.CheckAlertClaim(ctx, kept))
	require.ErrorIs(t, client.WriteAlertStates(ctx, lost, owner.Ref(), map[string]json.RawMessage{"b": nil}), metaapi.ErrFenced)
	fenced, err = client.SaveAlertProgress(ctx, map[AlertClaim]AlertProgress{lost: {}, kept: {}})
	require.NoError(t, err)
	require.Equal(t, []AlertClaim{lost}, fenced)

	require.NoError(t, client.WriteAlertStates(ctx, AlertClaim{Shard: 3, Revision: revision}, owner.Ref(), map[string]json.RawMessage{"a": nil}))
	states, _, err := client.ScanDocuments(ctx, AlertStateKind, func(tenant.Ref) bool { return true })
	require.NoError(t, err)
	require.Len(t, states, 1)
	definitions, err := client.DecodeDocuments(ctx, owner.Ref(), states[owner.Ref()])
	require.NoError(t, err)
	require.Equal(t, map[string]json.RawMessage{"b": []byte("2")}, definitions)
}
