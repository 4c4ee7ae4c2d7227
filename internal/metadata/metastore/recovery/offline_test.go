package recovery

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
)

func TestPartitionThatAnUnfinishedRestoreLacksIsNotDeleted(t *testing.T) {
	contents := clusterview.ViewContents{NextPartitionID: 9 + restorePartitionIDGap, Restore: clusterview.Restore{Revision: 1, NextPartitionID: 9}}
	require.True(t, clusterview.NewView(contents).IsPartitionDeleted(8))
	require.False(t, clusterview.NewView(contents).IsPartitionDeleted(9))
	contents.Restore = clusterview.Restore{}
	require.True(t, clusterview.NewView(contents).IsPartitionDeleted(9))
}

// offlineMap is an OfflineStore.
type offlineMap map[string]string

func (m offlineMap) Get(key string) (stored *mvccpb.KeyValue, err error) {
	if value, exists := m[key]; exists {
		stored = &mvccpb.KeyValue{Key: []byte(key), Value: []byte(value)}
	}
	return stored, nil
}

func (m offlineMap) DeleteRange(start, end string) {
	maps.DeleteFunc(m, func(key, _ string) bool { return start <= key && key < end })
}

func (m offlineMap) Put(key, value string) { m[key] = value }

func TestRestoreEndsTheTermAndKeepsReleasedCatalogsOut(t *testing.T) {
	const releasedKey = "zorvane/config/controller"
	raised := offlineMap{schema.ClusterVersionKey: schema.EncodeClusterVersion(3), releasedKey: schema.EncodeValue(""), schema.ElectionKey: schema.EncodeValue("catalog-0")}
	require.NoError(t, PrepareRestoredKeys(raised, 10))
	require.Contains(t, raised, releasedKey)
	require.NotContains(t, raised, schema.ElectionKey)

	unraised := offlineMap{schema.ClusterVersionKey: schema.EncodeClusterVersion(2), releasedKey: schema.EncodeValue("catalog-0")}
	require.NoError(t, PrepareRestoredKeys(unraised, 10))
	require.NotContains(t, unraised, releasedKey)
}
