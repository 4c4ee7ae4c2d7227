// Package queryclient holds the messages and the client of the query-worker role.
package queryclient

import (
	"cmp"
	"context"
	"crypto/rand"
	"math"
	"math/bits"
	"net"
	"net/url"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/routing"
	"github.com/zorvane/zorvane/internal/query/search"
	"github.com/zorvane/zorvane/internal/tenant"
)

// The procedures of a query worker that [Client] calls.
var (
	QueryProcedure = rpc.Procedure[Request, Response]("query/Query")
	PingProcedure  = rpc.Procedure[struct{}, struct{}]("query/Ping")
)

// Client sends each query to its tenant's coordinator: the first healthy worker of the tenant's shard.
type Client struct {
	Router *routing.Router
	// SendQuery runs a query on one node.
	SendQuery func(context.Context, routing.Node, *Request) (*Response, error)
	// SendStatus calls StatusProcedure on one node.
	SendStatus func(context.Context, routing.Node, *StatusRequest) (*StatusResponse, error)
}

// NewClient returns a client of the query workers in the current view.
func NewClient(client *rpc.Client, getView func() *clusterview.View) *Client {
	return &Client{
		Router: NewRouter(client, getView, ""),
		SendQuery: func(ctx context.Context, node routing.Node, request *Request) (*Response, error) {
			return QueryProcedure.CallWithReservation(ctx, client, node.URL, request, request.ReserveResponse)
		},
		SendStatus: func(ctx context.Context, node routing.Node, request *StatusRequest) (*StatusResponse, error) {
			return StatusProcedure.Call(ctx, client, node.URL, request)
		},
	}
}

// NewRouter returns a router that probes every worker but localName. A coordinator's entry for itself has no URL.
func NewRouter(client *rpc.Client, getView func() *clusterview.View, localName string) *routing.Router {
	return routing.NewRouter(getView, func(ctx context.Context, node routing.Node) error {
		if node.Name == localName {
			return nil
		}
		_, err := PingProcedure.Call(ctx, client, node.URL, &struct{}{})
		if err != nil && isHostUnreachable(context.WithoutCancel(ctx), node) {
			return routing.ErrUnreachable
		}
		return err
	})
}

// isHostUnreachable reports whether a TCP connection to node times out. The kernel accepts one also for a paused or overloaded process.
func isHostUnreachable(ctx context.Context, node routing.Node) bool {
	nodeURL, err := url.Parse(node.URL)
	if err != nil {
		return false
	}
	dialer := net.Dialer{Timeout: 300 * time.Millisecond}
	connection, err := dialer.DialContext(ctx, "tcp", nodeURL.Host)
	if err == nil {
		_ = connection.Close()
	}
	return os.IsTimeout(err)
}

// Query runs a query, on another coordinator if the first one fails.
func (c *Client) Query(ctx context.Context, request *Request) (*Response, error) {
	shard := c.Router.SelectShard(request.Tenant.Ref(), routing.MinShardSize)
	if isTooOld := func(node routing.Node) bool { return node.MaxClusterVersion < request.MinCoordinatorVersion }; slices.ContainsFunc(shard, isTooOld) {
		if shard = slices.DeleteFunc(c.Router.SelectShard(request.Tenant.Ref(), math.MaxInt), isTooOld); len(shard) == 0 {
			return nil, apierror.New(apierror.Unavailable, routing.CodeNoWorker, "this request needs a query worker of the gateway's release, and none is upgraded yet")
		}
	}
	request = new(*request)
	request.ID = rand.Text()
	request.Query.SearchVersion = cmp.Or(request.Query.SearchVersion, search.SelectVersion(c.Router.GetClusterVersion()))
	// Bit i of redirectedAttempts is set once attempt i, counted from 0, has been redirected.
	var attemptCount, redirectedAttempts atomic.Uint32
	// isBilled is set while one attempt is running without IsRepeat, or may have been billed.
	var isBilled atomic.Bool
	response, err := routing.Call(ctx, c.Router, shard, func(ctx context.Context, node routing.Node) (*Response, error) {
		attempt, sent := attemptCount.Add(1)-1, new(*request)
		if request.OnProgress != nil {
			go c.pollProgress(ctx, node, request, func() bool {
				return bits.OnesCount32(redirectedAttempts.Load()>>(attempt+1)) == int(attemptCount.Load()-attempt-1)
			})
		}
		sent.AcceptsRedirect, sent.IsRepeat = redirectedAttempts.Load() == 0, isBilled.Swap(true)
		response, err := c.SendQuery(ctx, node, sent)
		if !sent.IsRepeat && ctx.Err() == nil && isRefusal(err) {
			isBilled.Store(false)
		}
		if apierror.HasCode(err, routing.CodeRedirected) {
			redirectedAttempts.Or(1 << attempt)
		}
		return response, err
	})
	if err == nil {
		response.ID = request.ID
	}
	return response, err
}

// isRefusal reports whether err is a coordinator's own report of an outage, for which it bills nothing.
func isRefusal(err error) bool {
	failure := apierror.From(err)
	return failure != nil && failure.Class == apierror.Unavailable && failure.Code != rpc.CodeUnreachable
}

// ListWorkers returns the names of the workers in a tenant's smallest shard, in order of preference.
func (c *Client) ListWorkers(owner tenant.Ref) []string {
	names := []string{}
	for _, node := range c.Router.SelectShard(owner, routing.MinShardSize) {
		names = append(names, node.Name)
	}
	return names
}

// ReadinessTenantID is the tenant of the queries of [Client.CheckReady]. No other tenant can have an ID that starts with an underscore.
const ReadinessTenantID = "_readiness"

// CheckReady runs an empty query through a coordinator and a catalog. It needs no metastore quorum.
func (c *Client) CheckReady(ctx context.Context) error {
	_, err := c.Query(ctx, &Request{
		Tenant:     tenant.Tenant{ID: ReadinessTenantID, Limits: tenant.DefaultLimits()},
		Query:      plan.Request{SQL: "SELECT count(*) FROM logs"},
		AllowStale: true,
	})
	return err
}
