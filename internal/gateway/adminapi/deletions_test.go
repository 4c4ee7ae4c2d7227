package adminapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/auth"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/tenant"
)

// failingController returns each of errs before it creates a deletion.
type failingController struct {
	Catalog
	errs []error
}

func (c *failingController) CreateDeletion(context.Context, *catalogclient.DeletionRequest) (snapshot int64, err error) {
	if len(c.errs) == 0 {
		return 7, nil
	}
	err, c.errs = c.errs[0], c.errs[1:]
	return 0, err
}

func TestDeletionFollowsTheControllerThroughARestart(t *testing.T) {
	callController := func(errs ...error) (int64, error) {
		d := &deletionCall{API: &API{Dependencies: Dependencies{Catalog: &failingController{errs: errs}}}}
		return d.callController(t.Context(), &catalogclient.DeletionRequest{})
	}
	snapshot, err := callController(apierror.New(apierror.Unavailable, rpc.CodeUnreachable, "stopped"), context.Canceled, apierror.New(apierror.Fenced, "not_controller", "replaced"))
	require.NoError(t, err)
	require.EqualValues(t, 7, snapshot)
	for _, refusal := range []error{apierror.New(apierror.Throttled, "too_many_deletions", "refused"), apierror.New(apierror.Unavailable, "object_store_unavailable", "refused")} {
		_, err = callController(refusal)
		require.ErrorIs(t, err, refusal)
	}
}

func TestSuspendedTenantReadsNoEventsThroughDeletions(t *testing.T) {
	caller := auth.Caller{Tenant: &tenant.Tenant{ID: "acme", IsSuspended: true}}
	request := httptest.NewRequest(http.MethodPost, "/v1/deletions", strings.NewReader(`{"table": "logs", "where": "true", "dry_run": true}`))
	err := new(API).createDeletion(httptest.NewRecorder(), request, caller, nil)
	require.True(t, apierror.HasCode(err, "tenant_suspended"), "%v", err)

	_, _, err = omitStoredValues(func(context.Context, auth.Caller, api.EventFilter, func(*queryclient.Request)) (int64, *queryclient.Response, error) {
		return 0, nil, apierror.New(apierror.Invalid, "invalid_sql", `cannot cast the string "alice" to INTEGER`)
	})(t.Context(), caller, api.EventFilter{}, nil)
	require.True(t, apierror.HasCode(err, "invalid_sql"), "%v", err)
	require.NotContains(t, err.Error(), "alice")
}
