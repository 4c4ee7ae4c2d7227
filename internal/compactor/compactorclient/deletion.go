package compactorclient

import (
	"context"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/rpc"
)

// SearchProcedure is the procedure behind [Client.SearchFiles]. It requires cluster version 3.
var SearchProcedure = rpc.Procedure[Search, []bool]("compactor/SearchFiles")

// Search asks which of Files have a row that matches one of their deletions.
type Search struct {
	Stream packmeta.Stream
	// Weight is the tenant's share of a saturated compactor.
	Weight float64
	Files  []catalogclient.File
}

// SearchFiles returns, for each file of search, whether it needs a rewrite. So does a file that is missing or corrupt, whose rewrite
// reads every copy.
func (c *Client) SearchFiles(ctx context.Context, url string, search *Search) ([]bool, error) {
	needsRewrite, err := callWhileAlive(ctx, c, SearchProcedure, url, search)
	if err != nil {
		return nil, err
	}
	return *needsRewrite, nil
}
