package coordinator

import (
	"slices"

	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/query/routing"
)

// maxFallbackRowCount is the most rows that a fallback coordinator scans for a query while the tenant's first one responds. That
// takes about as long as the delay for which a gateway leaves a worker.
const maxFallbackRowCount = 1 << 20

// findPreferredWorker returns the first available worker of the tenant's shard, unless that is this node. Gateways send the tenant's
// queries here only while that one answers their probes late, or not at all.
func (c *Coordinator) findPreferredWorker(request *queryclient.Request) (_ routing.Node, isFallback bool) {
	dependencies := &c.dependencies
	shard := dependencies.Router.SelectShard(request.Tenant.Ref(), routing.MinShardSize)
	index := slices.IndexFunc(shard, routing.Node.IsAvailable)
	if index < 0 || shard[index].Name == dependencies.Name {
		return routing.Node{}, false
	}
	return shard[index], true
}

// isBriefFallback reports whether the tenant's refreshes will soon return to another worker. A degraded one can stay so for hours, as on
// an overloaded host. It keeps the tenant's fills, and this node then maintains the slices that it refreshes, and their checkpoint.
func (c *Coordinator) isBriefFallback(request *queryclient.Request) bool {
	preferred, isFallback := c.findPreferredWorker(request)
	return isFallback && !c.dependencies.Router.IsDegraded(preferred)
}

// isPreferredWorkerHealthy reports whether request should return to the tenant's first worker, however small it is. A late probe often
// has its cause in the gateway, or in a pause that has ended, and a refresh here would first load a checkpoint and scan all events since.
func (c *Coordinator) isPreferredWorkerHealthy(request *queryclient.Request) bool {
	preferred, isFallback := c.findPreferredWorker(request)
	return isFallback && request.AcceptsRedirect && c.dependencies.Router.IsHealthy(preferred)
}

// checkRedirect returns routing.ErrRedirected if the query should not scan rowCount rows here. The tenant's first coordinator
// probably scans them too, for this query or for another panel.
func (e *execution) checkRedirect(rowCount int64) error {
	if rowCount <= maxFallbackRowCount || !e.request.AcceptsRedirect {
		return nil
	}
	if preferred, isFallback := e.coordinator.findPreferredWorker(e.request); isFallback && e.coordinator.dependencies.Router.IsResponding(preferred) {
		return routing.ErrRedirected
	}
	return nil
}
