package metastore

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/node"
	"github.com/zorvane/zorvane/internal/platform/release"
)

func TestRaiseAndRegistrationOfAnOutdatedNodeExcludeEachOther(t *testing.T) {
	ctx, client := startTestClient(t)
	for index := range 100 {
		_, err := client.etcd.RunTransaction(ctx, nil, []clientv3.Op{
			clientv3.OpDelete(schema.NodePrefix, clientv3.WithPrefix()), clientv3.OpPut(schema.ClusterVersionKey, schema.EncodeClusterVersion(release.MaxClusterVersion)),
		}, nil)
		require.NoError(t, err)
		raised := make(chan error)
		time.AfterFunc(time.Duration(index)*10*time.Microsecond, func() { raised <- client.RaiseClusterVersion(ctx, release.MaxClusterVersion+1) })
		registration := &Registration{process: new(node.Node), client: client.connection, node: clusterview.Node{Name: fmt.Sprint("writer-", index), MaxClusterVersion: release.MaxClusterVersion}}
		if _, err := registration.startSession(ctx, false); err == nil {
			require.True(t, apierror.HasCode(<-raised, "nodes_outdated"))
		} else {
			require.ErrorIs(t, err, release.UnsupportedVersionError{ClusterVersion: release.MaxClusterVersion + 1})
			require.NoError(t, <-raised)
		}
	}
}

func TestClusterVersionRisesByOneOnceNoListedNodeIsOutdated(t *testing.T) {
	const next = release.MaxClusterVersion + 1
	ctx, client := startTestClient(t)
	writer := &node.Node{Name: "writer-0"}
	registration := client.Register(writer)
	_, err := client.WatchView("").WaitUntil(ctx, func(view *clusterview.View) bool {
		_, isListed := view.GetNode(writer.Name) // A new cluster gets its version before the record is written.
		return isListed && view.ClusterVersion == release.MaxClusterVersion
	})
	require.NoError(t, err)
	registration.Close()
	require.ErrorContains(t, client.RaiseClusterVersion(ctx, next), "writer-0", "a node that is down counts")

	require.NoError(t, client.MarkNodeStopped(ctx, writer))
	require.ErrorContains(t, client.RaiseClusterVersion(ctx, next), "writer-0", "a stopped node counts")
	require.NoError(t, client.RemoveNode(ctx, writer.Name))
	require.True(t, apierror.HasCode(client.RaiseClusterVersion(ctx, next+1), "invalid_cluster_version"))
	for range 2 {
		require.NoError(t, client.RaiseClusterVersion(ctx, next))
	}
	require.True(t, apierror.HasCode(client.RaiseClusterVersion(ctx, next-1), "invalid_cluster_version"))
	require.Equal(t, "\x0112", schema.EncodeClusterVersion(12))
}

func TestFirstClusterVersionEndsOnlyOnceNoneOfItsNodesRuns(t *testing.T) {
	ctx, client := startTestClient(t)
	_, err := client.etcd.RunTransaction(ctx, nil, []clientv3.Op{
		clientv3.OpPut(schema.ClusterVersionKey, schema.EncodeClusterVersion(1)), clientv3.OpPut(schema.SessionPrefix+"old-writer", schema.EncodeValue(schema.Session{})),
	}, nil)
	require.NoError(t, err)
	registration := &Registration{process: new(node.Node), client: client.connection, node: clusterview.Node{Name: "gateway-0"}}
	_, err = registration.startSession(ctx, false)
	require.ErrorContains(t, err, "the cluster has version 1")
	require.ErrorContains(t, client.endFirstClusterVersion(ctx), "stop old-writer")
	saved := &Watcher{client: client}
	saved.view.Store(clusterview.NewView(clusterview.ViewContents{ClusterVersion: 1}))
	shortContext, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
	defer cancel()
	require.Error(t, saved.CheckSavedClusterVersion(shortContext))
	unversioned := &Watcher{client: client}
	unversioned.view.Store(clusterview.NewView(clusterview.ViewContents{}))
	require.NoError(t, unversioned.CheckSavedClusterVersion(shortContext))
	unversioned.view.Store(clusterview.NewView(clusterview.ViewContents{Partitions: []clusterview.Partition{{ID: 1}}}))
	require.Error(t, unversioned.CheckSavedClusterVersion(shortContext), "the first release saved no version")

	defer client.Register(&node.Node{Name: "gateway-0"}).Close()
	_, err = client.etcd.DeleteKey(ctx, schema.SessionPrefix+"old-writer")
	require.NoError(t, err)
	view, err := client.WatchView("").WaitUntil(ctx, func(view *clusterview.View) bool { return len(view.ListNodes("")) > 0 })
	require.NoError(t, err)
	require.Equal(t, 2, view.ClusterVersion)
	require.NoError(t, saved.CheckSavedClusterVersion(ctx))
	require.NoError(t, unversioned.CheckSavedClusterVersion(ctx))
}

