package adminapi

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/apierror"
)

// requireFinishedRestore refuses a change of tenants or keys during an unfinished restore, whose next attempt would undo it.
func (a *API) requireFinishedRestore(serve httpapi.Handler) httpapi.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		status, err := metastore.RecoveryStore(a.Tenants).ReadLogStatus(r.Context())
		if err = cmp.Or(err, status.Suspension); err != nil {
			return err
		}
		return serve(w, r)
	}
}

// retentionLogTimeout covers an election of the controller.
const retentionLogTimeout = 8 * time.Second

// logRetention returns nil once a restore would keep a tenant's retention. Reverting to a shorter one would delete events.
func (a *API) logRetention(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, retentionLogTimeout)
	defer cancel()
	if err := a.SyncChangeLog(ctx); err != nil && !errors.Is(err, metastore.ErrBackupsDisabled) {
		return apierror.New(apierror.Unavailable, "not_backed_up", "the limits are in force, but a restore could undo the retention; repeat the request: %v", err)
	}
	return nil
}
