package metastore

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/platform/node"
	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
)

func TestReadinessNamesTheNodesThatBlockAnUpgrade(t *testing.T) {
	t.Parallel()
	for name, startWaiting := range map[string]func(context.Context, *Client, *node.Node){
		"with a saved view": func(ctx context.Context, client *Client, _ *node.Node) {
			saved := &Watcher{client: client}
			saved.view.Store(clusterview.NewView(clusterview.ViewContents{ClusterVersion: clusterview.FirstClusterVersion}))
			client.etcd.StartBackground(ctx, func(ctx context.Context) { _ = saved.CheckSavedClusterVersion(ctx) })
		},
		"with an empty disk": func(_ context.Context, client *Client, n *node.Node) { client.Register(n) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx := t.Context()
			n, err := node.Start("writer", node.Flags{Name: "new-writer", Listen: "127.0.0.1:0", DataDir: t.TempDir(), Secret: nodetest.Secret})
			require.NoError(t, err)
			defer n.Close()
			client, err := Connect(Config{Endpoints: []string{startTestServer(t)}}, n)
			require.NoError(t, err)
			defer client.Close()
			_, err = client.etcd.RunTransaction(ctx, nil, []clientv3.Op{
				clientv3.OpPut(schema.ClusterVersionKey, schema.EncodeClusterVersion(clusterview.FirstClusterVersion)), clientv3.OpPut(schema.SessionPrefix+"old-writer", schema.EncodeValue(schema.Session{})),
			}, nil)
			require.NoError(t, err)
			waitForReason := func(expected string) {
				require.Eventually(t, func() bool {
					err := node.CheckReady(ctx, n.RPC, n.URL)
					return err != nil && strings.Contains(err.Error(), expected)
				}, 20*time.Second, 10*time.Millisecond, "/readyz does not say %q", expected)
			}

			startWaiting(ctx, client, n)
			waitForReason("stop old-writer")
			_, err = client.etcd.DeleteKey(ctx, schema.SessionPrefix+"old-writer")
			require.NoError(t, err)
			waitForReason("the node is starting")
		})
	}
}
