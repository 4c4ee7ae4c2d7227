package partitions

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/ingest/inflight"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
)

const gatewayTimeout = 5 * time.Second

// readOldestRequestAge returns an upper bound on the age of the ingest requests that live gateways hold.
func (c *controller) readOldestRequestAge(ctx context.Context, view *clusterview.View) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, gatewayTimeout)
	defer cancel()
	gateways := slices.DeleteFunc(view.ListNodes(gatewayRole), func(n clusterview.Node) bool { return !n.IsLive })
	ages := make([]time.Duration, len(gateways))
	var group sync.WaitGroup
	for index, gateway := range gateways {
		group.Go(func() {
			ages[index] = inflight.MaxAge
			if age, err := inflight.GetOldestAge.Call(ctx, c.RPC, gateway.URL, &struct{}{}); err == nil {
				ages[index] = *age
			}
		})
	}
	group.Wait()
	return slices.Max(append(ages, 0))
}
