package writer

import (
	"context"
	"maps"
	"net/http"
	"sync"

	"github.com/zorvane/zorvane/internal/ingest/writer/writerclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/tenant"
)

// duplicateCounts holds counts by tenant.
type duplicateCounts map[tenant.Ref]writerclient.DuplicateCount

// Add increases the count of owner.
func (c duplicateCounts) Add(owner tenant.Ref, count writerclient.DuplicateCount) {
	c[owner] = writerclient.DuplicateCount{Requests: c[owner].Requests + count.Requests, Events: c[owner].Events + count.Events}
}

// duplicateCounter counts suppressed copies by tenant. It is safe for concurrent use.
type duplicateCounter struct {
	views  clusterview.ViewSource
	mutex  sync.Mutex
	counts duplicateCounts
}

// newDuplicateCounter returns a counter that serves CountDuplicates on mux.
func newDuplicateCounter(mux *http.ServeMux, views clusterview.ViewSource) *duplicateCounter {
	c := &duplicateCounter{views: views, counts: duplicateCounts{}}
	writerclient.CountDuplicates.Handle(mux, c.serveCounts)
	return c
}

// Add adds counts, and forgets deleted tenants.
func (c *duplicateCounter) Add(counts duplicateCounts) {
	if len(counts) == 0 {
		return
	}
	view := c.views.GetView()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for owner, count := range counts {
		c.counts.Add(owner, count)
	}
	maps.DeleteFunc(c.counts, func(owner tenant.Ref, _ writerclient.DuplicateCount) bool { return view.IsTenantDeleted(owner) })
}

func (c *duplicateCounter) serveCounts(_ context.Context, request *writerclient.DuplicatesRequest) (*writerclient.DuplicatesResponse, error) {
	response := &writerclient.DuplicatesResponse{Counts: map[uint64]writerclient.DuplicateCount{}}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for owner, count := range c.counts {
		if request.Incarnation == 0 || request.Incarnation == owner.Incarnation {
			response.Counts[owner.Incarnation] = count
		}
	}
	return response, nil
}
