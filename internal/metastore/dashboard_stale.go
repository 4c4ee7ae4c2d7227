package metastore

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"github.com/zorvane/zorvane/internal/tenant"
)

// ListDashboardsStale reads owner's dashboards from any member that answers. It needs no quorum, and may miss recent changes.
func (c *Client) ListDashboardsStale(ctx context.Context, owner tenant.Ref) ([]Dashboard, error) {
	response, err := call(ctx, c, func(ctx context.Context, e *endpoint) (*clientv3.GetResponse, error) {
		ctx = metadata.NewOutgoingContext(ctx, metadata.MD{}) // Removes the requirement that the member has a leader.
		return e.kv.Get(ctx, formatDashboardPrefix(owner), clientv3.WithPrefix(), clientv3.WithSerializable())
	})
	if err != nil {
		return nil, err
	}
	dashboards := make([]Dashboard, len(response.Kvs))
	for index, stored := range response.Kvs {
		if dashboards[index], err = decodeDashboard(stored); err != nil {
			return nil, err
		}
	}
	return dashboards, nil
}
