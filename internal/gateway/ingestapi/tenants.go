package ingestapi

import (
	"sync"
	"sync/atomic"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/metering"
	"github.com/zorvane/zorvane/internal/ingest/claimshare"
	"github.com/zorvane/zorvane/internal/ingest/placement"
	"github.com/zorvane/zorvane/internal/ingest/quota"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/fairqueue"
	"github.com/zorvane/zorvane/internal/tenant"
)

// tenantState is the ingest state of one incarnation of a tenant on one gateway.
type tenantState struct {
	*metering.Meter
	ref      tenant.Ref
	account  *quota.Account
	claims   claimshare.Account
	settings atomic.Pointer[tenantSettings]
	// memoryBytes is the tenant's part of Resources.Memory.
	memoryBytes atomic.Int64

	mutex    sync.Mutex // Guards the fields below.
	excess   excessCounter
	bulkRate tenantBulkRates
	router   *placement.Router
}

func (a *API) newTenantState(owner *tenant.Tenant) *tenantState {
	ref := owner.Ref()
	state := &tenantState{Meter: a.Meters.GetOrCreate(owner), ref: ref, account: a.Quotas.NewAccount(ref), router: placement.NewRouter(a.placementConfig, ref)}
	state.SetIngestLoadSource(func() api.Usage {
		localRate := state.account.GetReportedRate()
		waitingCount, fairShare := a.Overload.GetBacklog(ref.ID)
		return api.Usage{
			EventsPerSecond: localRate[quota.Events], BytesPerSecond: localRate[quota.Bytes],
			WaitingRequests: int64(waitingCount), FairShareBytesPerSecond: fairShare,
		}
	})
	return state
}

// tenantSettings holds what is derived from one version of a tenant's limits, so that requests need not allocate it.
type tenantSettings struct {
	owner                                                           *tenant.Tenant
	largeDecodeJob, oversizedDecodeJob                              *fairqueue.Job
	eventRateError, byteRateError, eventIDRateError, fairShareError *apierror.Error
}

func (a *API) getTenantSettings(state *tenantState, owner *tenant.Tenant) *tenantSettings {
	if settings := state.settings.Load(); settings != nil && settings.owner == owner {
		return settings
	}
	const quotaFormat = "tenant %q exceeds its limit %s of %d"
	limits := &owner.Limits
	settings := &tenantSettings{
		owner:              owner,
		largeDecodeJob:     a.LargeDecodeSlots.NewJob(owner.ID, limits.Weight),
		oversizedDecodeJob: a.OversizedDecodeSlot.NewJob(owner.ID, limits.Weight),
		fairShareError:     apierror.New(apierror.Throttled, metering.FairShareCode, "tenant %q sends more than its fair share of this saturated gateway", owner.ID),
		eventRateError:     apierror.New(apierror.Throttled, "event_rate_exceeded", quotaFormat, owner.ID, "ingest_events_per_second", limits.IngestEventsPerSecond),
		byteRateError:      apierror.New(apierror.Throttled, "byte_rate_exceeded", quotaFormat, owner.ID, "ingest_bytes_per_second", limits.IngestBytesPerSecond),
		eventIDRateError:   apierror.New(apierror.Throttled, "event_id_rate_exceeded", quotaFormat, owner.ID, "ingest_event_ids_per_second", limits.IngestEventIDsPerSecond),
	}
	state.settings.Store(settings)
	return settings
}

func (t *tenantSettings) newQuotaError(refusal quota.Refusal) error {
	failure := *[...]*apierror.Error{quota.Events: t.eventRateError, quota.Bytes: t.byteRateError, quota.EventIDs: t.eventIDRateError}[refusal.Resource]
	failure.RetryAfter = refusal.Wait
	return &failure
}

// CountTenants returns the number of tenants with ingest state.
func (a *API) CountTenants() int { return len(a.tenants.List()) }
