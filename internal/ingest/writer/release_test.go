package writer

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/tenant"
)

// commitWithheld commits requests as withheld records. Their queue offsets are their indexes, in partition 0.
func (c *cluster) commitWithheld(requests ...request) *packmeta.Pack {
	return c.Commit(c.newQuarantinedFiles(c.stream, packmeta.FormatWithheldReason("key"), requests...)...)
}

func (c *cluster) resolveWithheld(isReleased bool) (recordCount int, err error) {
	return c.Catalog.ResolveWithheld(c.t.Context(), catalogclient.WithheldDecision{Key: tenant.KeyRef{TenantID: c.stream.Tenant.ID, KeyID: "key"}, IsReleased: isReleased})
}

func (c *cluster) requireDiscardCount(expected int) {
	c.t.Helper()
	recordCount, err := c.resolveWithheld(false)
	require.NoError(c.t, err)
	require.Equal(c.t, expected, recordCount)
}

// enableWinnerLookups lets the controller read the writers' claims. Each lookup fails while isUnavailable is set.
func enableWinnerLookups(isUnavailable *atomic.Bool) func(*cluster) {
	return func(c *cluster) {
		c.FindWinner = func(claim dedupclient.Claim) (dedupclient.Location, error) {
			if isUnavailable.Load() {
				return dedupclient.Location{}, errors.New("injected lookup failure")
			}
			if winner, exists := c.claimer.winners.Load(claim.RequestID); exists {
				return winner.(dedupclient.Location), nil
			}
			return claim.Location, nil
		}
	}
}

// claimFirstWithheld logs the claim that a failed release by an earlier version leaves for r, the first request of commitWithheld.
func (c *cluster) claimFirstWithheld(r request) {
	_, err := c.claimer.Claim(c.t.Context(), []dedupclient.Claim{{RequestID: batch.GetRequestID(c.encodeRequest(c.stream, r))}})
	require.NoError(c.t, err)
}

func TestResendAfterAFailedReleaseSurvivesADiscard(t *testing.T) {
	t.Parallel()
	for name, eventIDField := range map[string]string{"request ID": "", "event ID": "id", "content key": batch.ContentKeyField} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, original := startCluster(t), request{ids: []int64{1, 2, 3, 4}, eventTime: time.Now(), eventIDField: eventIDField}
			resend := original
			if eventIDField != "" {
				resend.key = "another request"
			}
			c.commitWithheld(original)
			c.stopCompactor()
			stopCompactor := c.StartFailingCompactor()
			_, err := c.resolveWithheld(true)
			require.Error(t, err)
			c.commitRequests(sharedPartition, resend)
			c.requireDiscardCount(0)
			stopCompactor()
			c.StartCompactor()
			c.requireIDs(0, original.ids...)
		})
	}
}

func TestReleasedRecordClaimsNothingUntilTheChangeLogHasItsRelease(t *testing.T) {
	t.Parallel()
	var isLogAvailable atomic.Bool
	c := startCluster(t, func(c *cluster) {
		c.SyncChangeLog = func(context.Context) error {
			if !isLogAvailable.Load() {
				return errors.New("injected log failure")
			}
			return nil
		}
	})
	c.commitWithheld(request{ids: []int64{1}, eventTime: time.Now()})
	_, err := c.resolveWithheld(true)
	require.ErrorContains(t, err, "injected log failure")
	client := nodetest.Start(t, "gateway", "gateway-1").RPC
	c.WaitUntil("a background replay has failed", func() bool {
		health, err := catalogclient.ReadHealth(t.Context(), client, c.dependencies.Views.GetView)
		return err == nil && slices.ContainsFunc(health.Problems, func(problem api.Problem) bool {
			return strings.Contains(problem.Message, "back up the release")
		})
	})
	for requestID := range c.claimer.winners.Range {
		require.Fail(t, "a request has a claim", "%x", requestID)
	}
	require.Empty(t, c.ReadIDs(c.stream))
	isLogAvailable.Store(true)
	c.requireIDs(0, 1)
}

func TestReleasedRecordIsComparedWithACopyWhoseClaimHasExpired(t *testing.T) {
	t.Parallel()
	c, original := startCluster(t), request{ids: []int64{1, 2}, eventTime: time.Now(), eventIDField: "id"}
	c.commitRequests(sharedPartition, original)
	c.claimer.winners.Clear()
	c.releaseWithheld(original, request{ids: []int64{3}, eventTime: time.Now()})
	c.requireIDs(0, 1, 2, 3)
}

func TestWithheldWinnerIsStoredWithoutAnOperator(t *testing.T) {
	t.Parallel()
	c := startCluster(t, enableWinnerLookups(new(atomic.Bool)))
	winner, other := request{ids: []int64{1}, eventTime: time.Now()}, request{ids: []int64{2}, eventTime: time.Now()}
	c.claimFirstWithheld(winner)
	c.commitWithheld(winner, other)
	c.WaitUntil("the winner is visible", func() bool { return len(c.ReadIDs(c.stream)) > 0 })
	c.requireDiscardCount(1)
	c.requireIDs(0, 1)
}

func TestDiscardKeepsAWithheldWinner(t *testing.T) {
	t.Parallel()
	var isUnavailable atomic.Bool
	isUnavailable.Store(true)
	c := startCluster(t, enableWinnerLookups(&isUnavailable))
	winner, other := request{ids: []int64{1}, eventTime: time.Now()}, request{ids: []int64{2}, eventTime: time.Now()}
	c.claimFirstWithheld(winner)
	c.commitWithheld(winner, other)
	c.commitRequests(sharedPartition, winner)
	require.Empty(t, c.ReadIDs(c.stream))
	_, err := c.resolveWithheld(false)
	require.ErrorContains(t, err, "injected lookup failure")

	isUnavailable.Store(false)
	c.requireDiscardCount(1)
	c.requireIDs(0, 1)
}

func TestDamagedWithheldRecordBlocksNoReleaseAndCanBeDiscarded(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	requests, ids := newSingleEventRequests(5, time.Now())
	pack := c.commitWithheld(requests...)
	for _, location := range pack.Locations {
		c.GetBackend(location).FlipBit(pack.Object, pack.Quarantined[0].Offset)
	}
	_, err := c.resolveWithheld(true)
	require.ErrorContains(t, err, "1 withheld requests have no intact copy")
	c.requireDiscardCount(1)
	c.requireIDs(0, ids[1:]...)
}
