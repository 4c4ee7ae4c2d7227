package catalogclient

import (
	"context"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/rpc"
)

// MinReplacementRows is the size of the smallest compacted file whose inputs are remembered.
const MinReplacementRows = 50_000

// replacementTimeout is short, because the answer only saves its caller a scan.
const replacementTimeout = 100 * time.Millisecond

// ReplacementsProcedure is the procedure behind [Client.ListReplacements].
var ReplacementsProcedure = rpc.Procedure[ReplacementRequest, []Replacement]("catalog/ListReplacements")

// Replacement describes a recent compaction of one table.
//
// Invariant: Inputs hold exactly the rows of Outputs. The inputs' objects may have been deleted since.
type Replacement struct {
	Inputs, Outputs []File
}

// ReplacementRequest selects the compactions of a table after a snapshot.
type ReplacementRequest struct {
	Stream        packmeta.Stream
	AfterSnapshot int64
}

// ListReplacements returns some of the compactions that request selects: one catalog's, of the last 45 to 90 seconds, that
// wrote a file of at least MinReplacementRows rows.
func (c *Client) ListReplacements(ctx context.Context, request ReplacementRequest) ([]Replacement, error) {
	catalogs := c.rankCatalogs()
	if len(catalogs) == 0 {
		return nil, errNoCatalog
	}
	ctx, cancel := context.WithTimeout(ctx, replacementTimeout)
	defer cancel()
	response, err := ReplacementsProcedure.Call(ctx, c.rpc, catalogs[0].URL, &request)
	if err != nil || response == nil {
		return nil, err
	}
	return *response, nil
}
