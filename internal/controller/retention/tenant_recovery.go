package retention

import (
	"context"
	"errors"
)

// recoverTenants recreates the tenants that a restore has lost, and whose events policy has met since.
func (e *Enforcer) recoverTenants(ctx context.Context, policy *expiryPolicy) (err error) {
	for ref := range policy.tenants {
		if policy.view.IsTenantRecoverable(ref) && policy.view.Restore.Revision == 0 {
			e.Logger.Warn("recreating a tenant that a restore has lost, with default limits and no keys", "tenant", ref.ID)
			err = errors.Join(err, e.RecoverTenant(ctx, ref))
		}
	}
	return err
}
