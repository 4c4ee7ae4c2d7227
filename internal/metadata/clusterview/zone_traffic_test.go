package clusterview_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
	"github.com/zorvane/zorvane/internal/platform/rpc"
)

type fixedNodes []clusterview.Node

func (n fixedNodes) GetView() *clusterview.View {
	return clusterview.NewView(clusterview.ViewContents{Nodes: n})
}

func TestZoneTrafficCountsBothDirectionsToOtherZonesOnly(t *testing.T) {
	const echo = rpc.Procedure[[]byte, []byte]("test/Echo")
	caller := nodetest.Start(t, "test", "caller")
	caller.Zone = "a"
	var peers fixedNodes
	for _, zone := range []string{"a", "b"} {
		peer := nodetest.Start(t, "test", zone)
		echo.Handle(peer.Mux, func(_ context.Context, body *[]byte) (*[]byte, error) { return body, nil })
		_, err := echo.Call(t.Context(), caller.RPC, peer.URL, new(make([]byte, 100_000)))
		require.NoError(t, err)
		peers = append(peers, clusterview.Node{Name: peer.Name, Zone: zone, URL: peer.URL})
	}
	clusterview.RegisterZoneTraffic(caller, peers)
	requireTotal := func(t require.TestingT) {
		families, err := caller.Metrics.Gather()
		require.NoError(t, err)
		counters := map[string]float64{}
		for _, family := range families {
			counters[family.GetName()] = family.GetMetric()[0].GetCounter().GetValue()
		}
		require.InDelta(t, 200_500, counters["zorvane_cross_zone_bytes_total"], 500)
	}
	// A write is counted when it returns, which can be after its reply has arrived.
	require.EventuallyWithT(t, func(t *assert.CollectT) { requireTotal(t) }, time.Minute, time.Millisecond)
	requireTotal(t)
}
