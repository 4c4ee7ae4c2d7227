package adminapi

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/query/routing"
)

const listQueriesTimeout = 2 * time.Second

// serveRunningQueries lists the queries of all workers, or cancels the one whose ID is in the path.
func (a *API) serveRunningQueries(w http.ResponseWriter, r *http.Request) error {
	ctx, cancel := context.WithTimeout(r.Context(), listQueriesTimeout)
	defer cancel()
	request, list := &queryclient.RunningRequest{CancelledID: r.PathValue("id")}, api.RunningQueryList{Queries: []api.RunningQuery{}}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, worker := range a.Views.GetView().ListNodes(routing.Role) {
		calls.Go(func() {
			response, err := queryclient.ListRunning.Call(ctx, a.node.RPC, worker.URL, request)
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				list.Queries = append(list.Queries, response.Queries...)
			} else if worker.IsLive {
				list.Unreachable = append(list.Unreachable, worker.Name)
			}
		})
	}
	calls.Wait()
	slices.Sort(list.Unreachable)
	slices.SortFunc(list.Queries, func(a, b api.RunningQuery) int { return cmp.Compare(b.ElapsedSeconds, a.ElapsedSeconds) })
	switch {
	case request.CancelledID == "" || len(list.Queries) > 0:
		return httpapi.WriteJSON(w, http.StatusOK, list)
	case len(list.Unreachable) > 0:
		return apierror.New(apierror.Unavailable, "worker_unavailable", "the query may run on one of %v, which did not answer", list.Unreachable)
	}
	return apierror.New(apierror.NotFound, "query_not_found", "query %.60q is not running", request.CancelledID)
}
