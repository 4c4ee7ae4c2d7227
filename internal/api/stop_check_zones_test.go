package api

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCheckStopRefusesTheOnlyStoreOfASecondZone(t *testing.T) {
	for zones, isRefused := range map[string]bool{"baa": true, "aab": false, "aaa": false, "abc": false, "aabb": false} {
		status := ClusterStatus{ObjectCopies: 2, ObjectStoreZones: map[string]string{}}
		for index, zone := range zones {
			status.ObjectStores = append(status.ObjectStores, fmt.Sprint(index))
			status.ObjectStoreZones[fmt.Sprint(index)] = string(zone)
		}
		target, exists := status.GetNode("0")
		require.True(t, exists)
		require.Equal(t, isRefused, status.CheckStop(target) != nil, zones)
	}
}
