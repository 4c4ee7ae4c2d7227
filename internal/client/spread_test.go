package client

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLoadOfAnUnresponsiveGatewayIsSpreadEvenly(t *testing.T) {
	urls := []string{"a", "b", "c"}
	monitor := NewMonitor(urls, http.DefaultClient)
	monitor.gateways["a"].isUnresponsive, monitor.gateways["a"].cancelCheck = true, func() {}
	callCounts := make([]int, len(urls))
	for index := range 30_000 {
		callCounts[monitor.ChooseFirstIndex(urls, index%len(urls), IngestRoute)]++
	}
	require.InDeltaSlice(t, []int{0, 15_000, 15_000}, callCounts, 1000)
}
