package client

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/wire"
)

func TestWindowsBoundEachTenantAndAllFragments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, payload := newConnection(nil, nil), make([]byte, wire.MaxFragmentBytes)
		sendPayload := func(tenant uint64, operation wire.Operation) error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, err := c.sendInWindow(ctx, &wire.Request{Operation: operation, Tenant: tenant, Payload: payload})
			return err
		}
		// The second pass finds every credit of the first returned, including those of the timeouts.
		for pass := range 2 {
			message := fmt.Sprint("pass ", pass)
			for tenant := range uint64(fragmentWindowBytes / len(payload)) {
				require.NoError(t, sendPayload(tenant, wire.OperationFragment), message)
			}
			require.ErrorIs(t, sendPayload(100, wire.OperationFragment), queue.ErrOverloaded, message)
			for range tenantWindowBytes / len(payload) {
				require.NoError(t, sendPayload(100, wire.OperationAppend), message)
			}
			require.ErrorIs(t, sendPayload(100, wire.OperationAppend), queue.ErrOverloaded, message)
			require.NoError(t, sendPayload(101, wire.OperationAppend), message)
			for id := range c.calls {
				c.finishCallLocked(wire.Reply{ID: id})
			}
			require.Empty(t, c.windows, message)
		}
	})
}
