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

// changeLogTimeout covers an election of the controller.
const changeLogTimeout = 8 * time.Second

// waitForChangeLog waits until a restore would keep every change so far, unless backups are disabled. consequence begins its error message.
func (a *API) waitForChangeLog(ctx context.Context, consequence string) (isLogged bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, changeLogTimeout)
	defer cancel()
	if err = a.SyncChangeLog(ctx); err != nil && !errors.Is(err, metastore.ErrBackupsDisabled) {
		return false, apierror.New(apierror.Unavailable, "not_backed_up", "%s; repeat the request: %v", consequence, err)
	}
	return err == nil, nil
}

// logRetention returns nil once a restore would keep a tenant's retention. Reverting to a shorter one would delete events.
func (a *API) logRetention(ctx context.Context) error {
	_, err := a.waitForChangeLog(ctx, "the limits are in force, but a restore could undo the retention")
	return err
}
