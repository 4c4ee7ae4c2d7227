package catalogclient

import (
	"context"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/tenant"
)

// ResolveWithheld is the procedure behind [Client.ResolveWithheld]. The controller serves it.
var ResolveWithheld = rpc.Procedure[WithheldDecision, int]("catalog/ResolveWithheld")

// WithheldDecision is an operator's decision on the records that are withheld because their API key was revoked.
type WithheldDecision struct {
	Key tenant.KeyRef
	// IsReleased makes the records visible. Otherwise they are deleted.
	IsReleased bool
}

// ResolveWithheld applies decision to the withheld records of all commits before the call, and returns their number.
func (c *Client) ResolveWithheld(ctx context.Context, decision WithheldDecision) (recordCount int, err error) {
	err = clusterview.CallController(ctx, c.getView, func(ctx context.Context, url string) error {
		count, err := ResolveWithheld.Call(ctx, c.rpc, url, &decision)
		if err == nil {
			recordCount = *count
		}
		return err
	})
	return recordCount, err
}
