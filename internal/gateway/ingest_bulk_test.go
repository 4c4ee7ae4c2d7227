package gateway

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

func TestLateUploadHoldsNoPermitAndEndsInline(t *testing.T) {
	c := newTestCluster(t)
	var backends []*objstoretest.Backend
	c.objects, backends = objstoretest.NewStore(1)
	c.startGateways(1)
	key := c.createTenant("acme", map[string]any{"ingest_path": "bulk"})
	inFlightCosts := make(chan float64, 100)
	backends[0].SetHook(func(ctx context.Context, operation objstoretest.Operation, name string) error {
		inFlightCosts <- c.gateways[0].ingestAPI.Overload.GetState().InFlightCost
		return objstoretest.Freeze(ctx, operation, name)
	})
	requestCount := 0
	for ; len(inFlightCosts) == 0; requestCount++ { // On a stalled machine, a request can end before its upload starts.
		require.Less(t, requestCount, 100)
		require.Equal(t, http.StatusOK, c.gateways[0].ingest(t, key, fmt.Appendf(nil, `{"message":%q}`, rand.Text())).status)
	}
	require.Zero(t, <-inFlightCosts)
	require.Len(t, c.listRecords(), requestCount)
}
