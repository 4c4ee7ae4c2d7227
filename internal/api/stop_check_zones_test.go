package api

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCheckStopRefusesTheOnlyStoreOfASecondZone(t *testing.T) {
	for zones, isRefused := range map[string]bool{"baa": true, "aab": false, "aaa": false, "abc": false, "aabb": false} {
		status := ClusterStatus{ObjectCopies: 2, ObjectStores: make([]string, len(zones))}
		for index, zone := range zones {
			status.Nodes = append(status.Nodes, NodeStatus{Name: fmt.Sprint(index), Role: "object-store", Zone: string(zone), Ready: true})
		}
		require.Equal(t, isRefused, status.CheckStop(status.Nodes[0]) != nil, zones)
	}
}
