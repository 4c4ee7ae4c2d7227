package dedup

import (
	"context"
	"maps"
	"net/http"
	"sync"

	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/rpc"
	"github.com/zorvane/zorvane/internal/tenant"
)

// CountDuplicates asks a writer how many copies of requests it has suppressed since it started.
var CountDuplicates = rpc.Procedure[DuplicatesRequest, DuplicatesResponse]("writer/CountDuplicates")

// DuplicatesRequest selects the tenant with Incarnation, or all tenants if it is 0.
type DuplicatesRequest struct {
	Incarnation uint64
}

// DuplicatesResponse holds counts by incarnation.
type DuplicatesResponse struct {
	Counts map[uint64]int64
}

// DuplicateCounter counts suppressed copies by tenant. It is safe for concurrent use.
type DuplicateCounter struct {
	views  metastore.ViewSource
	mutex  sync.Mutex
	counts map[tenant.Ref]int64
}

// NewDuplicateCounter returns a counter that serves CountDuplicates on mux.
func NewDuplicateCounter(mux *http.ServeMux, views metastore.ViewSource) *DuplicateCounter {
	c := &DuplicateCounter{views: views, counts: map[tenant.Ref]int64{}}
	CountDuplicates.Handle(mux, c.serveCounts)
	return c
}

// Add counts one copy for each element of owners, and forgets deleted tenants.
func (c *DuplicateCounter) Add(owners []tenant.Ref) {
	if len(owners) == 0 {
		return
	}
	view := c.views.GetView()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, owner := range owners {
		c.counts[owner]++
	}
	maps.DeleteFunc(c.counts, func(owner tenant.Ref, _ int64) bool { return view.IsTenantDeleted(owner) })
}

func (c *DuplicateCounter) serveCounts(_ context.Context, request *DuplicatesRequest) (*DuplicatesResponse, error) {
	response := &DuplicatesResponse{Counts: map[uint64]int64{}}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for owner, count := range c.counts {
		if request.Incarnation == 0 || request.Incarnation == owner.Incarnation {
			response.Counts[owner.Incarnation] = count
		}
	}
	return response, nil
}
