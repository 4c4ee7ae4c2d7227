package compactorclient

import (
	"context"

	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// StorageJobProcedure runs a step of a repair, a scrub or a listing. Compactors of cluster version 2 do not serve it.
var StorageJobProcedure = rpc.Procedure[objstore.Job, objstore.JobResult]("compactor/RunStorageJob")

// RunStorageJob runs job on the compactor at url. It fails as [Client.RunJob] does, and as [objstore.Store.ServeJob] does.
func (c *Client) RunStorageJob(ctx context.Context, url string, job *objstore.Job) (*objstore.JobResult, error) {
	return callWhileAlive(ctx, c, StorageJobProcedure, url, job)
}
