package coordinator

import (
	"context"

	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/routing"
	"github.com/zorvane/zorvane/internal/query/worker"
	"github.com/zorvane/zorvane/internal/rpc"
	"github.com/zorvane/zorvane/internal/tenant"
)

var (
	queryProcedure = rpc.Procedure[Request, Response]("query/Query")
	taskProcedure  = rpc.Procedure[worker.TaskRequest, worker.Result]("query/RunTask")
	pingProcedure  = rpc.Procedure[struct{}, struct{}]("query/Ping")
)

// Client sends each query to its tenant's coordinator: the first healthy worker of the tenant's shard.
type Client struct {
	Router *routing.Router
	// SendQuery runs a query on one node.
	SendQuery func(context.Context, routing.Node, *Request) (*Response, error)
}

// NewClient returns a client of the query workers in the current view.
func NewClient(client *rpc.Client, getView func() *metastore.View) *Client {
	return &Client{
		Router: newRouter(client, getView, ""),
		SendQuery: func(ctx context.Context, node routing.Node, request *Request) (*Response, error) {
			return queryProcedure.Call(ctx, client, node.URL, request)
		},
	}
}

// newRouter returns a router that probes every worker but localName. A coordinator's entry for itself has no URL.
func newRouter(client *rpc.Client, getView func() *metastore.View, localName string) *routing.Router {
	return routing.NewRouter(getView, func(ctx context.Context, node routing.Node) error {
		if node.Name == localName {
			return nil
		}
		_, err := pingProcedure.Call(ctx, client, node.URL, &struct{}{})
		return err
	})
}

// Query runs a query, on another coordinator if the first one fails.
func (c *Client) Query(ctx context.Context, request *Request) (*Response, error) {
	shard := c.Router.SelectShard(request.Tenant.Ref(), routing.MinShardSize)
	return routing.Call(ctx, c.Router, shard, func(ctx context.Context, node routing.Node) (*Response, error) {
		return c.SendQuery(ctx, node, request)
	})
}

// ListWorkers returns the names of the workers in a tenant's smallest shard, in order of preference.
func (c *Client) ListWorkers(owner tenant.Ref) []string {
	names := []string{}
	for _, node := range c.Router.SelectShard(owner, routing.MinShardSize) {
		names = append(names, node.Name)
	}
	return names
}

// CheckReady runs an empty query through a coordinator and a catalog. It needs no metastore quorum.
func (c *Client) CheckReady(ctx context.Context) error {
	_, err := c.Query(ctx, &Request{
		// No tenant can have an ID that starts with an underscore.
		Tenant:     tenant.Tenant{ID: "_readiness", Limits: tenant.DefaultLimits()},
		Query:      plan.Request{SQL: "SELECT count(*) FROM logs"},
		AllowStale: true,
	})
	return err
}
