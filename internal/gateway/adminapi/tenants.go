package adminapi

import (
	"context"
	"net/http"
	"strconv"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/tenant"
)

func (a *API) putTenant(w http.ResponseWriter, r *http.Request) error {
	var request api.PutTenantRequest
	if err := httpapi.ReadJSON(r, &request); err != nil {
		return err
	}
	limits, err := tenant.ParseLimitsUpdate(request.Limits)
	if err != nil {
		return apierror.New(apierror.Invalid, "invalid_limits", "%v", err)
	}
	storeTenant := a.Tenants.PutTenant
	if request.CreateOnly {
		storeTenant = a.Tenants.CreateTenant
	}
	previous, err := a.Tenants.GetTenant(r.Context(), r.PathValue("id"))
	if err != nil && apierror.From(err).Class != apierror.NotFound {
		return err
	}
	stored, err := storeTenant(r.Context(), r.PathValue("id"), limits)
	if err == nil && stored.Incarnation == previous.Incarnation {
		if limits.Retention != 0 || limits.Tables != nil {
			err = a.logRetention(r.Context())
		} else { // This request, or an earlier attempt, may have raised the retention to its default.
			err = a.logCriticalChange(r.Context(), unloggedRetentionMessage)
		}
	}
	if err != nil {
		return err
	}
	return httpapi.WriteJSON(w, http.StatusOK, stored)
}

func (a *API) updateTenant(w http.ResponseWriter, r *http.Request) error {
	var request api.UpdateTenantRequest
	if err := httpapi.ReadJSON(r, &request); err != nil {
		return err
	}
	stored, err := a.Tenants.UpdateTenant(r.Context(), r.PathValue("id"), request.Limits)
	if err == nil && (request.Limits["retention"] != nil || request.Limits[tenant.TablesLimitName] != nil) {
		err = a.logRetention(r.Context())
	}
	if err != nil {
		return err
	}
	return httpapi.WriteJSON(w, http.StatusOK, stored)
}

func (a *API) getTenant(w http.ResponseWriter, r *http.Request) error {
	stored, err := a.Tenants.GetTenant(r.Context(), r.PathValue("id"))
	if err != nil {
		return err
	}
	return httpapi.WriteJSON(w, http.StatusOK, stored)
}

func (a *API) listTenants(w http.ResponseWriter, r *http.Request) error {
	view, err := a.Views.Refresh(r.Context())
	if err != nil {
		return err
	}
	list := api.TenantList{Tenants: make([]tenant.Tenant, 0, view.GetTenantCount()), MaxIncarnation: view.GetMaxIncarnation()}
	for stored := range view.Tenants() {
		list.Tenants = append(list.Tenants, *stored)
	}
	return httpapi.WriteJSON(w, http.StatusOK, list)
}

func (a *API) deleteTenant(w http.ResponseWriter, r *http.Request) error {
	query := r.URL.Query()
	if !query.Has(api.IncarnationParameter) {
		return a.finishRevocation(w, r, a.Tenants.DeleteTenant(r.Context(), r.PathValue("id")))
	}
	incarnation, err := strconv.ParseUint(query.Get(api.IncarnationParameter), 10, 64)
	if err != nil {
		return apierror.New(apierror.Invalid, "invalid_request", "incarnation is %.40q: expected an unsigned integer", query.Get(api.IncarnationParameter))
	}
	return a.finishRevocation(w, r, a.Tenants.DeleteIncarnation(r.Context(), tenant.Ref{ID: r.PathValue("id"), Incarnation: incarnation}))
}

// ignoreMissing returns the error of the deletion r, or nil if nothing was found and r allows that.
func ignoreMissing(r *http.Request, err error) error {
	if err != nil && apierror.From(err).Class == apierror.NotFound && r.URL.Query().Get(api.MissingOKParameter) == "true" {
		return nil
	}
	return err
}

func readKeyRequest(r *http.Request) (request api.CreateKeyRequest, err error) {
	if err := httpapi.ReadJSON(r, &request); err != nil {
		return request, err
	}
	if err := request.Validate(clock.Now()); err != nil {
		return request, apierror.New(apierror.Invalid, "invalid_request", "%v", err)
	}
	return request, nil
}

func (a *API) createKey(w http.ResponseWriter, r *http.Request) error {
	request, err := readKeyRequest(r)
	if err != nil {
		return err
	}
	owner, err := a.Tenants.GetTenant(r.Context(), r.PathValue("id"))
	if err != nil {
		return err
	}
	if expected := r.URL.Query().Get(api.IncarnationParameter); expected != "" && expected != strconv.FormatUint(owner.Incarnation, 10) {
		return apierror.New(apierror.NotFound, "tenant_not_found", "tenant %q has incarnation %d, not %.40q: it was deleted and created again", owner.ID, owner.Incarnation, expected)
	}
	return a.writeNewKey(w, r, &owner, request)
}

// writeNewKey creates the key of request, and replies with it.
func (a *API) writeNewKey(w http.ResponseWriter, r *http.Request, owner *tenant.Tenant, request api.CreateKeyRequest) error {
	if err := a.checkTenantIsRestorable(r.Context(), owner.Ref()); err != nil {
		return err
	}
	key, secret, err := a.storeKey(r.Context(), owner.Ref(), request)
	if err != nil {
		return err
	}
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("Location", r.URL.Path+"/"+key.ID)
	return httpapi.WriteJSON(w, http.StatusCreated, api.Key{ID: key.ID, Scopes: key.Scopes, KeyOptions: key.KeyOptions, Secret: secret})
}

// storeKey creates the key of request. The secret is empty if the client has generated it.
func (a *API) storeKey(ctx context.Context, target tenant.Ref, request api.CreateKeyRequest) (key tenant.Key, secret string, err error) {
	if request.Hash == (tenant.KeyHash{}) {
		return a.Tenants.CreateKey(ctx, target, request.Scopes, request.KeyOptions)
	}
	key, err = a.Tenants.PutKey(ctx, target, request.Hash, request.Scopes, request.KeyOptions, func() error {
		if err := a.RefreshView(ctx); err != nil {
			return err
		}
		if _, owner, isFound := a.Views.GetView().GetKey(request.Hash); isFound && owner.ID != target.ID {
			return apierror.New(apierror.Invalid, "invalid_request", "hash is that of a key of another tenant")
		}
		return nil
	})
	return key, "", err
}

func (a *API) listKeys(w http.ResponseWriter, r *http.Request) error {
	keys, err := a.Tenants.ListKeys(r.Context(), r.PathValue("id"))
	if err != nil {
		return err
	}
	return writeKeyList(w, keys)
}

func writeKeyList(w http.ResponseWriter, keys []tenant.Key) error {
	list := api.KeyList{Keys: make([]api.Key, len(keys))}
	for index, key := range keys {
		list.Keys[index] = api.Key{ID: key.ID, Scopes: key.Scopes, KeyOptions: key.KeyOptions}
	}
	return httpapi.WriteJSON(w, http.StatusOK, list)
}
