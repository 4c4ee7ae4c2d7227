package queryapi

import (
	"context"
	"time"

	"github.com/zorvane/zorvane/internal/gateway/auth"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/gateway/postgres"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/tenant"
)

type postgresBackend struct {
	*API
	authenticator *auth.Authenticator
	route         httpapi.RouteMetrics
}

// NewPostgresBackend returns a backend with the checks and limits of POST /v1/query.
func (q *API) NewPostgresBackend(authenticator *auth.Authenticator, route httpapi.RouteMetrics) postgres.Backend {
	return &postgresBackend{API: q, authenticator: authenticator, route: route}
}

func (b *postgresBackend) Authenticate(ctx context.Context, key string) (string, error) {
	caller, err := b.authenticator.AuthenticateCaller(ctx, key, tenant.ScopeRead)
	if err != nil {
		return "", err
	}
	return caller.ID, nil
}

func (b *postgresBackend) ListTables(ctx context.Context, key string) ([]tenant.Table, error) {
	caller, err := b.authenticator.AuthenticateCaller(ctx, key, tenant.ScopeRead)
	if err != nil {
		return nil, err
	}
	return caller.ListTables(), nil
}

func (b *postgresBackend) Query(ctx context.Context, key string, query plan.Request) (*queryresult.Result, func(), error) {
	start, startedAt := time.Now(), clock.GetUptime()
	caller, err := b.authenticator.AuthenticateCaller(ctx, key, tenant.ScopeRead)
	if err != nil {
		return nil, nil, err
	}
	meter, memory := b.meters.GetOrCreate(caller.Tenant), b.replyBudget.newMemory(caller.Tenant, forwardedFactor)
	meter.QueryCount.Add(1)
	query.Now = clock.Now().UnixNano()
	response, err := b.runQuery(ctx, caller.NewQueryRequest(query), memory)
	if err != nil {
		memory.release()
		failure := apierror.From(err)
		if b.route.Observe(startedAt, failure); failure.Class == apierror.Throttled {
			meter.CountAndDelayThrottle(failure)
		}
		return nil, nil, failure
	}
	b.route.Observe(startedAt, nil)
	if warning := summarizeQueries(start, response).DescribeLag(); warning != "" {
		response.Result.Warnings = append(response.Result.Warnings, warning)
	}
	return &response.Result, memory.release, nil
}
