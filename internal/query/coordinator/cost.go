package coordinator

import (
	"context"
	"errors"
	"net/http"

	"github.com/zorvane/zorvane/internal/metadata/usage"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryclient"
)

// setBilledTable selects the first table that compiled reads, or "" if it reads none.
func (p *queryProgress) setBilledTable(compiled *plan.Plan) {
	table := compiled.Table
	for _, stage := range compiled.Stages {
		if table == "" {
			table = stage.Table
		}
	}
	p.update(func() { p.billedTable = &table })
}

// recordCost adds a query that has ended to its tenant's usage, unless it was refused before it ran, the cluster has failed it, it
// repeats another attempt, or it is a probe or a readiness check.
func (c *Coordinator) recordCost(query *runningQuery, response *queryclient.Response, err error) {
	if query.request.IsRepeat {
		c.metrics.repeats.Inc()
		return
	}
	if err != nil && !errors.Is(err, context.Canceled) && apierror.From(err).Class.HTTPStatus() >= http.StatusTooManyRequests {
		return
	}
	var table *string
	cost, progress := usage.Counts{Queries: 1}, query.progress
	progress.update(func() {
		table, cost.ReadBytes, cost.CPUMicroseconds = progress.billedTable, progress.counts.BytesRead, progress.cpuTime.Microseconds()
	})
	if err == nil && !query.request.IsTail { // Tails share their responses.
		cost.ReadBytes = response.Stats.Scan.BytesRead
	}
	if table != nil && !query.request.IsProbe && query.request.Tenant.ID != queryclient.ReadinessTenantID {
		c.costs.AddCost(usage.Key{Tenant: query.request.Tenant.Ref(), Table: *table}, cost)
	}
}
