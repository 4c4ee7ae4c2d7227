package metastore

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/tenant"
)

// fakeKeySource has the key of one tenant, and a placeholder for its entry in the store.
type fakeKeySource struct {
	client        *Client
	key           packmeta.DocumentKey
	isUnavailable atomic.Bool
}

func (s *fakeKeySource) ReadDocumentKey(context.Context, tenant.Ref) (packmeta.DocumentKey, bool, error) {
	if s.isUnavailable.Load() {
		return packmeta.DocumentKey{}, false, metaapi.ErrUnavailable
	}
	return s.key, false, nil
}

func (s *fakeKeySource) CreateDocumentKey(ctx context.Context, _ tenant.Ref) error {
	s.key = packmeta.DocumentKey{Object: rand.Text(), Secret: []byte((rand.Text() + rand.Text() + rand.Text() + rand.Text())[:packmeta.DocumentKeyBytes])}
	_, err := s.client.etcd.RunTransaction(ctx, nil, []clientv3.Op{clientv3.OpPut(schema.EntryPrefix+s.key.Object, "entry")}, nil)
	return err
}

func startEncryptingClient(t *testing.T, clusterVersion int) (context.Context, *Client, *fakeKeySource, tenant.Ref) {
	ctx, client := startTestClient(t)
	source := &fakeKeySource{client: client}
	client.UseDocumentKeys(source)
	putTestClusterVersion(ctx, t, client, clusterVersion)
	owner, err := client.PutTenant(ctx, "acme", tenant.Limits{})
	require.NoError(t, err)
	return ctx, client, source, owner.Ref()
}

func newTitledDocument(id, title string) Document {
	return Document{ID: id, Definition: json.RawMessage(`{"title":"` + title + `"}`)}
}

func TestDocumentsAreEncryptedFromClusterVersion3On(t *testing.T) {
	ctx, client, _, owner := startEncryptingClient(t, release.ClusterVersion3-1)
	earlier, later := newTitledDocument("earlier", "readable"), newTitledDocument("later", "confidential")
	readValue := func(kind DocumentKind, id string) (string, int64) {
		response, err := client.etcd.ReadBatched(ctx, kind.formatPrefix(owner)+id)
		require.NoError(t, err)
		stored := etcdclient.GetFirstResult(response, 0)
		return string(stored.Value), stored.ModRevision
	}
	require.NoError(t, client.PutDocument(ctx, DashboardKind, owner, earlier, ""))
	value, _ := readValue(DashboardKind, earlier.ID)
	require.Equal(t, schema.EncodeBytes(earlier.Definition), value)

	putTestClusterVersion(ctx, t, client, release.ClusterVersion3)
	for _, kind := range documentKinds {
		require.NoError(t, client.PutDocument(ctx, kind, owner, later, ""))
		value, revision := readValue(kind, later.ID)
		require.NotContains(t, value, "confidential")
		require.NoError(t, client.PutDocument(ctx, kind, owner, later, ""))
		_, repeatedRevision := readValue(kind, later.ID)
		require.Equal(t, revision, repeatedRevision, "an equal definition must not be written again")
	}
	documents, err := client.ListDocuments(ctx, DashboardKind, owner)
	require.NoError(t, err)
	require.Equal(t, []Document{earlier, later}, documents)
}

func TestCachedKeyIsNotUsedAfterItsEntryIsLost(t *testing.T) {
	ctx, client, source, owner := startEncryptingClient(t, release.ClusterVersion3)
	require.NoError(t, client.PutDocument(ctx, AlertKind, owner, newTitledDocument("erased", "a"), ""))
	_, err := client.etcd.RunTransaction(ctx, nil, []clientv3.Op{clientv3.OpDelete(schema.EntryPrefix + source.key.Object)}, nil)
	require.NoError(t, err)
	source.key = packmeta.DocumentKey{}

	kept := newTitledDocument("kept", "b")
	require.NoError(t, client.PutDocument(ctx, AlertKind, owner, kept, ""))
	client.UseDocumentKeys(source) // As after a restart.
	documents, err := client.ListDocuments(ctx, AlertKind, owner)
	require.NoError(t, err)
	require.Equal(t, []Document{kept}, documents)
}

func TestDocumentWithAnUnavailableKeyDoesNotCountAsDeleted(t *testing.T) {
	ctx, client, source, owner := startEncryptingClient(t, release.ClusterVersion3)
	rule := newTitledDocument("rule", "a")
	require.NoError(t, client.PutDocument(ctx, AlertKind, owner, rule, ""))
	client.UseDocumentKeys(source)
	source.isUnavailable.Store(true)
	_, err := client.ListDocuments(ctx, AlertKind, owner)
	require.ErrorIs(t, err, metaapi.ErrUnavailable)
	require.ErrorIs(t, client.PutDocument(ctx, AlertKind, owner, newTitledDocument("rule", "b"), ""), metaapi.ErrUnavailable)

	snapshot, _, err := client.ScanDocuments(ctx, AlertKind, func(tenant.Ref) bool { return true })
	require.NoError(t, err)
	_, err = client.DecodeDocuments(ctx, owner, snapshot[owner])
	require.ErrorIs(t, err, metaapi.ErrUnavailable)
	source.isUnavailable.Store(false)
	definitions, err := client.DecodeDocuments(ctx, owner, snapshot[owner])
	require.NoError(t, err)
	require.Equal(t, map[string]json.RawMessage{rule.ID: rule.Definition}, definitions)
}
