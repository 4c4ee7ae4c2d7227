package adminapi

import (
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/auth"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/tenant"
)

// maxOwnKeyCount bounds the keys up to which a tenant may create its own. Every node holds all keys in memory.
const maxOwnKeyCount = 200

// createOwnKey serves POST /v1/keys.
func (a *API) createOwnKey(w http.ResponseWriter, r *http.Request, caller auth.Caller) error {
	request, err := readKeyRequest(r)
	if err != nil {
		return err
	}
	summary := fmt.Sprintf("scopes %v, tables %v", request.Scopes, request.Tables)
	return a.runTenantChange(w, r, caller, fmt.Sprintf("%.*s", maxAuditedBodyBytes, summary), func() error {
		keys, err := a.Tenants.ListKeys(r.Context(), caller.ID)
		if err != nil {
			return err
		}
		if err := checkDelegation(caller, keys, request); err != nil {
			return err
		}
		switch index := slices.IndexFunc(keys, func(key tenant.Key) bool { return key.ID == request.Hash.FormatID() }); {
		case index >= 0 && (keys[index].Hash != request.Hash || checkTables(caller, keys[index].Tables) != nil):
			return apierror.New(apierror.Invalid, "invalid_request", "hash has the ID of another key: generate a new secret")
		case index < 0 && len(keys) >= maxOwnKeyCount:
			return apierror.New(apierror.Invalid, "too_many_keys", "tenant %q has %d API keys, and can create its own up to %d: revoke some", caller.ID, len(keys), maxOwnKeyCount)
		}
		return a.writeNewKey(w, r, caller.Tenant, request)
	})
}

// checkDelegation returns an error if the key of request could do something that the caller's key, one of keys, cannot. A user may
// create any key: an admin needs keys for agents, which outlive every session.
func checkDelegation(caller auth.Caller, keys []tenant.Key, request api.CreateKeyRequest) error {
	if err := tenant.ValidateScopes(request.Scopes); err != nil {
		return apierror.New(apierror.Invalid, "invalid_scopes", "%v", err)
	} else if caller.User != "" {
		return nil
	}
	creatorIndex := slices.IndexFunc(keys, func(key tenant.Key) bool { return key.Hash == caller.Credential.KeyHash })
	if creatorIndex < 0 {
		return queryclient.ErrInvalidKey // It was revoked after the authentication.
	}
	creator := keys[creatorIndex]
	for _, scope := range request.Scopes {
		if !creator.HasScope(scope) {
			return apierror.New(apierror.Forbidden, "missing_scope", "API key %s does not have the scope %q, so it cannot create a key with it", creator.ID, scope)
		}
	}
	if !creator.ExpiresAt.IsZero() && (request.ExpiresAt.IsZero() || request.ExpiresAt.After(creator.ExpiresAt)) {
		return apierror.New(apierror.Forbidden, "key_outlives_creator",
			"API key %s expires at %s, so a key that it creates needs an expires_at up to then", creator.ID, creator.ExpiresAt.UTC().Format(time.RFC3339))
	}
	return checkTables(caller, request.Tables)
}

// checkTables returns an error unless the caller may use each of tables. An empty set stands for all tables, later ones included.
func checkTables(caller auth.Caller, tables tenant.TableSet) error {
	if !caller.AllowedTables.Covers(tables) {
		return apierror.New(apierror.Forbidden, queryclient.CodeTableForbidden,
			"API key %s may use only the tables %s, and so manage only the keys and deletions that are limited to those", caller.GetKeyID(), caller.AllowedTables)
	}
	return nil
}

// listOwnKeys serves GET /v1/keys. It omits the keys that may use a table that the caller may not.
func (a *API) listOwnKeys(w http.ResponseWriter, r *http.Request, caller auth.Caller) error {
	keys, err := a.Tenants.ListKeys(r.Context(), caller.ID)
	if err != nil {
		return err
	}
	return writeKeyList(w, slices.DeleteFunc(keys, func(key tenant.Key) bool { return checkTables(caller, key.Tables) != nil }))
}

// revokeOwnKey serves DELETE /v1/keys/{id}.
func (a *API) revokeOwnKey(w http.ResponseWriter, r *http.Request, caller auth.Caller) error {
	return a.runTenantChange(w, r, caller, "", func() error {
		keys, err := a.Tenants.ListKeys(r.Context(), caller.ID)
		if index := slices.IndexFunc(keys, func(key tenant.Key) bool { return key.ID == r.PathValue("id") }); index >= 0 {
			if err = checkTables(caller, keys[index].Tables); keys[index].Tenant != caller.Ref() {
				err = queryclient.ErrInvalidKey // The caller's tenant was deleted and created again.
			}
		}
		if err != nil {
			return err
		}
		return a.finishRevocation(w, r, a.Tenants.RevokeKey(r.Context(), caller.ID, r.PathValue("id")))
	})
}
