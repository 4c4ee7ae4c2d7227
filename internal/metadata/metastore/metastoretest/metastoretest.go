// Package metastoretest runs a real single-member metastore inside a test.
package metastoretest

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/internal/etcdtest"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
)

// Start runs a member until the test ends and returns a client of it.
func Start(t testing.TB) *metastore.Client {
	t.Helper()
	return Connect(t, StartServer(t))
}

// StartServer runs a member on loopback, without TLS or fsync, until the test ends. It returns the configuration that
// locates it.
func StartServer(t testing.TB) metastore.Config {
	t.Helper()
	url := etcdtest.Start(t, metaapi.MaxTransactionOperations, metaapi.MaxRequestBytes, metastore.RegisterClockService)
	return metastore.Config{Endpoints: []string{url}}
}

// Connect returns a client of a member from StartServer. It is closed when the test ends.
func Connect(t testing.TB, config metastore.Config) *metastore.Client {
	t.Helper()
	client, err := metastore.NewClient(config.Endpoints, nil, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return client
}

// PutClusterVersion sets the cluster version of a member from StartServer, without the checks of a raise.
func PutClusterVersion(t testing.TB, config metastore.Config, version int) {
	t.Helper()
	client, err := clientv3.New(clientv3.Config{Endpoints: config.Endpoints})
	require.NoError(t, err)
	defer client.Close()
	_, err = client.Put(t.Context(), schema.ClusterVersionKey, schema.EncodeClusterVersion(version))
	require.NoError(t, err)
}
