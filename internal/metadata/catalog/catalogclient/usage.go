package catalogclient

import (
	"context"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/usage"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/rpc"
)

// usagePageTimeout is how long one catalog may take for a page of usage before the next is asked.
const usagePageTimeout = 15 * time.Second

// CodeUsageNotCounted is the code of a listing of usage that an overdue update could change.
const CodeUsageNotCounted = "usage_not_counted"

// UsageProcedure is the procedure behind [Client.ReadUsage]. Every catalog serves it.
var UsageProcedure = rpc.Procedure[usage.Selection, usage.Page]("catalog/ReadUsage")

// UpdateUsageProcedure is the procedure behind [Client.UpdateUsage]. The controller serves it.
var UpdateUsageProcedure = rpc.Procedure[struct{}, struct{}]("catalog/UpdateUsage")

// ReadUsage returns the first page of selection, at a linearizable snapshot.
func (c *Client) ReadUsage(ctx context.Context, selection usage.Selection) (*usage.Page, error) {
	page, err := c.readStoredUsage(ctx, selection)
	if apierror.HasCode(err, CodeUsageNotCounted) && c.UpdateUsage(ctx) == nil {
		return c.readStoredUsage(ctx, selection)
	}
	return page, err
}

func (c *Client) readStoredUsage(ctx context.Context, selection usage.Selection) (page *usage.Page, err error) {
	err = errNoCatalog
	for index, target := range c.rankCatalogs() {
		if index > 0 && !target.IsLive {
			break
		}
		callContext, cancel := context.WithTimeout(ctx, usagePageTimeout)
		page, err = UsageProcedure.Call(callContext, c.rpc, target.URL, &selection)
		if cancel(); err == nil {
			break
		}
	}
	return page, err
}

// UpdateUsage returns once the controller has stored the usage so far.
func (c *Client) UpdateUsage(ctx context.Context) error {
	return clusterview.CallController(ctx, c.getView, func(ctx context.Context, url string) error {
		_, err := UpdateUsageProcedure.Call(ctx, c.rpc, url, &struct{}{})
		return err
	})
}
