package catalogclient

import (
	"context"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/storage/tokenindex"
)

// lostIndexTimeout is short, because the next query that needs the index reports it again.
const lostIndexTimeout = 2 * time.Second

// LostIndexProcedure is the procedure behind [Client.ReportLostIndex]. The controller serves it.
var LostIndexProcedure = rpc.Procedure[LostIndex, struct{}]("catalog/ReportLostIndex")

// LostIndex names an index of which a query found no intact copy: of its header, or of the page of Key.
type LostIndex struct {
	HeaderName string
	Key        tokenindex.Key
}

// ReportLostIndex asks the controller to check an index, and to build it again if it is lost.
func (c *Client) ReportLostIndex(ctx context.Context, lost LostIndex) error {
	ctx, cancel := context.WithTimeout(ctx, lostIndexTimeout)
	defer cancel()
	return clusterview.CallController(ctx, c.getView, func(ctx context.Context, url string) error {
		_, err := LostIndexProcedure.Call(ctx, c.rpc, url, &lost)
		return err
	})
}
