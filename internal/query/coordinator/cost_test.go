package coordinator_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/metadata/usage"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
	"github.com/zorvane/zorvane/internal/query/coordinator"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/query/querycost"
	"github.com/zorvane/zorvane/internal/query/routing"
	"github.com/zorvane/zorvane/internal/query/worker"
)

func TestQueryOfSeveralAttemptsIsBilledOnce(t *testing.T) {
	t.Run("after stalls", func(t *testing.T) { checkRepeatedQueryIsBilledOnce(t, false) })
	t.Run("after a refusal and a stall", func(t *testing.T) { checkRepeatedQueryIsBilledOnce(t, true) })
}

func checkRepeatedQueryIsBilledOnce(t *testing.T, isFirstAttemptRefused bool) {
	storage, _ := createStorage(t, tinyFile)
	var records []clusterview.Node
	var view atomic.Pointer[clusterview.View]
	view.Store(clusterview.NewView(clusterview.ViewContents{}))
	for index := range routing.MaxAttempts {
		n := nodetest.Start(t, routing.Role, fmt.Sprint("worker-", index))
		coordinator.Serve(t.Context(), n, worker.New(defaultConfig, storage.Store, n.Logger, n.Metrics), storage, view.Load)
		records = append(records, clusterview.Node{Name: n.Name, Role: n.Role, URL: n.URL, IsLive: true})
	}
	view.Store(clusterview.NewView(clusterview.ViewContents{Revision: 1, Nodes: records}))
	rpcClient := nodetest.Start(t, "gateway", "gateway-0").RPC
	client := queryclient.NewClient(rpcClient, view.Load)

	// Each worker but the last stops responding between the end of its attempt and its response.
	var stalledNames sync.Map
	var endedCount atomic.Int32
	client.Router = routing.NewRouter(view.Load, func(_ context.Context, node routing.Node) error {
		if _, isStalled := stalledNames.Load(node.Name); isStalled {
			return errors.New("the probe has timed out")
		}
		return nil
	})
	sendQuery := client.SendQuery
	client.SendQuery = func(ctx context.Context, node routing.Node, request *queryclient.Request) (*queryclient.Response, error) {
		if isFirstAttemptRefused && endedCount.CompareAndSwap(0, 1) {
			return nil, apierror.New(apierror.Unavailable, worker.CodeStoreUnavailable, "no object store answers")
		}
		response, err := sendQuery(ctx, node, request)
		if err == nil && endedCount.Add(1) < routing.MaxAttempts {
			stalledNames.Store(node.Name, true)
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return response, err
	}
	response, err := client.Query(t.Context(), newRequest(sumSQL))
	require.NoError(t, err)
	requireEachEventOnce(t, response, tinyFile)
	probe := newRequest("SELECT 1")
	probe.IsProbe, client.SendQuery = true, sendQuery
	_, err = client.Query(t.Context(), probe)
	require.NoError(t, err)

	var billed usage.Counts
	for _, record := range records {
		costs, err := querycost.CollectProcedure.Call(t.Context(), rpcClient, record.URL, &packmeta.UsageCursor{})
		require.NoError(t, err)
		require.NoError(t, usage.VisitSeries(costs.Series, func(series usage.Series) error {
			for _, row := range series.Rows {
				billed.Add(row.Counts)
			}
			return nil
		}))
	}
	require.EqualValues(t, routing.MaxAttempts, endedCount.Load())
	require.EqualValues(t, 1, billed.Queries)
}
