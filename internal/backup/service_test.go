package backup

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSyncsShareOneFlushPerInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval = 2 * time.Second
		service := &Service{Config: Config{BackupInterval: time.Hour}, flushRequests: make(chan struct{}, 1), nextFlush: newFlushResult()}
		results := make(chan error, 3)
		// Each call is one Sync, and the calls are a tenth of interval apart.
		requireFlushAfter := func(expected time.Duration, intervals ...time.Duration) {
			start := time.Now()
			for index, syncInterval := range intervals {
				time.AfterFunc(time.Duration(index)*interval/10, func() { results <- service.syncAtInterval(t.Context(), syncInterval) })
			}
			<-service.flushRequests
			require.Equal(t, expected, time.Since(start))
			flush := service.swapNextFlush(newFlushResult())
			synctest.Wait()
			require.Empty(t, results, "a Sync returned before its flush ended")
			close(flush.done)
			for range intervals {
				require.NoError(t, <-results)
			}
		}
		requireFlushAfter(interval, interval, interval, interval)
		requireFlushAfter(interval/10, interval, 0)
		time.Sleep(interval)
		require.Empty(t, service.flushRequests)
		requireFlushAfter(0, interval)
	})
}
