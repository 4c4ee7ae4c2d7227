package queryapi

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/query/routing"
	"github.com/zorvane/zorvane/internal/tenant"
)

const workerCount = 2 * routing.MinShardSize

// routeToWorkers gives f workers of the previous release, except for the one at upgradedIndex. checkRequest sees each call.
func (f *queryFixture) routeToWorkers(upgradedIndex int, checkRequest func(routing.Node, *queryclient.Request)) {
	nodes := make([]clusterview.Node, workerCount)
	for index := range nodes {
		nodes[index] = clusterview.Node{Name: fmt.Sprint("worker-", index), Role: routing.Role, IsLive: true, MaxClusterVersion: release.ClusterVersion3 - 1}
		if index == upgradedIndex {
			nodes[index].MaxClusterVersion = release.ClusterVersion3
		}
	}
	view, engine := clusterview.NewView(clusterview.ViewContents{Revision: 1, Nodes: nodes}), f.queries.querier
	f.queries.querier = &queryclient.Client{
		Router: routing.NewRouter(func() *clusterview.View { return view }, func(context.Context, routing.Node) error { return nil }),
		SendQuery: func(ctx context.Context, node routing.Node, request *queryclient.Request) (*queryclient.Response, error) {
			checkRequest(node, request)
			return engine.Query(ctx, request)
		},
	}
}

func TestTraceIsNotReadByACoordinatorOfThePreviousRelease(t *testing.T) {
	t.Parallel()
	for upgradedIndex := -1; upgradedIndex < workerCount; upgradedIndex++ {
		f := newQueryFixture(t)
		f.commitFields(tenant.Logs, 1, fields{"traceId": "ab12"})
		f.routeToWorkers(upgradedIndex, func(node routing.Node, _ *queryclient.Request) {
			assert.Equal(t, release.ClusterVersion3, node.MaxClusterVersion, node.Name)
		})
		if upgradedIndex < 0 {
			assert.Equal(t, routing.CodeNoWorker, callQueryEndpoint[api.ErrorResponse](f, 503, "/v1/traces/ab12", nil).Error.Code)
		} else {
			assert.Len(t, callQueryEndpoint[api.TraceResponse](f, 200, "/v1/traces/ab12", nil).Logs, 1)
		}
	}
}

// The previous release refuses log_pattern with a second argument.
func TestLearnedPatternsAreNotAppliedByACoordinatorOfThePreviousRelease(t *testing.T) {
	t.Parallel()
	const lineCount = maxPatternRowCount + 1
	lines := generateLines(lineCount, func(index int) string { return "user " + formatName(index) + " logged in" })
	for upgradedIndex := -1; upgradedIndex < 2; upgradedIndex++ {
		f := newPatternFixture(t, nil, lines)
		f.routeToWorkers(upgradedIndex, func(node routing.Node, request *queryclient.Request) {
			if strings.Contains(request.Query.SQL, "logged in") {
				assert.Equal(t, release.ClusterVersion3, node.MaxClusterVersion, node.Name)
			}
		})
		if upgradedIndex < 0 {
			request := api.PatternsRequest{EventFilter: api.EventFilter{TimeRange: newSecondRange(currentSecond)}}
			assert.Equal(t, routing.CodeNoWorker, callQueryEndpoint[api.ErrorResponse](f, 503, "/v1/patterns", request).Error.Code)
		} else {
			assert.EqualValues(t, lineCount, f.comparePatterns("").Count)
		}
	}
}
