package catalogclient_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestWaitIsRepeatedUntilACatalogAnswers(t *testing.T) {
	var callCount atomic.Int64
	n := nodetest.Start(t, catalogclient.Role, "catalog-0")
	catalogclient.CommitWaitProcedure.Handle(n.Mux, func(_ context.Context, owner *tenant.Ref) (*catalogclient.Version, error) {
		switch {
		case callCount.Add(1) <= 2:
			return nil, apierror.New(apierror.Unavailable, rpc.CodeUnreachable, "the catalog is stopping")
		case owner.ID == "late":
			return nil, apierror.New(apierror.Unavailable, catalogclient.CodeIngestNotVisible, "a request is quarantined")
		}
		return &catalogclient.Version{Snapshot: 7}, nil
	})
	client := newTestClient(t, clusterview.Node{Name: "catalog-0", Role: catalogclient.Role, URL: n.URL, IsLive: true})
	snapshot, err := client.WaitForCommits(t.Context(), tenant.Ref{ID: "acme", Incarnation: 1})
	require.NoError(t, err)
	require.EqualValues(t, 7, snapshot)

	_, err = client.WaitForCommits(t.Context(), tenant.Ref{ID: "late", Incarnation: 2})
	require.ErrorContains(t, err, "quarantined")
	require.EqualValues(t, 4, callCount.Load(), "an answer is final")
}
