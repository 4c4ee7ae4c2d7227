package metastore

import (
	"encoding/json"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/platform/release"
)

func TestSilencesHaveTheRotatedKeyFromClusterVersion4On(t *testing.T) {
	ctx, client, source, owner := startEncryptingClient(t, release.ClusterVersion3)
	earlier := Document{ID: "earlier", Definition: json.RawMessage(`{"matchers":{"user":"alice"},"snapshot":5}`)}
	later := Document{ID: "later", Definition: json.RawMessage(`{"matchers":{"alertname":"errors"}}`)}
	isEncryptedWith := func(id string, isRotated bool) bool {
		response, err := client.etcd.ReadBatched(ctx, SilenceKind.formatPrefix(owner)+id)
		require.NoError(t, err)
		aesKey, _ := source.key.GetAESKeys(isRotated)
		return decryptValue(aesKey, etcdclient.GetFirstResult(response, 0)) != nil
	}
	reencrypt := func() int64 {
		oldestSnapshot, err := client.ReencryptAlertStates(ctx, owner, source.key)
		require.NoError(t, err)
		return oldestSnapshot
	}
	require.NoError(t, client.PutDocument(ctx, SilenceKind, owner, earlier, ""))
	require.EqualValues(t, math.MaxInt64, reencrypt(), "no gateway erases a silence yet")
	require.True(t, isEncryptedWith(earlier.ID, false), "the previous release must be able to read it")

	putTestClusterVersion(ctx, t, client, release.ClusterVersion4)
	require.NoError(t, client.PutDocument(ctx, SilenceKind, owner, later, ""))
	for range 3 {
		require.EqualValues(t, 5, reencrypt())
		require.True(t, isEncryptedWith(later.ID, true))
		source.key.Secret = source.key.NewRotatedSecret()
	}
	documents, err := client.ListDocuments(ctx, SilenceKind, owner)
	require.NoError(t, err)
	require.Equal(t, []Document{earlier, later}, documents)
}
