package clusterview

import (
	"net/url"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zorvane/zorvane/internal/platform/node"
)

// RegisterZoneTraffic adds the metric of the traffic between n and the nodes that views has in other zones.
func RegisterZoneTraffic(n *node.Node, views ViewSource) {
	var byteCount atomic.Int64
	n.Metrics.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "zorvane_cross_zone_bytes_total",
		Help: "Bytes in both directions on the connections that this node opened to nodes in other zones, except those of S3 and etcd.",
	}, func() float64 {
		for _, peer := range views.GetView().Nodes {
			if address, err := url.Parse(peer.URL); err == nil {
				if count := n.RPC.TakeTraffic(address.Host); peer.Zone != n.Zone {
					byteCount.Add(count)
				}
			}
		}
		return float64(byteCount.Load())
	}))
}
