package adminapi

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/routing"
)

// revocationTimeout bounds the wait for the other nodes. After it, a gateway that has missed the revocation finds its view unverified,
// and marks its records for the writers to check.
const revocationTimeout = metastore.SilenceTimeout + 400*time.Millisecond

func (a *API) revokeKey(w http.ResponseWriter, r *http.Request) error {
	return a.finishRevocation(w, r, a.Tenants.RevokeKey(r.Context(), r.PathValue("id"), r.PathValue("key")))
}

// finishRevocation is finishChange for a write that deleted keys. It waits until every node that checks keys refuses them,
// and names those that may not. It fails while a restore would bring the keys back. So does the retry, which finds nothing to delete.
func (a *API) finishRevocation(w http.ResponseWriter, r *http.Request, err error) error {
	if err != nil && apierror.From(err).Class != apierror.NotFound {
		return err
	}
	refreshErr := a.RefreshView(r.Context())
	revocation := api.Revocation{BackedUp: true}
	var group sync.WaitGroup
	var logErr error
	group.Go(func() {
		logErr = a.waitForChangeLog(r.Context(), "the revocation is unconfirmed: the metadata store does not have the ID now, but a restore could bring it back")
	})
	revocation.Unconfirmed = a.confirmRevocation(r.Context(), refreshErr == nil)
	group.Wait()
	if err := cmp.Or(logErr, ignoreMissing(r, err)); err != nil {
		if len(revocation.Unconfirmed) > 0 {
			return fmt.Errorf("%w; the unconfirmed nodes %v may still accept revoked keys", err, revocation.Unconfirmed)
		}
		return err
	}
	return httpapi.WriteJSON(w, http.StatusOK, revocation)
}

// confirmRevocation returns the names of the nodes that may accept a key that this gateway's view lacks. If that view is not
// current, those are all that check keys. A stopped query worker is omitted: it serves only the queries that a gateway has accepted.
func (a *API) confirmRevocation(ctx context.Context, isViewCurrent bool) []string {
	ctx, cancel := context.WithTimeout(ctx, revocationTimeout)
	defer cancel()
	unconfirmed := a.Views.GetView().Nodes
	if isViewCurrent {
		unconfirmed = a.Peers.ConfirmTenants(ctx, a.node.Role, routing.Role)
	}
	// A call can fail at once. A gateway without a lease has been cut off for longer than revocationTimeout already.
	if slices.ContainsFunc(unconfirmed, func(n clusterview.Node) bool { return n.Role == a.node.Role && n.IsLive }) {
		<-ctx.Done()
	}
	names := []string{}
	for _, n := range unconfirmed {
		if n.Role == a.node.Role || n.Role == routing.Role && !n.IsStopped {
			names = append(names, n.Name)
		}
	}
	return names
}
