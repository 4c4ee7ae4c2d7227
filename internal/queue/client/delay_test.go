package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/queue/wire"
)

func TestAppendDelayFollowsTheOldestAppendAndThenDecays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newConnection(nil, nil)
		sendRequest := func(operation wire.Operation) uint64 {
			request := wire.Request{Operation: operation}
			_, err := c.sendRequest(&request, windowCredit{})
			require.NoError(t, err)
			return request.ID
		}
		sendRequest(wire.OperationFlush) // Other calls may wait by design.
		time.Sleep(time.Second)
		require.Zero(t, c.estimateAppendDelay())

		oldestID := sendRequest(wire.OperationAppend)
		time.Sleep(200 * time.Millisecond)
		c.finishCallLocked(wire.Reply{ID: sendRequest(wire.OperationAppend), Code: wire.CodeOverloaded})
		require.Equal(t, 200*time.Millisecond, c.estimateAppendDelay(), "a later reply must not hide the oldest append")

		c.finishCallLocked(wire.Reply{ID: oldestID})
		time.Sleep(time.Second)
		require.Equal(t, 100*time.Millisecond, c.estimateAppendDelay())

		pausedID := sendRequest(wire.OperationAppend)
		time.Sleep(time.Minute)
		c.finishCallLocked(wire.Reply{ID: pausedID})
		time.Sleep(delayMemoryFactor * maxRememberedDelay)
		require.Zero(t, c.estimateAppendDelay())
	})
}
