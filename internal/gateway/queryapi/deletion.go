package queryapi

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/auth"
	"github.com/zorvane/zorvane/internal/query/queryclient"
)

// CountDeletedEvents counts the events of a deletion, under the tenant's query limits. It calls prepare with the request before it
// sends that.
func (q *API) CountDeletedEvents(ctx context.Context, caller auth.Caller, filter api.EventFilter, prepare func(*queryclient.Request)) (count int64, _ *queryclient.Response, err error) {
	query, err := newFilterQuery(caller, "SELECT count(*) FROM", filter, "", api.ReadOptions{NoCache: true})
	if err != nil {
		return 0, nil, err
	}
	query.IsDeletionCount = true
	prepare(query.Request)
	memory := q.replyBudget.newMemory(caller.Tenant, reencodedFactor)
	defer memory.release()
	rows, response, err := q.runFilterQuery(ctx, query, 1, memory)
	if err != nil {
		return 0, nil, err
	} else if len(rows) != 1 {
		return 0, nil, fmt.Errorf("the count of a deletion has %d rows: expected 1", len(rows))
	}
	err = json.Unmarshal(rows[0][0], &count)
	return count, response, err
}
