// Package compaction queues the planner's jobs fairly among tenants, runs them on compactors and commits their results. It
// serves regular and forced compaction, the copies that retention requests, and the rounds that free a full object store.
package compaction

import (
	"context"
	"iter"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zorvane/zorvane/internal/compactor/compactorclient"
	"github.com/zorvane/zorvane/internal/controller/clustertime"
	"github.com/zorvane/zorvane/internal/controller/health"
	"github.com/zorvane/zorvane/internal/controller/swap"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

// Entries is the catalog's index.
type Entries interface {
	swap.Entries
	Entries(first, last packmeta.Tier) iter.Seq[packmeta.Entry]
}

// Compactors runs jobs. [compactorclient.Client] implements it.
type Compactors interface {
	RunJob(ctx context.Context, url string, job *compactorclient.Job) (*compactorclient.Result, error)
}

// Metrics are those that a [Dispatcher] updates.
type Metrics struct {
	// Jobs has the job's result as its label.
	Jobs                      *prometheus.CounterVec
	QueuedJobs, SkippedInputs prometheus.Gauge
}

// Dependencies are the components that a [Dispatcher] uses.
type Dependencies struct {
	Entries    Entries
	Views      clusterview.ViewSource
	Compactors Compactors
	Swapper    *swap.Swapper
	GetTime    func() clustertime.Reading
	Health     *health.Registry
	Metrics    Metrics
	Logger     *slog.Logger
}
