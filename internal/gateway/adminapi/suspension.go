package adminapi

import (
	"net/http"

	"github.com/zorvane/zorvane/internal/gateway/httpapi"
)

// setSuspension suspends a tenant for a PUT, and resumes it for a DELETE.
func (a *API) setSuspension(w http.ResponseWriter, r *http.Request) error {
	isSuspended := r.Method == http.MethodPut
	if err := a.requireClusterVersion3("tenants can be suspended"); err != nil && isSuspended {
		return err
	}
	stored, err := a.Tenants.SetTenantSuspended(r.Context(), r.PathValue("id"), isSuspended)
	if err == nil {
		err = a.RefreshView(r.Context())
	}
	if err != nil {
		return err
	}
	return httpapi.WriteJSON(w, http.StatusOK, stored)
}
