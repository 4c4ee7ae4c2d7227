package coordinator

import (
	"context"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/node"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/query/querycost"
	"github.com/zorvane/zorvane/internal/query/worker"
)

const (
	// drainTimeout is how long running queries may take after the node was told to stop. Those that take
	// longer move to other workers.
	drainTimeout = 3 * time.Second
	// drainInterval is the time between checks for running queries, and lets callers see the stopping mark first.
	drainInterval = 100 * time.Millisecond
	// usageUpdateTimeout is how long a stopping node then waits for the controller to store the cost of its last queries.
	usageUpdateTimeout = 2 * time.Second
)

// Serve adds the procedures of a query worker, which coordinates queries and runs tasks, to n.Mux. It keeps checkpoints until ctx ends.
func Serve(ctx context.Context, n *node.Node, w *worker.Worker, files Catalog, getView func() *clusterview.View) *Coordinator {
	c := New(Dependencies{
		Name:            n.Name,
		Worker:          w,
		Catalog:         files,
		Router:          queryclient.NewRouter(n.RPC, getView, n.Name),
		URL:             n.URL,
		Peers:           newRPCPeers(n.RPC, w),
		UsesCheckpoints: func() bool { return getView().ClusterVersion >= release.ClusterVersion3 },
		Metrics:         n.Metrics,
	})
	go c.KeepCheckpoints(ctx)
	queryclient.ListRunning.Handle(n.Mux, c.listRunningQueries)
	queryclient.StatusProcedure.Handle(n.Mux, c.GetStatus)
	queryclient.QueryProcedure.Handle(n.Mux, func(ctx context.Context, request *queryclient.Request) (*queryclient.Response, error) {
		if request.Credential != nil && request.Credential.IsRevoked(getView()) {
			return nil, queryclient.ErrInvalidKey
		}
		return c.Query(ctx, request)
	})
	c.servePeers(n)
	queryclient.PingProcedure.Handle(n.Mux, func(_ context.Context, request *struct{}) (*struct{}, error) { return request, nil })
	querycost.CollectProcedure.Handle(n.Mux, c.costs.CollectCosts)
	return c
}

// Run is the query-worker role. It serves until ctx ends, and then lets running queries finish.
func Run(ctx context.Context, n *node.Node, w *worker.Worker, files *catalogclient.Client, nodes metastore.NodeStore, views *metastore.Watcher) {
	c := Serve(ctx, n, w, files, views.GetView)
	registration := nodes.Register(n)
	defer registration.Close()
	n.SetReadinessCheck(registration.CheckReady)
	<-ctx.Done()

	drainCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainTimeout)
	defer cancel()
	// Without the metastore, callers find out when their calls fail.
	go func() { _ = registration.MarkStopping(drainCtx) }()
	for isIdle := false; !isIdle && drainCtx.Err() == nil; isIdle = w.IsIdle() {
		time.Sleep(drainInterval)
	}
	c.StopQueries()
	if c.costs.HasCosts() && views.GetView().ClusterVersion >= release.ClusterVersion3 {
		updateCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), usageUpdateTimeout)
		defer cancel()
		if err := files.UpdateUsage(updateCtx); err != nil {
			n.Logger.Warn("the cost of the last queries is not stored as usage", "error", err)
		}
	}
}
