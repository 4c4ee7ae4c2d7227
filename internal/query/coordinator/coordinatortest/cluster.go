// Package coordinatortest runs query workers in one process, over an in-memory object store and catalog.
// It opens no socket, so it works under testing/synctest.
package coordinatortest

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/query/coordinator"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/query/routing"
	"github.com/zorvane/zorvane/internal/query/worker"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

// Cluster is a set of query workers named "worker-0", "worker-1" and so on, with a gateway's client.
type Cluster struct {
	*queryclient.Client
	startWorker func(name string, usesCheckpoints func() bool) *coordinator.Coordinator

	mutex        sync.Mutex // guards the fields below
	workers      map[string]*worker.Worker
	coordinators map[string]*coordinator.Coordinator
	faults       map[string]Fault
}

// Fault runs before each call to a node. It may block; its error fails the call.
type Fault func(ctx context.Context) error

// Freeze is a Fault that blocks every call until it is cancelled.
func Freeze(ctx context.Context) error { return objstoretest.Freeze(ctx, "", "") }

// NewCluster returns workerCount workers that read storage. Each of options may change the dependencies of their coordinators.
func NewCluster(storage *Storage, workerCount int, config worker.Config, options ...func(*coordinator.Dependencies)) *Cluster {
	c := &Cluster{workers: map[string]*worker.Worker{}, coordinators: map[string]*coordinator.Coordinator{}, faults: map[string]Fault{}}
	nodes := make([]clusterview.Node, workerCount)
	for i := range nodes {
		nodes[i] = clusterview.Node{Name: fmt.Sprintf("worker-%d", i), Role: routing.Role, IsLive: true, MaxClusterVersion: release.MaxClusterVersion}
	}
	view := clusterview.NewView(clusterview.ViewContents{Revision: 1, Nodes: nodes})
	getView := func() *clusterview.View { return view }
	c.startWorker = func(name string, usesCheckpoints func() bool) *coordinator.Coordinator {
		registry := prometheus.NewRegistry()
		w := worker.New(config, storage.Store, slog.New(slog.DiscardHandler), registry)
		dependencies := coordinator.Dependencies{
			Name: name, Worker: w, Catalog: storage, Router: routing.NewRouter(getView, c.applyFault), Peers: peers{c},
			UsesCheckpoints: usesCheckpoints, Metrics: registry,
		}
		for _, option := range options {
			option(&dependencies)
		}
		started := coordinator.New(dependencies)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.workers[name], c.coordinators[name] = w, started
		return started
	}
	for _, node := range nodes {
		c.startWorker(node.Name, nil)
	}
	c.Client = &queryclient.Client{Router: routing.NewRouter(getView, c.applyFault), SendQuery: c.sendQuery, SendStatus: c.sendStatus}
	return c
}

// ReplaceWorkers replaces each worker by an empty one, which keeps checkpoints until ctx ends.
func (c *Cluster) ReplaceWorkers(ctx context.Context) {
	for _, name := range slices.Collect(maps.Keys(c.workers)) {
		go c.startWorker(name, func() bool { return true }).KeepCheckpoints(ctx)
	}
}

// SetFault installs the fault of a node; nil removes it.
func (c *Cluster) SetFault(name string, fault Fault) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.faults[name] = fault
}

// GetWorker returns the worker with the given name.
func (c *Cluster) GetWorker(name string) *worker.Worker {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.workers[name]
}

// StopQueries ends the queries that a worker coordinates, as its shutdown does.
func (c *Cluster) StopQueries(name string) { c.coordinators[name].StopQueries() }

// SumQueryMemory returns the memory that queries have reserved on all workers.
func (c *Cluster) SumQueryMemory() (byteCount int64) {
	for _, w := range c.workers {
		byteCount += w.GetQueryMemory()
	}
	return byteCount
}

func (c *Cluster) applyFault(ctx context.Context, node routing.Node) error {
	c.mutex.Lock()
	fault := c.faults[node.Name]
	c.mutex.Unlock()
	if fault == nil {
		return nil
	}
	return fault(ctx)
}

func (c *Cluster) sendQuery(ctx context.Context, node routing.Node, request *queryclient.Request) (*queryclient.Response, error) {
	if err := c.applyFault(ctx, node); err != nil {
		return nil, err
	}
	return c.coordinators[node.Name].Query(ctx, request)
}

func (c *Cluster) sendStatus(ctx context.Context, node routing.Node, request *queryclient.StatusRequest) (*queryclient.StatusResponse, error) {
	if err := c.applyFault(ctx, node); err != nil {
		return nil, err
	}
	return c.coordinators[node.Name].GetStatus(ctx, request)
}

// peers implements coordinator.Peers.
type peers struct{ *Cluster }

func (p peers) SendTask(ctx context.Context, node routing.Node, request *worker.TaskRequest) (*worker.Result, error) {
	if err := p.applyFault(ctx, node); err != nil {
		return nil, err
	}
	return p.GetWorker(node.Name).RunTask(ctx, request)
}

func (p peers) SendMerge(ctx context.Context, node routing.Node, request *worker.MergeRequest) (*worker.Result, error) {
	if err := p.applyFault(ctx, node); err != nil {
		return nil, err
	}
	return p.coordinators[node.Name].ServeMerge(ctx, request)
}

func (p peers) FetchOutputs(ctx context.Context, node routing.Node, request *worker.FetchRequest) (*worker.Result, error) {
	if err := p.applyFault(ctx, node); err != nil {
		return nil, err
	}
	return p.GetWorker(node.Name).FetchOutputs(ctx, request)
}

func (p peers) RenewOutputs(ctx context.Context, node routing.Node, request *worker.RenewRequest) (*worker.RenewResponse, error) {
	if err := p.applyFault(ctx, node); err != nil {
		return nil, err
	}
	return p.GetWorker(node.Name).RenewOutputs(request), nil
}
