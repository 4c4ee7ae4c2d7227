package queryapi

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/query/routing"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestTraceIsNotReadByACoordinatorOfThePreviousRelease(t *testing.T) {
	t.Parallel()
	const workerCount = 2 * routing.MinShardSize
	for upgradedIndex := -1; upgradedIndex < workerCount; upgradedIndex++ {
		f := newQueryFixture(t)
		f.commitFields(tenant.Logs, 1, fields{"traceId": "ab12"})
		nodes := make([]metastore.Node, workerCount)
		for index := range nodes {
			nodes[index] = metastore.Node{Name: fmt.Sprint("worker-", index), Role: routing.Role, IsLive: true, MaxClusterVersion: release.ClusterVersion3 - 1}
			if index == upgradedIndex {
				nodes[index].MaxClusterVersion = release.ClusterVersion3
			}
		}
		view, engine := metastore.NewView(metastore.ViewContents{Revision: 1, Nodes: nodes}), f.queries.querier
		f.queries.querier = &queryclient.Client{
			Router: routing.NewRouter(func() *metastore.View { return view }, func(context.Context, routing.Node) error { return nil }),
			SendQuery: func(ctx context.Context, node routing.Node, request *queryclient.Request) (*queryclient.Response, error) {
				assert.Equal(t, release.ClusterVersion3, node.MaxClusterVersion, node.Name)
				return engine.Query(ctx, request)
			},
		}
		if upgradedIndex < 0 {
			assert.Equal(t, routing.CodeNoWorker, callQueryEndpoint[api.ErrorResponse](f, 503, "/v1/traces/ab12", nil).Error.Code)
		} else {
			assert.Len(t, callQueryEndpoint[api.TraceResponse](f, 200, "/v1/traces/ab12", nil).Logs, 1)
		}
	}
}
