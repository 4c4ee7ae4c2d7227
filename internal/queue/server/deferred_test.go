package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/queue/wire"
)

func TestDeferredAppendsKeepTheOrderAndPayloadsOfEachConnection(t *testing.T) {
	var deferred deferredAppends
	for _, connectionIDs := range [][]uint64{{1, 2, 1, 3, 1}, {3, 3}, nil} {
		expected, actual := map[uint64][]byte{}, map[uint64][]byte{}
		readBuffer := make([]byte, 1)
		for index, id := range connectionIDs {
			readBuffer[0] = byte(index)
			deferred.addRequests(id, []wire.Request{{Payload: readBuffer}})
			expected[id] = append(expected[id], byte(index))
		}
		require.Equal(t, len(connectionIDs)*(1+deferredOverheadBytes), deferred.sizeBytes)
		deferred.flush(func(id uint64, requests []wire.Request) {
			require.NotContains(t, actual, id)
			for _, request := range requests {
				actual[id] = append(actual[id], request.Payload...)
			}
		})
		require.Equal(t, expected, actual)
	}
}
