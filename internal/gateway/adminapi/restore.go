package adminapi

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/tenant"
)

// requireFinishedRestore refuses a change of tenants, keys or the cluster version during an unfinished restore, whose next attempt would undo it.
func (a *API) requireFinishedRestore(serve httpapi.Handler) httpapi.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		status, err := a.Recovery.ReadLogStatus(r.Context())
		if err = cmp.Or(err, status.Suspension); err != nil {
			return err
		}
		return serve(w, r)
	}
}

// changeLogTimeout covers an election of the controller.
const changeLogTimeout = 8 * time.Second

// waitForChangeLog waits until a restore would keep every change so far. consequence begins its error message.
func (a *API) waitForChangeLog(ctx context.Context, consequence string) error {
	ctx, cancel := context.WithTimeout(ctx, changeLogTimeout)
	defer cancel()
	if err := a.SyncChangeLog(ctx); err != nil {
		return apierror.New(apierror.Unavailable, "not_backed_up", "%s; repeat the request: %v", consequence, err)
	}
	return nil
}

// logCriticalChange is waitForChangeLog, but needs no controller if the last deletion of a tenant and raise of a retention are backed up.
func (a *API) logCriticalChange(ctx context.Context, consequence string) error {
	changeRevision, err := a.Tenants.GetCriticalChangeRevision(ctx)
	if err != nil {
		return err
	}
	return a.logRevision(ctx, changeRevision, consequence)
}

// logRevision is waitForChangeLog, but needs no controller if revision is backed up.
func (a *API) logRevision(ctx context.Context, revision int64, consequence string) error {
	isBackedUp, err := a.Recovery.IsRevisionBackedUp(ctx, revision)
	if err == nil && !isBackedUp {
		err = a.waitForChangeLog(ctx, consequence)
	}
	return err
}

// checkTenantIsRestorable returns nil once no restore would drop the tenant's events, by bringing back an earlier incarnation or none.
// The views of other nodes are not sufficient: a crash, an empty disk or a rollback can remove the tenant from them.
func (a *API) checkTenantIsRestorable(ctx context.Context, owner tenant.Ref) error {
	// An earlier key has passed this check. IsRevisionBackedUp cannot confirm that between a restart of the log and the next backup.
	if wasKeyCreated, err := a.Tenants.WasKeyCreated(ctx, owner); err != nil || wasKeyCreated {
		return err
	}
	return a.logRevision(ctx, int64(owner.Incarnation), "no key was created, because the backups do not have the tenant yet")
}

const unloggedRetentionMessage = "the limits are in force, but a restore could undo the retention"

// logRetention returns nil once a restore would keep a tenant's retention. Reverting to a shorter one would delete events.
func (a *API) logRetention(ctx context.Context) error {
	return a.waitForChangeLog(ctx, unloggedRetentionMessage)
}
