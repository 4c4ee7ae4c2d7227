package coordinator_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/node"
	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
	"github.com/zorvane/zorvane/internal/query/coordinator"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/query/routing"
	"github.com/zorvane/zorvane/internal/query/worker"
)

func TestQueriesOverRPCWhileWorkersStop(t *testing.T) {
	storage, _ := createStorage(t, mediumFile, mediumFile, mediumFile, mediumFile, mediumFile, mediumFile)
	var nodes []*node.Node
	var records []clusterview.Node
	for i := range 3 {
		n := nodetest.Start(t, routing.Role, fmt.Sprint("worker-", i))
		nodes, records = append(nodes, n), append(records, clusterview.Node{Name: n.Name, Role: n.Role, URL: n.URL, IsLive: true})
	}
	view := clusterview.NewView(clusterview.ViewContents{Revision: 1, Nodes: records})
	getView := func() *clusterview.View { return view }
	for _, n := range nodes {
		coordinator.Serve(t.Context(), n, worker.New(defaultConfig, storage.Store, n.Logger, n.Metrics), storage, getView)
	}
	client := queryclient.NewClient(nodetest.Start(t, "gateway", "gateway-0").RPC, getView)

	_, err := client.Query(t.Context(), newRequest("SELECT FROM logs"))
	require.Equal(t, apierror.Invalid, apierror.From(err).Class)
	require.Equal(t, 8, apierror.From(err).Position)

	for _, n := range nodes {
		response, err := client.Query(t.Context(), newRequest(sumSQL))
		require.NoError(t, err)
		requireEachEventOnce(t, response, 6*mediumFile)
		n.Close()
	}
	_, err = client.Query(t.Context(), newRequest(sumSQL))
	require.Equal(t, apierror.Unavailable, apierror.From(err).Class)
}
