package catalogclient

import (
	"context"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/rpc"
)

// The procedures behind [Client.ListLookupFiles] and [Client.ListQuarantined].
var (
	LookupFilesProcedure = rpc.Procedure[LookupRequest, []File]("catalog/ListLookupFiles")
	QuarantinedProcedure = rpc.Procedure[[]uint32, []packmeta.QuarantinedRecord]("catalog/ListQuarantined")
)

// LookupRequest selects the files in which a writer looks for earlier copies of requests and events.
type LookupRequest struct {
	Stream packmeta.Stream
	// MinTime and MaxTime are inclusive.
	MinTime, MaxTime int64
	// MaxRevision excludes the files whose rows were all committed after it.
	MaxRevision int64
}

// ListLookupFiles returns the files that request selects at a linearizable snapshot, including those that hold only request IDs.
func (c *Client) ListLookupFiles(ctx context.Context, request LookupRequest) ([]File, error) {
	return callAnyCatalog(ctx, c, LookupFilesProcedure, &request)
}

// ListQuarantined returns the quarantined records of partitions at a linearizable snapshot, without those whose claim is deferred.
func (c *Client) ListQuarantined(ctx context.Context, partitions []uint32) ([]packmeta.QuarantinedRecord, error) {
	return callAnyCatalog(ctx, c, QuarantinedProcedure, &partitions)
}

// callAnyCatalog returns the first answer. It calls the next catalog when one fails or is slow.
func callAnyCatalog[Request, Element any](ctx context.Context, c *Client, procedure rpc.Procedure[Request, []Element], request *Request) ([]Element, error) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	type outcome struct {
		catalog  string
		response *[]Element
		err      error
	}
	catalogs := c.rankCatalogs()
	outcomes, err := make(chan outcome, len(catalogs)), error(errNoCatalog)
	for remaining, failureCount := catalogs, 0; failureCount < len(catalogs); {
		if len(remaining) > 0 {
			target := remaining[0]
			remaining = remaining[1:]
			go func() {
				response, err := procedure.Call(ctx, c.rpc, target.URL, request)
				outcomes <- outcome{target.Name, response, err}
			}()
		}
		select {
		case <-time.After(hedgeDelay):
		case result := <-outcomes:
			if err = result.err; err == nil {
				c.preferred.Store(result.catalog)
				return *result.response, nil
			}
			failureCount++
		}
	}
	return nil, err
}
