package ingestapi

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/overload"
)

func TestHandshakesBeyondTheirShareFollowAQuietTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := &API{Resources: Resources{Overload: newIngestLimiter(1, 1<<30)}}
		for range handshakeWeight * CreditBytes / handshakeCostBytes {
			a.AdmitHandshake()()
		}
		release, order := a.AdmitHandshake(), make(chan string, 2)
		go func() {
			defer a.AdmitHandshake()()
			order <- "handshake"
		}()
		synctest.Wait()
		go func() {
			permit := &overload.Request{Tenant: "quiet", Cost: handshakeCostBytes}
			if a.Overload.Acquire(t.Context(), permit) == nil {
				order <- "request"
				a.Overload.Release(permit, permit.Cost)
			}
		}()
		synctest.Wait()
		release()
		require.Equal(t, []string{"request", "handshake"}, []string{<-order, <-order})
	})
}
