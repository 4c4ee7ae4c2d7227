package coordinator

import (
	"slices"
	"unsafe"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tenant/cache"
)

const (
	// queryHistoryBytes is shared by all tenants, as a cache is.
	queryHistoryBytes = 32 << 20
	// A tenant's history has historyLength queries that were quick and succeeded, and as many others. Otherwise its dashboards
	// would displace the query that someone is looking for within seconds.
	historyLength = 50
	maxQuickMS    = 1000
)

// queryHistory holds the latest finished queries of each tenant. It is safe for concurrent use.
type queryHistory struct {
	entries *cache.Cache[*api.QueryStatus, *api.QueryStatus]
}

func newQueryHistory() queryHistory {
	return queryHistory{cache.New[*api.QueryStatus, *api.QueryStatus](queryHistoryBytes)}
}

func isRoutine(status *api.QueryStatus) bool {
	return status.State == api.QuerySucceeded && status.ElapsedMS < maxQuickMS
}

// add takes ownership of status.
func (h queryHistory) add(owner *tenant.Tenant, status *api.QueryStatus) {
	peers := slices.DeleteFunc(h.entries.ListValues(owner.Ref()), func(other *api.QueryStatus) bool { return isRoutine(other) != isRoutine(status) })
	if excessCount := len(peers) + 1 - historyLength; excessCount > 0 {
		slices.SortFunc(peers, func(a, b *api.QueryStatus) int { return a.StartedAt.Compare(b.StartedAt) })
		h.entries.RemoveMatching(owner.Ref(), func(other *api.QueryStatus) bool { return slices.Contains(peers[:excessCount], other) })
	}
	size := int(unsafe.Sizeof(*status)) + len(status.ID) + len(status.SQL)
	if status.Error != nil {
		size += len(status.Error.Message)
	}
	h.entries.Put(owner.Ref(), owner.Limits.Weight, status, status, int64(size))
}

func (h queryHistory) list(owner tenant.Ref) (statuses []api.QueryStatus) {
	for _, status := range h.entries.ListValues(owner) {
		statuses = append(statuses, *status)
	}
	return statuses
}
