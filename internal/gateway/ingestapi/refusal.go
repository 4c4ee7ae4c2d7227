package ingestapi

import (
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/gateway/metering"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/platform/overload"
)

const (
	// Refusals are answered late once they take dedicatedRefusalShare of the CPU, and then get waitingRefusalShare. Those for a quota
	// get only that from the start. On a connection that a proxy shares, a late answer would also take the connection from other
	// tenants, so sharedRefusalShare covers four times the capacity (journal/refusals.md).
	dedicatedRefusalShare, waitingRefusalShare, sharedRefusalShare = 0.25, 0.04, 0.75
	// These are the CPU times of receiving and refusing a request on a saturated gateway, and of each KiB of its body.
	refusalCost, refusalCostPerKiB = 40 * time.Microsecond, 500 * time.Nanosecond
	// connectionCost is that of accepting a connection and of its memory. It dominates at the start of a flood.
	connectionCost = 150 * time.Microsecond
	// MaxRefusalAge bounds the time from the header of a request to a 429 that is answered late. The shortest default timeout of
	// an agent is the OpenTelemetry Collector's 5 s.
	MaxRefusalAge = 3 * time.Second
)

// RefusalPacers bound the work of refusing, by their cause and the kind of connection.
type RefusalPacers struct{ Quota, Dedicated, Shared *overload.Pacer }

// newRefusalPacers leaves a quarter of maxConnections to requests that are not waiting for their refusal.
func newRefusalPacers(slotCount, maxConnections int) RefusalPacers {
	newPacer := func(share, waitingShare float64, maxWaitingCount int) *overload.Pacer {
		return overload.NewPacer(overload.PacerConfig{
			Share: share * float64(slotCount), WaitingShare: waitingShare * float64(slotCount), MaxWaitingCount: maxWaitingCount,
		})
	}
	return RefusalPacers{
		Quota:     newPacer(waitingRefusalShare, waitingRefusalShare, maxConnections*3/8),
		Dedicated: newPacer(dedicatedRefusalShare, waitingRefusalShare, maxConnections/4),
		Shared:    newPacer(sharedRefusalShare, sharedRefusalShare, maxConnections/8),
	}
}

// paceRefusal reads the rest of r, and returns when its 429 may be sent. An unread HTTP/2 body would use up the flow-control
// window that the connection's other streams need.
func (a *API) paceRefusal(w http.ResponseWriter, r *http.Request, request *ingestRequest, failure *apierror.Error) {
	timeout := httpapi.DiscardTimeout
	if r.ProtoMajor > 1 {
		timeout = MaxRefusalAge
	}
	byteCount := max(httpapi.DiscardBodyWithin(w, r, timeout), int64(request.wireBytes))
	cost := refusalCost + time.Duration(byteCount>>10)*refusalCostPerKiB + request.decodeTime
	connection, pacer := httpapi.GetConnection(r), a.Refusals.Dedicated
	if connection.IsNew() {
		cost += connectionCost
	}
	if connection.RecordRefusal(request.owner.ID) {
		pacer = a.Refusals.Shared
	} else if failure.Code != metering.FairShareCode {
		pacer = a.Refusals.Quota
	}
	// With equal delays, the retries would arrive in bursts.
	maxWait := MaxRefusalAge - rand.N(MaxRefusalAge/3) - (clock.GetUptime() - request.startedAt)
	if !failpoint.IsSet("disable/refusal-delay") && pacer.WaitForTurn(request.owner.ID, cost, maxWait) {
		a.metrics.delayedRefusals.Inc()
	}
}
