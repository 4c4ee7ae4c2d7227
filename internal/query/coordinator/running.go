package coordinator

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/queryclient"
)

var errCancelled = apierror.New(apierror.Invalid, "query_cancelled", "an operator cancelled the query")

// runningQueries maps the ID of each query in progress to its *runningQuery.
type runningQueries struct {
	workerName string
	queries    sync.Map
}

type runningQuery struct {
	request   *queryclient.Request
	startedAt time.Time
	cancel    context.CancelCauseFunc
}

// runQuery calls c.Query, which an operator can list and cancel meanwhile.
func (r *runningQueries) runQuery(ctx context.Context, c *Coordinator, request *queryclient.Request) (*queryclient.Response, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	id := rand.Text()
	r.queries.Store(id, &runningQuery{request, time.Now(), cancel})
	defer r.queries.Delete(id)
	response, err := c.Query(ctx, request)
	if err != nil && errors.Is(context.Cause(ctx), errCancelled) {
		return nil, errCancelled
	}
	return response, err
}

func (r *runningQueries) listQueries(_ context.Context, request *queryclient.RunningRequest) (*api.RunningQueryList, error) {
	var list api.RunningQueryList
	for id, entry := range r.queries.Range {
		query := entry.(*runningQuery)
		if request.CancelledID == id {
			query.cancel(errCancelled)
		} else if request.CancelledID != "" {
			continue
		}
		list.Queries = append(list.Queries, api.RunningQuery{
			ID: id.(string), Tenant: query.request.Tenant.ID, Worker: r.workerName, SQL: fmt.Sprintf("%.2000s", query.request.Query.SQL),
			ElapsedSeconds: time.Since(query.startedAt).Round(time.Millisecond).Seconds(),
		})
	}
	return &list, nil
}
