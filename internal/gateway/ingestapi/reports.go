package ingestapi

import (
	"context"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/platform/retry"
)

const lossReportInterval = time.Second

// reportLosses records in the metastore the partitions that have lost records which this gateway acknowledged, until ctx ends.
func (a *API) reportLosses(ctx context.Context) {
	retry.RepeatUntilDone(ctx, lossReportInterval, func() {
		a.appender.ReportLosses(func(partition uint32) error {
			return a.Partitions.RecordLoss(ctx, clusterview.Loss{Partition: partition, Time: clock.Now()})
		})
	})
}

func (a *API) serveOldestRequestAge(context.Context, *struct{}) (*time.Duration, error) {
	return new(a.inflightRequests.GetOldestAge(clock.GetUptime())), nil
}
