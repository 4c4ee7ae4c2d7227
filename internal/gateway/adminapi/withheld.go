package adminapi

import (
	"net/http"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/tenant"
)

// newWithheldHandler returns the handler that releases or discards the requests that were acknowledged after their key's revocation.
func (a *API) newWithheldHandler(isReleased bool) httpapi.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		// The server detects a closed connection only after the body was read.
		if err := httpapi.ReadJSON(r, &struct{}{}); err != nil {
			return err
		}
		owner, err := a.Tenants.GetTenant(r.Context(), r.PathValue("id"))
		if err != nil {
			return err
		}
		key := tenant.KeyRef{TenantID: owner.ID, KeyID: r.PathValue("key")}
		requestCount, err := a.Catalog.ResolveWithheld(r.Context(), catalogclient.WithheldDecision{Key: key, IsReleased: isReleased})
		if err != nil {
			return err
		}
		if err := a.waitForChangeLog(r.Context(), "the decision is applied, but a restore could undo it"); err != nil {
			return err
		}
		return httpapi.WriteJSON(w, http.StatusOK, api.WithheldRequests{Requests: requestCount})
	}
}