// The first release stores no version, and has no partitions just after its first start.
func TestNodeNeitherRegistersNorLeadsBesideANodeOfTheFirstRelease(t *testing.T) {
	for name, keys := range map[string][]string{"with partitions": {schema.NextPartitionKey}, "without partitions": nil} {
		t.Run(name, func(t *testing.T) {
			ctx, client := startTestClient(t)
			for _, key := range append(keys, schema.SessionPrefix+"old-writer") {
				_, err := client.etcd.RunTransaction(ctx, nil, []clientv3.Op{clientv3.OpPut(key, schema.EncodeValue(struct{}{}))}, nil)
				require.NoError(t, err)
			}
			registration := &Registration{process: new(node.Node), client: client.connection, node: clusterview.Node{Name: "catalog-1"}}
			_, err := registration.startSession(ctx, false)
			assert.ErrorIs(t, err, errFirstClusterVersion)
			_, err = client.tryCampaign(ctx, "catalog-1")
			require.ErrorContains(t, err, "stop old-writer")

			_, err = client.etcd.DeleteKey(ctx, schema.SessionPrefix+"old-writer")
			require.NoError(t, err)
			leadership, err := client.Campaign(ctx, "catalog-1")
			require.NoError(t, err)
			defer leadership.Resign()
			_, err = registration.startSession(ctx, false)
			require.NoError(t, err)
		})
	}
}

func TestOutdatedCatalogIsNotElected(t *testing.T) {
	const next = release.MaxClusterVersion + 1
	ctx, client := startTestClient(t)
	_, err := client.etcd.RunTransaction(ctx, nil, []clientv3.Op{clientv3.OpPut(schema.ClusterVersionKey, schema.EncodeClusterVersion(next))}, nil)
	require.NoError(t, err)
	_, err = client.tryCampaign(ctx, "catalog-0")
	require.ErrorIs(t, err, release.UnsupportedVersionError{ClusterVersion: next})
}

func TestCandidateDeposesOnlyAControllerOfTheFirstRelease(t *testing.T) {
	for maxVersion, expectedErr := range map[int]error{0: nil, release.MinClusterVersion: context.DeadlineExceeded} {
		t.Run(fmt.Sprint("max_cluster_version=", maxVersion), func(t *testing.T) {
			ctx, client := startTestClient(t)
			previous, err := client.Campaign(ctx, "catalog-0")
			require.NoError(t, err)
			defer previous.Resign()
			record := clusterview.Node{Name: "catalog-0", MaxClusterVersion: maxVersion}
			_, err = client.etcd.RunTransaction(ctx, nil, []clientv3.Op{clientv3.OpPut(schema.NodePrefix+record.Name, schema.EncodeValue(record))}, nil)
			require.NoError(t, err)

			timeout := 10 * time.Second
			if expectedErr != nil {
				timeout = 300 * time.Millisecond
			}
			campaignContext, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			_, err = client.Campaign(campaignContext, "catalog-1")
			require.ErrorIs(t, err, expectedErr)
		})
	}
}

func TestCandidateDeposesAControllerThatRegistersAsOutdatedDuringItsTerm(t *testing.T) {
	ctx, client := startTestClient(t)
	previous, err := client.Campaign(ctx, "catalog-0")
	require.NoError(t, err)
	defer previous.Resign()
	waitContext, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	termEnded := make(chan error, 1)
	go func() {
		_, err := client.tryCampaign(waitContext, "catalog-1")
		termEnded <- err
	}()
	require.Never(t, func() bool { return len(termEnded) > 0 }, 300*time.Millisecond, 10*time.Millisecond, "a controller without a record was deposed")

	record := clusterview.Node{Name: "catalog-0"}
	_, err = client.etcd.RunTransaction(ctx, nil, []clientv3.Op{clientv3.OpPut(schema.NodePrefix+record.Name, schema.EncodeValue(record))}, nil)
	require.NoError(t, err)
	require.NoError(t, <-termEnded)
}
