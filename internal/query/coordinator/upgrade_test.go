package coordinator_test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/platform/node"
	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/query/coordinator"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/query/routing"
	"github.com/zorvane/zorvane/internal/query/worker"
)

func TestCoordinatorSendsNoTaskToWorkersOfThePreviousRelease(t *testing.T) {
	const fileCount = 24
	storage, _ := createStorage(t, slices.Repeat([]int{mediumFile}, fileCount)...)
	var nodes []*node.Node
	var records []clusterview.Node
	for index := range routing.MinShardSize {
		n := nodetest.Start(t, routing.Role, fmt.Sprint("worker-", index))
		nodes, records = append(nodes, n), append(records, clusterview.Node{Name: n.Name, Role: n.Role, URL: n.URL, IsLive: true})
	}
	view := clusterview.NewView(clusterview.ViewContents{Revision: 1, Nodes: records})
	upgraded := nodes[0]
	coordinator.Serve(t.Context(), upgraded, worker.New(defaultConfig, storage.Store, upgraded.Logger, upgraded.Metrics), storage, func() *clusterview.View { return view })
	for _, n := range nodes[1:] {
		queryclient.PingProcedure.Handle(n.Mux, func(_ context.Context, request *struct{}) (*struct{}, error) { return request, nil })
		for _, procedure := range []rpc.Procedure[worker.TaskRequest, worker.Result]{"query/RunTask", "query/RunTask3"} { // 0.2.0 and 0.3.0
			procedure.Handle(n.Mux, func(context.Context, *worker.TaskRequest) (*worker.Result, error) {
				assert.Fail(t, "a worker of an earlier release got a task", procedure)
				return &worker.Result{}, nil
			})
		}
	}
	response, err := queryclient.QueryProcedure.Call(t.Context(), nodetest.Start(t, "gateway", "gateway-0").RPC, upgraded.URL, newRequest(sumSQL))
	require.NoError(t, err)
	requireEachEventOnce(t, response, fileCount*mediumFile)
}
