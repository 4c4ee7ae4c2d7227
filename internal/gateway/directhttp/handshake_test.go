package directhttp

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNewestHandshakeGoesFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, granted := &handshakeLimiter{freeCount: 1}, make(chan int, 3)
		require.True(t, limiter.acquireSlot(time.Now()))
		for index, timeout := range []time.Duration{time.Minute, time.Minute, time.Second} {
			go func() {
				if limiter.acquireSlot(time.Now().Add(timeout)) {
					granted <- index
					limiter.releaseSlot()
				}
			}()
			synctest.Wait()
		}
		time.Sleep(2 * time.Second)
		limiter.releaseSlot()
		synctest.Wait()
		require.Equal(t, []int{1, 0}, []int{<-granted, <-granted})
		require.Empty(t, granted)
		require.Equal(t, 1, limiter.freeCount)
	})
}
