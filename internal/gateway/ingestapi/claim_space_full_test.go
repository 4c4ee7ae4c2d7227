package ingestapi

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/quota"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/platform/node"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/tenant"
)

func (f *claimFixture) GetView() *metastore.View { return &f.view }

func TestFullClaimsWALsRefuseContentKeysOnlyUntilTheyHaveSpace(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newClaimFixture(fullClaimPercent)
		a := &API{Dependencies: Dependencies{Queue: f, Views: f}, node: &node.Node{}, claimSpace: newClaimSpace()}
		a.claimSpace.refreshAt.Store(int64(clock.GetUptime())) // The uptime is negative in a synctest bubble.
		submitRequest := func() error {
			request := &ingestRequest{
				state: &tenantState{account: quota.NewLimiter("gateway", nil, http.NewServeMux(), 1).NewAccount(tenant.Ref{})}, tenantSettings: &tenantSettings{owner: &tenant.Tenant{Limits: tenant.DefaultLimits()}},
			}
			result := &protocol.Result{Batch: batch.FromEvents([]batch.Event{{Time: 1}, {Time: 2}, {Time: 3}}), ContentKeys: protocol.ContentKeysAll}
			_, request.eventKeyCount = a.selectEventKeys(request, result, 0)
			require.Equal(t, 3, request.eventKeyCount)
			return a.checkClaimSpace(request)
		}
		f.measurePercent(t, a.claimSpace)
		var refusal *apierror.Error
		require.ErrorAs(t, submitRequest(), &refusal)
		require.Equal(t, "queue_full", refusal.Code)

		synctest.Wait()
		f.storedPercent = 1
		ctx, cancel := context.WithTimeout(t.Context(), 3*claimSpaceInterval)
		defer cancel()
		a.watchClaimSpace(ctx)
		synctest.Wait()
		require.NoError(t, submitRequest(), "the first request after the recovery")
	})
}
