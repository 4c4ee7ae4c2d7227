package compactorclient

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPingTimeoutFollowsTheSlowestRecentPing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c Client
		for _, expected := range []time.Duration{4, 8, 16, 32, 64, 120, 120} {
			require.Equal(t, expected*time.Second, c.getPingTimeout("slow"))
			c.recordPing("slow", c.getPingTimeout("slow"))
			c.recordPing("slow", time.Millisecond)
		}
		require.Equal(t, minPingTimeout, c.getPingTimeout("other"))
		time.Sleep(slowPingMemory + time.Second)
		require.Equal(t, minPingTimeout, c.getPingTimeout("slow"))
	})
}
