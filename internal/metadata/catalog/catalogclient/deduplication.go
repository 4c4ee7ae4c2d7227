package catalogclient

import (
	"context"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/platform/rpc"
)

// The procedures behind [Client.ListLookupFiles], [Client.ListQuarantined] and [Client.ListCoveredRecords].
var (
	LookupFilesProcedure    = rpc.Procedure[LookupRequest, []File]("catalog/ListLookupFiles")
	QuarantinedProcedure    = rpc.Procedure[[]uint32, []packmeta.QuarantinedRecord]("catalog/ListQuarantined")
	CoveredRecordsProcedure = rpc.Procedure[struct{}, []packmeta.QuarantinedRecord]("catalog/ListCoveredRecords")
)

// LookupRequest selects the files in which a writer looks for earlier copies of requests and events.
type LookupRequest struct {
	Stream packmeta.Stream
	// MinTime and MaxTime are inclusive.
	MinTime, MaxTime int64
	// MaxRevision excludes the files whose rows were all committed after it.
	MaxRevision int64
	// IncludesSoftDeleted adds the files that a lowered retention hides. A catalog of an earlier release ignores it.
	IncludesSoftDeleted bool `cbor:",omitempty"`
}

// ListLookupFiles returns the files that request selects at a linearizable snapshot, including those that hold only request IDs.
func (c *Client) ListLookupFiles(ctx context.Context, request LookupRequest) ([]File, error) {
	return callAnyCatalog(ctx, c, LookupFilesProcedure, &request)
}

// ListQuarantined returns the quarantined records of partitions at a linearizable snapshot, without those whose claim is deferred.
func (c *Client) ListQuarantined(ctx context.Context, partitions []uint32) ([]packmeta.QuarantinedRecord, error) {
	return callAnyCatalog(ctx, c, QuarantinedProcedure, &partitions)
}

// ListCoveredRecords returns the quarantined records that a deletion covers at a linearizable snapshot, without those whose claim is deferred.
func (c *Client) ListCoveredRecords(ctx context.Context) ([]packmeta.QuarantinedRecord, error) {
	return callAnyCatalog(ctx, c, CoveredRecordsProcedure, &struct{}{})
}

// callAnyCatalog returns the first answer. It calls the next catalog when one fails or is slow.
func callAnyCatalog[Request, Element any](ctx context.Context, c *Client, procedure rpc.Procedure[Request, []Element], request *Request) ([]Element, error) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	catalogs := c.rankCatalogs()
	if len(catalogs) == 0 {
		return nil, errNoCatalog
	}
	response, index, failures := retry.CallHedged(ctx, catalogs, hedgeDelay, func(ctx context.Context, target clusterview.Node) (*[]Element, error) {
		return procedure.Call(ctx, c.rpc, target.URL, request)
	})
	if index < 0 {
		return nil, failures[len(failures)-1]
	}
	c.preferred.Store(catalogs[index].Name)
	return *response, nil
}
