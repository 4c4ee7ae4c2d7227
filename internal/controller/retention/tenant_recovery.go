package retention

import (
	"context"
	"errors"

	"github.com/zorvane/zorvane/internal/api"
)

// recoverTenants recreates the tenants that a restore has lost, and whose events policy has met since. It only reports one whose ID is in
// use, because the current tenant may be another customer.
func (e *Enforcer) recoverTenants(ctx context.Context, policy *expiryPolicy) (err error) {
	var problems []api.Problem
	for ref := range policy.tenants {
		if !policy.view.IsTenantRecoverable(ref) || policy.view.Restore.Revision != 0 {
			continue
		}
		if current, isTaken := policy.view.GetTenant(ref.ID); isTaken {
			problems = append(problems, api.NewProblem("tenant_conflict", api.SeverityWarning,
				"a restore has lost tenant %s, which has acknowledged events, and its ID now belongs to %s: the events are kept, and return once that tenant is deleted", ref, current.Ref()))
			continue
		}
		e.Logger.Warn("recreating a tenant that a restore has lost, with default limits and no keys", "tenant", ref.ID)
		err = errors.Join(err, e.RecoverTenant(ctx, ref))
	}
	e.Health.SetProblems("tenant conflicts", problems)
	return err
}
