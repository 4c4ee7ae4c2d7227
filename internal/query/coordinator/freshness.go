package coordinator

import (
	"context"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/query/queryclient"
)

// queryAfterIngest runs request on a snapshot that has every acknowledged event. The wait holds none of the tenant's slots.
func (c *Coordinator) queryAfterIngest(ctx context.Context, request queryclient.Request, progress *queryProgress) (*queryclient.Response, error) {
	snapshot, err := c.dependencies.Catalog.WaitForIngest(ctx, request.Tenant.Ref())
	if err != nil {
		return nil, err
	}
	request.WaitForIngest, request.MinSnapshot = false, max(request.MinSnapshot, snapshot)
	response, err := c.admitQuery(ctx, &request, progress)
	if err != nil {
		return nil, err
	}
	// The catalog that listed the files can have a weaker bound than the one that ended the wait.
	if response.Snapshot >= snapshot && !clusterview.IsRestoredBetween(snapshot, response.Snapshot) {
		response.Lag = new(time.Duration(0))
	}
	return response, nil
}
