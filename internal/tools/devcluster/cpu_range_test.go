package devcluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodesOfARoleDivideItsCPUs(t *testing.T) {
	roles := []role{{name: "gateway"}, {name: "queue"}}
	require.NoError(t, assignCPURanges(roles, map[string]string{"queue": "4-8"}))
	require.Zero(t, roles[0].cpus.getPart(0, 2))
	require.Equal(t, []cpuRange{{4, 2}, {6, 3}, {4, 5}}, []cpuRange{roles[1].cpus.getPart(0, 2), roles[1].cpus.getPart(1, 2), roles[1].cpus.getPart(5, 6)})
	for _, text := range []string{"4", "8-4", "1-2,5", ""} {
		require.ErrorContains(t, assignCPURanges(roles, map[string]string{"queue": text}), "--cpus", text)
	}
	require.ErrorContains(t, assignCPURanges(roles, map[string]string{"gateways": "0-1"}), "gateways")
}
