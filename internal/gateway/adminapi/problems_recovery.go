package adminapi

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
)

func listRecoveryProblems(view *clusterview.View) (problems []api.Problem) {
	switch {
	case view.Restore.Revision != 0:
		problems = append(problems, api.NewProblem("restore_unfinished", api.SeverityError,
			"the metastore was restored: queries fail and the queue is not trimmed until metastore-admin finish-restore"))
	case view.HasLostCommits:
		problems = append(problems, api.NewProblem("restore_lost_events", api.SeverityError,
			"a restore has lost commits, whose events are only in the packs that zorvane verify lists as leaked: copy those, and run metastore-admin resume-gc"))
	case view.IsExpirySuspended:
		problems = append(problems, api.NewProblem("gc_suspended", api.SeverityWarning,
			"no event expires and no object is deleted until metastore-admin resume-gc: first check the retentions, which a restore may have reverted"))
	case view.IsGarbageCollectionSuspended:
		problems = append(problems, api.NewProblem("gc_suspended", api.SeverityWarning, "no object is deleted until metastore-admin resume-gc"))
	}
	if partitions, lastTime := listUnacknowledgedLosses(view, false); len(partitions) > 0 {
		problems = append(problems, api.NewProblem("queue_records_lost", api.SeverityError,
			"partitions %v had lost records at %s: send the requests again that were acknowledged before then and are not visible, and run metastore-admin acknowledge-losses",
			partitions, lastTime))
	}
	if partitions, lastTime := listUnacknowledgedLosses(view, true); len(partitions) > 0 {
		problems = append(problems, api.NewProblem("queue_claims_lost", api.SeverityError,
			"partitions %v had lost claims at %s: a retry of a request that was visible before then can be stored twice; metastore-admin acknowledge-losses clears this error",
			partitions, lastTime))
	}
	return problems
}

// listUnacknowledgedLosses returns the claims or data partitions that have an unacknowledged loss, and the time of the last one.
func listUnacknowledgedLosses(view *clusterview.View, isClaims bool) (partitions []uint32, lastTime string) {
	for _, loss := range view.Losses {
		if loss.IsClaims == isClaims && !loss.IsAcknowledged {
			partitions, lastTime = append(partitions, loss.Partition), loss.Time.UTC().Format(time.RFC3339)
		}
	}
	slices.Sort(partitions)
	return slices.Compact(partitions), lastTime
}

func registerLossGauge(registerer prometheus.Registerer, getView func() *clusterview.View) {
	options := prometheus.GaugeOpts{Name: "zorvane_gateway_unacknowledged_losses", Help: "Partitions with a loss of records or claims that no operator has acknowledged."}
	promauto.With(registerer).NewGaugeFunc(options, func() float64 {
		view := getView()
		dataPartitions, _ := listUnacknowledgedLosses(view, false)
		claimsPartitions, _ := listUnacknowledgedLosses(view, true)
		return float64(len(dataPartitions) + len(claimsPartitions))
	})
}
